package family

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/x86"
)

var errCodeChanged = errors.New("the program's code is not what its file has")

// Enrol marks a process at its exec stop as one of a family. It changes nothing
// that the program uses, so after a failure the program can still run.
func (g *Gate) Enrol(t *tracee.Tracee, f Family) error {
	collectForks(t)
	f.Home = g.Home
	record, err := json.Marshal(f)
	if err != nil {
		return err
	}
	if len(record) >= familyBytes-guardBytes {
		return fmt.Errorf("the group and name take more than %d bytes; shorten them", familyBytes-guardBytes)
	}
	const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED_NOREPLACE
	if _, err := t.Syscalls(
		tracee.Call{unix.SYS_MMAP, gateAddress, 2 * pageSize, unix.PROT_READ | unix.PROT_EXEC, flags, ^uint64(0)},
		tracee.Call{unix.SYS_MMAP, familyAddress, pageSize, unix.PROT_READ | unix.PROT_WRITE, flags, ^uint64(0)},
	); err != nil {
		return fmt.Errorf("map the exec hook at %#x: %w", gateAddress, err)
	}
	image := make([]byte, pageSize, pageSize+len(record))
	t.Spare(hookAddress+uint64(copy(image, hookCode())), hookAddress+pageSize)
	if _, err := t.WriteAt(append(image, record...), hookAddress); err != nil {
		return err
	}
	if err := t.KeepSandboxAt(sandboxAddress); err != nil {
		return err
	}
	_, err = t.MapShared(g.file, 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, gateAddress)
	return err
}

// Expel undoes Enrol, before Hook.
func (g *Gate) Expel(t *tracee.Tracee) {
	_, _ = t.Syscall(unix.SYS_MUNMAP, gateAddress, pageSize) // if it has died, the next operation says so
}

// Hook makes an enrolled process knock before it execs. A dynamic program that
// is not in Go runs to its entry point first, if its C library is not yet mapped.
func (g *Gate) Hook(t *tracee.Tracee) error {
	p, err := g.programOf(t.Pid())
	if err != nil {
		return err
	}
	entry, _ := t.Auxv(tracee.AtEntry)
	if p.kind == Other || p.hasOwnLibc {
		g.page.forks.Store(1)
	}
	if err := g.patch(t, entry-p.entry, p.sites); err != nil {
		return err
	}
	if loader, _ := t.Auxv(tracee.AtBase); loader == 0 && !p.isLoader {
		return nil
	}
	libc, err := findLibc(t)
	if err == nil && len(libc) == 0 && p.kind == Other {
		if err = t.RunTo(entry); err == nil {
			libc, err = findLibc(t)
		}
	}
	for _, m := range libc {
		err = errors.Join(err, g.hookLibrary(t, m))
	}
	return err
}

func findLibc(t *tracee.Tracee) ([]tracee.Mapping, error) {
	mappings, err := t.Mappings()
	return slices.DeleteFunc(mappings, func(m tracee.Mapping) bool { return !strings.Contains(m.Perms, "x") || !isLibc(m.Path) }), err
}

func isLibc(file string) bool {
	return slices.ContainsFunc([]string{"libc.so", "libc-", "libc.musl", "ld-musl"}, func(prefix string) bool {
		return strings.HasPrefix(path.Base(file), prefix)
	})
}

// hookLibrary searches memory, since the agent may have no way to the file. The
// cache's key does not tell all builds apart, but patch notices wrong sites.
func (g *Gate) hookLibrary(t *tracee.Tracee, m tracee.Mapping) (err error) {
	key := tracee.Mapping{Path: m.Path, Offset: m.Offset, End: m.End - m.Start}
	for range 2 {
		var library *program
		library, err = g.sites.Get(key, func() (*program, error) {
			code := make([]byte, m.End-m.Start)
			_, err := t.ReadAt(code, int64(m.Start))
			return &program{sites: findSites(code, false)}, err
		})
		if err == nil {
			err = g.patch(t, m.Start, library.sites)
		}
		if !errors.Is(err, errCodeChanged) {
			break
		}
		g.sites.Forget(key)
	}
	return err
}

