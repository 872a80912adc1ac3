package libcwait

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/inject/callsite"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/x86"
	"lull.example/lull/internal/token"
)

// libraryName matches the files of glibc that make system calls. Before 2.34,
// threads and timers had libraries of their own.
var libraryName = lazy.Regexp(`^(libc|libpthread|librt)(\.so\.\d+|-[\d.]+\.so)$`)

const wordSize, pageSize = 8, 4096

// An Installer hooks processes, and remembers what it has learnt of their
// libraries. The zero value is ready, and safe for concurrent use.
type Installer struct {
	objects memo.Cache[*object]
}

// Install hooks a process at its exec stop, which has the clock stub. A program
// on glibc first runs until the loader has mapped its libraries; none of its own
// code runs, and nothing reads the clock. After an error the process can still
// run, but some of its waits count real time.
func (in *Installer) Install(t *tracee.Tracee, stub clock.Stub) error {
	if err := in.install(t, stub); err != nil {
		return fmt.Errorf("hook the C library's waits: %w", err)
	}
	return nil
}

func (in *Installer) install(t *tracee.Tracee, stub clock.Stub) error {
	// The first instruction is in the loader, or else in a static program.
	first, err := in.objectAt(t, t.Registers().Rip)
	if err != nil {
		return err
	}
	objects := []placed{first} // musl's loader is its C library
	if first.loaded != 0 {
		if objects, err = in.runLoader(t, first); err != nil {
			return err
		}
	}
	objects = slices.DeleteFunc(objects, func(p placed) bool { return len(p.sites) == 0 })
	if len(objects) == 0 {
		return returnAlarm(t, stub.Page)
	}
	timers, err := mapTimers(t)
	if err != nil {
		return err
	}
	data := hookData{
		Peek: stub.Peek, Timers: timers, RealClockGettime: stub.RealClockGettime,
		Source: stub.Source, AskKernel: stub.AskKernel, Forbidden: t.Forbidden(), Installs: family.Installs, Vet: family.Vet,
		Patched: [...][2]uint64{2: {stub.Start, stub.End}, 3: {stub.RealClockGettime, stub.RealClockGettime + 1}},
	}
	if data.Forbidden == 0 { // outside a family, nothing is ever forbidden
		data.Forbidden, data.Vet = timers+uint64(unsafe.Offsetof(timerTable{}.nothing)), 0
	}
	var hook uint64
	var missed error
	for _, p := range objects {
		if hook, err = p.patch(t, data); err != nil {
			return err
		}
		if len(p.missed) > 0 {
			missed = fmt.Errorf("%s has %d system calls that cannot be hooked, the first at %#x", p.path, len(p.missed), p.missed[0])
		}
	}
	return errors.Join(missed, callFirst(t, hook+uint64(offsetOf(linked.start))))
}

// returnAlarm gives the kernel an alarm from before the exec, for a program that has no hook to
// inherit it. The last hook left its deadline as the timer's interval: see exchange.
func returnAlarm(t *tracee.Tracee, page *clock.Page) error {
	carrier, err := t.Alarm()
	if errors.Is(err, tracee.ErrSandboxed) {
		return nil
	}
	if err != nil || carrier.Value.Nano() == 0 {
		return err
	}
	now := time.Duration(page.Monotonic())
	if carrier.Value.Sec <= mostSeconds { // the kernel has it already
		return leaveAlarm(t, now+time.Duration(carrier.Value.Nano()), time.Duration(carrier.Interval.Nano()))
	}
	deadline := time.Duration(carrier.Interval.Nano())
	if err := t.SetAlarm(unix.MakeItimerval(0, max(deadline-now, time.Microsecond))); err != nil {
		return err
	}
	return leaveAlarm(t, deadline, 0)
}

// leaveAlarm lets a program from `lull build` take the alarm over. It would not ask the kernel by itself, since a seccomp filter may forbid that.
func leaveAlarm(t *tracee.Tracee, deadline, interval time.Duration) error {
	if filters := t.Sandbox(); filters.Forbidden.Has(unix.SYS_SETITIMER) {
		return nil
	}
	file, err := t.OpenExecutable()
	if err != nil {
		return err
	}
	defer file.Close()
	program, err := elf.NewFile(file)
	if err != nil {
		return err
	}
	entry, _ := t.Auxv(tracee.AtEntry)
	return token.LeaveAlarm(t, program, entry-program.Entry, deadline, interval)
}

// callFirst makes the process call a routine when it goes on.
func callFirst(t *tracee.Tracee, routine uint64) error {
	regs := t.Registers()
	if _, err := t.WriteAt(binary.LittleEndian.AppendUint64(nil, regs.Rip), int64(regs.Rsp-wordSize)); err != nil {
		return err
	}
	regs.Rip, regs.Rsp = routine, regs.Rsp-wordSize
	return nil
}

// A placed is an object in a process.
type placed struct {
	*object
	path string
	bias uint64
}

func (in *Installer) objectAt(t *tracee.Tracee, addr uint64) (placed, error) {
	mappings, err := t.Mappings()
	if err != nil {
		return placed{}, err
	}
	at := slices.IndexFunc(mappings, func(m tracee.Mapping) bool { return m.Start <= addr && addr < m.End })
	if at < 0 {
		return placed{}, fmt.Errorf("nothing is mapped at %#x", addr)
	}
	start := mappings[slices.IndexFunc(mappings, func(m tracee.Mapping) bool { return m.Path == mappings[at].Path })]
	if loader, _ := t.Auxv(tracee.AtBase); loader == 0 {
		return in.place(start, t.OpenExecutable)
	}
	return in.place(start, libraryOpener(t, start))
}

