package sandbox

import (
	"encoding/binary"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

const refusal = unix.SECCOMP_RET_ERRNO | uint32(unix.EDOM)

// refusing returns a filter that refuses a call if a word of its seccomp_data has all of some bits.
func refusing(number, offset, bits uint32) []bpf.RawInstruction {
	return must.Get(bpf.Assemble([]bpf.Instruction{
		bpf.LoadAbsolute{Off: 0, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: number, SkipTrue: 4},
		bpf.LoadAbsolute{Off: offset, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: bits},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: bits, SkipTrue: 1},
		bpf.RetConstant{Val: refusal},
		bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW},
	}))
}

func TestCallsAreJudgedWithTheirArguments(t *testing.T) {
	const first, third = 16, 32
	for name, c := range map[string]struct {
		filter []bpf.RawInstruction
		want   []uintptr
	}{
		"no writable code": {refusing(unix.SYS_MMAP, third, unix.PROT_WRITE|unix.PROT_EXEC), nil},
		"no new code":      {refusing(unix.SYS_MMAP, third, unix.PROT_EXEC), []uintptr{unix.SYS_MMAP, unix.SYS_CLONE}},
		"no namespaces":    {refusing(unix.SYS_CLONE, first, unix.CLONE_NEWUSER), nil},
		"no threads":       {refusing(unix.SYS_CLONE, first, unix.CLONE_THREAD), []uintptr{unix.SYS_CLONE}},
		"no socket at all": {refusing(unix.SYS_SOCKETPAIR, first, 0), []uintptr{unix.SYS_SOCKETPAIR}},
	} {
		var s State
		s.Add(c.filter)
		var got []uintptr
		for number := range uintptr(callCount) {
			if s.Forbidden.Has(number) {
				got = append(got, number)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s forbids %v, want %v", name, got, c.want)
		}
	}
	var unknown State
	if unknown.Add(nil); unknown.AllowsStubs() || unknown.Warning() == "" {
		t.Error("a filter that cannot be read allows something")
	}
}

func TestFiltersRunAsInTheKernel(t *testing.T) {
	args := [6]uint64{1 | 2<<32, 3 | 4<<32, 5 | 6<<32, 7 | 8<<32, 9 | 10<<32, 11 | 12<<32}
	for _, offset := range []uint32{0, 4, 16, 20, 24, 28, 32, 36, 40, 44, 48, 52, 56, 60} {
		for _, bit := range []uint32{1, 2, 4, 8, 1 << 31} {
			filter, errno := refusing(unix.SYS_GETPPID, offset, bit), make(chan unix.Errno)
			go func() {
				runtime.LockOSThread() // so the filter ends with the goroutine
				program := unix.SockFprog{Len: uint16(len(filter)), Filter: (*unix.SockFilter)(unsafe.Pointer(&filter[0]))}
				must.Get(0, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
				_, _, e := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program)))
				if e == 0 {
					_, _, e = unix.Syscall6(unix.SYS_GETPPID, uintptr(args[0]), uintptr(args[1]), uintptr(args[2]), uintptr(args[3]), uintptr(args[4]), uintptr(args[5]))
				}
				errno <- e
			}()
			program, _ := bpf.Disassemble(filter)
			if got, e := allows(must.Get(bpf.NewVM(program)), unix.SYS_GETPPID, args), <-errno; got != (e == 0) {
				t.Errorf("bit %#x at %d: allowed is %v, and the kernel gave %v", bit, offset, got, e)
			}
		}
	}
}

func FuzzAnyFilterIsJudged(f *testing.F) {
	f.Add([]byte("\x20\x00\x00\x00\x00\x00\x00\x00\x3c\x00\x00\x00\x00\x00\x00\x00\x16\x00\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, code []byte) {
		filter := make([]bpf.RawInstruction, len(code)/8)
		must.Get(binary.Decode(code, binary.LittleEndian, filter))
		var s State
		s.Forbidden.add(unix.SYS_MMAP)
		if s.Add(filter); !s.Forbidden.Has(unix.SYS_MMAP) {
			t.Error("one more filter allowed a call")
		}
	})
}
