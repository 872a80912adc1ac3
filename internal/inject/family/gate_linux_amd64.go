package family

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/futex"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/tracee"
)

// beatInterval is well under a hook's patience.
const beatInterval = time.Second

// A Gate is where a host's members announce an exec: a file that they and the
// agent map. It outlives the agent. Its methods are safe for concurrent use.
type Gate struct {
	file    *os.File
	page    *shared
	mapping tracee.Mapping // the page in this process
	// Home tells this host's families from those of another agent whose gate has the same path.
	Home  string
	sites memo.Cache[*program]
	owned [slotCount]atomic.Bool // a Knock stands for the slot
}

// Open adopts or creates the gate at path, which should be on a tmpfs.
func Open(path string) (*Gate, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	g := &Gate{file: file}
	var page []byte
	if err = unix.Fallocate(int(file.Fd()), 0, 0, pageSize); err == nil { // or a full file system would be a SIGBUS later
		page, err = unix.Mmap(int(file.Fd()), 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err == nil {
		g.mapping, err = tracee.MappingAt(os.Getpid(), uint64(uintptr(unsafe.Pointer(&page[0]))))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", path, err), file.Close())
	}
	g.page = (*shared)(unsafe.Pointer(&page[0]))
	g.page.absent.Store(0)
	g.page.yama.Store(uint32(proc.YamaScope()))
	return g, nil
}

// NeedsConsent reports whether a process must consent to being traced. A fork does not inherit that.
func (g *Gate) NeedsConsent() bool { return g.page.yama.Load() != 0 }

// Close unmaps the gate and leaves the file. No other call may be in progress, or follow.
func (g *Gate) Close() {
	_ = unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(g.page)), pageSize))
	_ = g.file.Close()
}

// Shut tells members that no agent is coming, so that their execs do not wait
// for one. Open undoes it.
func (g *Gate) Shut() {
	g.page.absent.Store(shut)
	for i := range g.page.slots {
		if g.page.slots[i].Load() != 0 {
			futex.Wake(&g.page.slots[i], futex.Everyone)
		}
	}
}

// A Knock is a thread that waits to exec, or to install a seccomp filter. It belongs to one goroutine.
type Knock struct {
	gate     *Gate
	slot     int
	ids      uint64
	answered bool
}

// Answer lets the thread go on. Calls after the first do nothing.
func (k *Knock) Answer() {
	if k.answered {
		return
	}
	k.answered = true
	slot := &k.gate.page.slots[k.slot]
	slot.CompareAndSwap(k.ids, 0)
	futex.Wake(slot, futex.Everyone)
	k.gate.owned[k.slot].Store(false)
	if slot.Load() != 0 { // filled again, perhaps while Serve passed it over
		k.gate.ring()
	}
}

// Answered reports whether Answer has been called.
func (k *Knock) Answered() bool { return k.answered }

// IsAt reports whether a stopped thread is the one that knocked.
func (k *Knock) IsAt(regs *unix.PtraceRegs) bool {
	slot := gateAddress + unsafe.Offsetof(shared{}.slots) + uintptr(k.slot)*unsafe.Sizeof(k.ids)
	return regs.Rip-hookAddress < uint64(len(hookCode())) && regs.R9 == k.ids && regs.R8 == uint64(slot)
}

// Exec returns what the thread wants to do, given registers for which IsAt holds.
func (k *Knock) Exec(regs *unix.PtraceRegs) tracee.Exec {
	return tracee.Exec{Number: regs.R12, Mask: regs.R13}
}

// Divert answers a seized thread, and readies it for Follow. It returns from the hook
// with signals still blocked, and makes a tracee.Placeholder in place of its exec.
func (k *Knock) Divert(t *tracee.Tracee) error {
	r := *t.Registers()
	var f knockFrame
	if err := proc.Peek(t.Pid(), r.Rsp, &f); err != nil {
		return err
	}
	r.R13, r.R12, r.R11, r.R10, r.R9, r.R8 = f.R13, f.R12, f.R11, f.R10, f.R9, f.R8
	r.Rdi, r.Rsi, r.Rdx, r.Rcx, r.Rbx, r.Rax = f.DI, f.SI, f.DX, f.CX, f.BX, tracee.Placeholder
	r.Eflags, r.Rip, r.Rsp = f.Flags, f.Return, r.Rsp+uint64(unsafe.Sizeof(f))
	t.Divert(r)
	k.Answer()
	return nil
}

// Serve calls handle in a new goroutine for each knock, those that came while
// there was no agent included, until ctx ends. handle must see that it is answered.
func (g *Gate) Serve(ctx context.Context, handle func(*Knock)) {
	defer context.AfterFunc(ctx, g.ring)()
	for {
		bell := g.page.bell.Load()
		if ctx.Err() != nil {
			return
		}
		g.page.beat.Add(1)
		g.page.absent.CompareAndSwap(gaveUp, 0)
		for i := range g.page.slots {
			g.notice(i, handle)
		}
		futex.Wait(&g.page.bell, bell, beatInterval)
	}
}

// notice reads the slot only once no earlier knock owns it, or it might see that
// one's IDs just before Answer clears them.
func (g *Gate) notice(slot int, handle func(*Knock)) {
	if g.owned[slot].Load() {
		return
	}
	if ids := g.page.slots[slot].Load(); ids > reserved {
		g.owned[slot].Store(true)
		go handle(&Knock{gate: g, slot: slot, ids: ids})
	}
}

func (g *Gate) ring() {
	g.page.bell.Add(1)
	futex.Wake(&g.page.bell, futex.Everyone)
}