func libraryOpener(t *tracee.Tracee, m tracee.Mapping) func() (*os.File, error) {
	return func() (*os.File, error) { return m.Open(t.Pid()) }
}

// place reads the object whose first mapping is m.
func (in *Installer) place(m tracee.Mapping, open func() (*os.File, error)) (placed, error) {
	file, err := open()
	if err != nil {
		return placed{}, err
	}
	defer file.Close()
	o, err := in.objects.OfFile(file, readObject)
	if err != nil {
		return placed{}, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return placed{o, m.Path, m.Start - m.Offset - o.lowest}, nil
}

// runLoader runs until the loader tells debuggers that it has mapped the program's
// libraries. It returns those that belong to the C library, which may be none.
func (in *Installer) runLoader(t *tracee.Tracee, loader placed) (libraries []placed, err error) {
	const consistent = 0 // RT_CONSISTENT, which is also the state before the loader begins
	for began := false; ; {
		var returnAddress [wordSize]byte
		var state [1]byte
		if err := t.RunTo(loader.bias + loader.loaded); err != nil {
			return nil, err
		}
		// The function is empty. Returning from it here saves a stop.
		regs := t.Registers()
		if _, err := t.ReadAt(returnAddress[:], int64(regs.Rsp)); err != nil {
			return nil, err
		}
		regs.Rip, regs.Rsp = binary.LittleEndian.Uint64(returnAddress[:]), regs.Rsp+wordSize
		if _, err := t.ReadAt(state[:], int64(loader.bias+loader.state)); err != nil {
			return nil, err
		}
		if began && state[0] == consistent {
			break
		}
		began = began || state[0] != consistent
	}
	mappings, err := t.Mappings()
	for _, m := range mappings {
		if m.Offset != 0 || !libraryName().MatchString(path.Base(m.Path)) {
			continue
		}
		library, err := in.place(m, libraryOpener(t, m))
		if err != nil {
			return nil, err
		}
		libraries = append(libraries, library)
	}
	return libraries, err
}

// mapTimers returns the address of the timerTable.
func mapTimers(t *tracee.Tracee) (uint64, error) {
	const size = pageSize + uint64(unsafe.Sizeof(timerTable{}))
	calls := []tracee.Call{{unix.SYS_MMAP, 0, size, unix.PROT_READ | unix.PROT_WRITE, unix.MAP_PRIVATE | unix.MAP_ANONYMOUS, ^uint64(0)}}
	if !t.Sandbox().Forbidden.Has(unix.SYS_MADVISE) { // without it, a fork's timers are left to the kernel
		calls = append(calls,
			tracee.Call{unix.SYS_MADVISE, tracee.FirstResult, size, unix.MADV_WIPEONFORK},
			tracee.Call{unix.SYS_MADVISE, tracee.FirstResult, pageSize, unix.MADV_KEEPONFORK})
	}
	results, err := t.Syscalls(calls...)
	return results[0] + pageSize, err
}

// patch puts the hook and its detours near the object, then sends each site
// there. It returns the hook's address.
func (p placed) patch(t *tracee.Tracee, data hookData) (uint64, error) {
	spans := make([][]byte, len(p.runs))
	for i, run := range p.runs {
		last := run[len(run)-1]
		spans[i] = make([]byte, last.Address-run[0].Address+uint64(len(last.Code)))
		if _, err := t.ReadAt(spans[i], int64(p.bias+run[0].Address)); err != nil {
			return 0, err
		}
		if slices.ContainsFunc(run, func(s callsite.Site) bool { return !bytes.HasPrefix(spans[i][s.Address-run[0].Address:], s.Code) }) {
			return 0, fmt.Errorf("%s is not the file that was loaded; start the service again", p.path)
		}
	}
	image := slices.Concat(
		x86.Between(linked.data, linked.end),
		unsafe.Slice((*byte)(unsafe.Pointer(&rules)), unsafe.Sizeof(rules)))
	size := len(image) + p.detourBytes
	base, err := t.MapAnonymous(p.bias+p.sites[0].Address, size, unix.PROT_READ|unix.PROT_EXEC)
	if err != nil {
		return 0, err
	}
	data.Rules = base + uint64(offsetOf(linked.end))
	data.Patched[0] = [2]uint64{p.bias + p.sites[0].Address, p.bias + p.sites[len(p.sites)-1].Address + x86.JumpSize}
	data.Patched[1] = [2]uint64{base, base + uint64(size)}
	if _, err := binary.Encode(image, binary.LittleEndian, data); err != nil {
		return 0, err
	}
	image = slices.Grow(image, p.detourBytes)
	for i, run := range p.runs {
		for _, s := range run {
			at := base + uint64(len(image))
			image = append(image, detour(s, p.bias+s.Address, at, base+uint64(offsetOf(linked.hook)))...)
			copy(spans[i][s.Address-run[0].Address:], x86.Jump(p.bias+s.Address, at))
		}
	}
	if _, err := t.WriteAt(image, int64(base)); err != nil {
		return 0, err
	}
	for i, run := range p.runs {
		if _, err := t.WriteAt(spans[i], int64(p.bias+run[0].Address)); err != nil {
			return 0, err
		}
	}
	return base, nil
}
