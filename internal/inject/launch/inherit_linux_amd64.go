package launch

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"os/signal"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/symtab"
	"lull.example/lull/internal/inject/tracee"
)

// parentDeathSignal belongs to the main thread, which runs initialisers.
var parentDeathSignal = func() (sig int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&sig)), 0)
	return sig
}()

// restoreInheritedState gives the calling thread the settings that an exec would
// have passed on, had the parent started the service itself. systemd, for one,
// starts services with SIGPIPE ignored.
//
// The Go runtime replaces the signal settings at start-up and has no API for the
// originals, so they are read as a debugger would. A stripped lull passes on only
// what any Go program does, which includes an ignored SIGHUP or SIGINT.
func restoreInheritedState() error {
	var (
		handlers [65]uint64
		mask     unix.Sigset_t
	)
	err := readOwnVariables(map[string]any{"runtime.fwdSig": &handlers, "runtime.initSigmask": &mask.Val[0]})
	if err == nil {
		for sig, handler := range handlers {
			if handler == sigIgnore {
				if err := ignore(unix.Signal(sig)); err != nil {
					return err
				}
			}
		}
		if err := unix.PthreadSigmask(unix.SIG_SETMASK, &mask, nil); err != nil {
			return err
		}
	}
	return unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0)
}

const sigIgnore = 1

// ignore also tells the kernel, since Go keeps its handlers for SIGPROF, SIGSYS and the faults.
func ignore(sig unix.Signal) error {
	const maskSize = 8
	signal.Ignore(sig)
	action := struct{ handler, flags, restorer, mask uint64 }{handler: sigIgnore}
	if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(sig), uintptr(unsafe.Pointer(&action)), 0, maskSize, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// readOwnVariables copies this program's variables, found by symbol name.
func readOwnVariables(into map[string]any) error {
	exe, err := os.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer func() { _ = exe.Close() }()
	file, err := elf.NewFile(exe)
	if err != nil {
		return err
	}
	table, names, err := symtab.Sections(file)
	if err != nil {
		return err
	}
	image, err := unix.Mmap(int(exe.Fd()), 0, int(max(table.Offset+table.Size, names.Offset+names.Size)), unix.PROT_READ, unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(image) }()
	mem, err := os.Open("/proc/self/mem")
	if err != nil {
		return err
	}
	defer func() { _ = mem.Close() }()

	symbols := symtab.Table{Symbols: image[table.Offset:][:table.Size], Names: image[names.Offset:][:names.Size]}
	bias := ownEntry() - file.Entry
	for name, value := range into {
		size := binary.Size(value)
		addr := findVariable(symbols, name, size)
		if addr == 0 {
			return errors.New("no variable " + name)
		}
		if err := binary.Read(io.NewSectionReader(mem, int64(addr+bias), int64(size)), binary.LittleEndian, value); err != nil {
			return err
		}
	}
	return nil
}

// findVariable returns the address of the symbol with a name and size, or 0.
func findVariable(table symtab.Table, name string, size int) uint64 {
	for symbol := range table.All() {
		if symbol.Size == uint64(size) && table.IsNamed(symbol, name) {
			return symbol.Value
		}
	}
	return 0
}

func ownEntry() uint64 {
	auxv, _ := unix.Auxv()
	for _, pair := range auxv {
		if pair[0] == tracee.AtEntry {
			return uint64(pair[1])
		}
	}
	return 0
}