// patch sends each site, which is at base plus its offset, through a detour.
func (g *Gate) patch(t *tracee.Tracee, base uint64, sites []site) error {
	sites = slices.DeleteFunc(slices.Clone(sites), func(s site) bool { return s.isFork() && g.MayFork() && !g.NeedsConsent() })
	if len(sites) == 0 {
		return nil
	}
	for _, s := range sites {
		found := make([]byte, len(s.bytes()))
		if _, err := t.ReadAt(found, int64(base+s.offset)); err != nil {
			return err
		}
		if !bytes.Equal(found, s.bytes()) {
			return errCodeChanged
		}
	}
	start, err := t.MapAnonymous(base+sites[0].offset, len(sites)*maxDetour, unix.PROT_READ|unix.PROT_EXEC)
	if err != nil {
		return err
	}
	var detours []byte
	for _, s := range sites {
		from, to := base+s.offset, start+uint64(len(detours))
		detours = append(detours, detour(s, from, to)...)
		if _, err := t.WriteAt(x86.Jump(from, to), int64(from)); err != nil {
			return err
		}
	}
	_, err = t.WriteAt(detours, int64(start))
	return err
}

const maxDetour = 192

// detour returns the code, to be put at addr, that stands in for the site at from.
func detour(s site, from, addr uint64) []byte {
	if s.number == goVfork {
		code := bytes.TrimSuffix(s.bytes(), syscallInstruction)
		code = binary.LittleEndian.AppendUint64(append(code, 0x49, 0xbd), from+uint64(len(s.bytes()))) // MOVQ $resume, R13
		return append(code, jumpTo(linked.vfork)...)
	}
	code, resume := slices.Concat(s.bytes(), call(linked.knock)), from+siteSize
	if s.number == anyCall { // most calls go straight back
		code, resume = s.bytes(), from+uint64(len(s.bytes()))
		after := binary.LittleEndian.AppendUint64([]byte{0x48, 0xb9}, resume+uint64(len(syscallInstruction))) // MOVQ $after, CX
		code = append(code, ifCall([]uint32{unix.SYS_EPOLL_WAIT}, slices.Concat(after, jumpTo(linked.epollWait)))...)
		code = append(code, ifCall(timedCalls, slices.Concat(after, jumpTo(linked.timedWait)))...)
		code = append(code, ifCall([]uint32{unix.SYS_SECCOMP, unix.SYS_PRCTL, unix.SYS_EXECVE, unix.SYS_EXECVEAT, unix.SYS_FORK, unix.SYS_CLONE, unix.SYS_CLOSE, unix.SYS_EXIT_GROUP}, call(linked.vet))...)
	} else if s.number == unix.SYS_EXIT_GROUP {
		code = slices.Concat(s.bytes(), call(linked.vet))
	} else if s.isFork() { // parent and child both consent; only the child needs to
		code, resume = slices.Concat(s.bytes(), call(linked.forking), syscallInstruction, call(linked.consent)), resume+uint64(len(syscallInstruction))
	} else if s.direct {
		code = slices.Concat(s.bytes(), call(linked.execute))
		code = append(code, x86.Branch(addr+uint64(len(code)), resume+uint64(len(syscallInstruction)), 0x0f, 0x84)...) // JEQ
	}
	return append(code, x86.Jump(addr+uint64(len(code)), resume)...)
}

// ifCall returns code that runs some other code only if AX has one of some numbers.
func ifCall(numbers []uint32, then []byte) (code []byte) {
	const testSize = 7
	for i, number := range numbers {
		code = binary.LittleEndian.AppendUint32(append(code, 0x3d), number) // CMPL AX, number
		if rest := len(numbers) - 1 - i; rest > 0 {
			code = append(code, 0x74, byte(rest*testSize)) // JEQ then
		} else {
			code = append(code, 0x75, byte(len(then))) // JNE past it
		}
	}
	return append(code, then...)
}

// jumpTo returns code that jumps to a routine of the hook. It destroys R11.
func jumpTo(routine *byte) []byte {
	code := binary.LittleEndian.AppendUint32([]byte{0x41, 0xbb}, uint32(hookAddress+offsetOf(routine))) // MOVL $routine, R11
	return append(code, 0x41, 0xff, 0xe3)                                                               // JMP R11
}

// call returns code that calls a routine of the hook from below the red zone.
func call(routine *byte) []byte {
	return slices.Concat(
		[]byte(x86.SkipRedZone),
		[]byte{0xff, 0x15, 2, 0, 0, 0}, // CALL *address
		[]byte{0xeb, 8},                // JMP past the address
		binary.LittleEndian.AppendUint64(nil, hookAddress+offsetOf(routine)),
		[]byte(x86.UnskipRedZone))
}
