package launch

import (
	"debug/elf"
	"encoding/binary"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

// failCall makes one system call fail, in the calling thread and what it starts.
func failCall(number uint32, errno unix.Errno) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(errno)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

// A kernel before 5.6 gives ENOSYS, and a container's default filter EPERM.
func TestOnlyTheAgentNeedsPidfdGetfd(t *testing.T) {
	must.Succeed(t, CheckKernel())
	socket := serve(t, socketPath(t), &hooks{})
	for _, errno := range []unix.Errno{unix.ENOSYS, unix.EPERM} {
		t.Run(errno.Error(), func(t *testing.T) {
			runtime.LockOSThread() // so the thread, and its filter, end with the test
			must.Succeed(t, failCall(unix.SYS_PIDFD_GETFD, errno))
			if out, code := result(underShell("", lullRun(socket, printMark...)...)); code != 0 || out != "1\n" {
				t.Errorf("exit code %d: %s", code, out)
			}
			for _, want := range []string{errno.Error(), "Linux 5.6 or later", "SYS_PTRACE"} {
				if err := CheckKernel(); err == nil || !strings.Contains(err.Error(), want) {
					t.Errorf("the error lacks %q: %v", want, err)
				}
			}
		})
	}
}

// Such a service would run on real time, and no list would have it.
func TestServiceThatTakesNoStubsDoesNotRun(t *testing.T) {
	const base, headers, ranCode = 0x8048000, 52 + 32, 7
	exit := []byte{0xb8, 1, 0, 0, 0, 0xbb, ranCode, 0, 0, 0, 0xcd, 0x80}
	header := elf.Header32{Type: uint16(elf.ET_EXEC), Machine: uint16(elf.EM_386), Version: 1, Entry: base + headers, Phoff: 52, Phentsize: 32, Phnum: 1}
	copy(header.Ident[:], elf.ELFMAG+"\x01\x01\x01")
	size := uint32(headers + len(exit))
	image := must.Get(binary.Append(nil, binary.LittleEndian, header))
	image = must.Get(binary.Append(image, binary.LittleEndian, elf.Prog32{Type: uint32(elf.PT_LOAD), Vaddr: base, Filesz: size, Memsz: size, Flags: uint32(elf.PF_R | elf.PF_X)}))
	interpreter, script := filepath.Join(t.TempDir(), "i386"), filepath.Join(t.TempDir(), "script")
	must.Succeed(t, os.WriteFile(interpreter, append(image, exit...), 0o700))
	must.Succeed(t, os.WriteFile(script, []byte("#!"+interpreter+"\n"), 0o700))
	if out, code := result(underShell("", script)); code != ranCode {
		t.Skip("this kernel runs no 32-bit programs: ", out)
	}
	if out, code := result(underShell("", lullRun(serve(t, socketPath(t), &hooks{}), script)...)); code != 128+int(unix.SIGKILL) {
		t.Errorf("exit code %d: %s", code, out)
	}
}
