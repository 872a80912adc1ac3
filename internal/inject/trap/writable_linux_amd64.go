package trap

import (
	"cmp"
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/tracee"
)

// kernelForcesWrites reports whether /proc/PID/mem writes read-only memory for
// one who is not attached. Since Linux 6.12, proc_mem.force_override can forbid that.
var kernelForcesWrites = sync.OnceValue(func() bool {
	page, err := unix.Mmap(-1, 0, pageBytes, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(page) }()
	memory, err := openMemory(unix.Getpid())
	if err != nil {
		return false
	}
	defer memory.Close()
	_, err = memory.WriteAt([]byte{1}, int64(uintptr(unsafe.Pointer(&page[0]))))
	return err == nil
})

// allowArming makes the program's code and the slots writable, if the kernel
// would otherwise refuse to write traps into a process that nobody traces.
func (p *Process) allowArming(t *tracee.Tracee) error {
	if kernelForcesWrites() {
		return nil
	}
	unprotect := func(addr, size uint64) error {
		_, err := t.Syscall(unix.SYS_MPROTECT, addr-addr%pageBytes, size+addr%pageBytes, unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC)
		return err
	}
	h := &p.header
	if err := cmp.Or(unprotect(h.text, h.textBytes), unprotect(h.slots, maxSites*slotBytes)); err != nil {
		return fmt.Errorf("this kernel sets traps only in writable code, which the process may not have (%w); boot with proc_mem.force_override=always", err)
	}
	return nil
}
