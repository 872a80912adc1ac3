package target

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"sync/atomic"
	"syscall"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
)

// A Local is a process on this host. After an exec it reports ErrExited, and the
// new program must be opened afresh.
type Local struct {
	// Shown, if it is set, gives each Thread its depth and its line.
	Shown func(trap.Hit) (depth, line int)
	// Clocks, if it is set, reads the process's.
	Clocks func() (wall, monotonic int64)
	Traps  *trap.Process // nil if the process can have no breakpoints
	// Leaves is where its source may be once it has ended, or nil.
	Leaves *Surroundings

	identity Identity
	program  program
	plugins  atomic.Pointer[loadout] // nil until it has any
	changes  atomic.Uint64           // counts writes
	assigned atomic.Uint64           // that count when a user last changed the process
	pid      int
	memory   *os.File // /proc/PID/mem, which stays with this run even if the pid is reused
	freezer  *freeze.Freezer
}

// A program is what is known of a binary without its debug information.
type program struct {
	id          BuildID
	entry, end  uint64
	dynamic     uint64 // where its dynamic section is, if it has one
	callRecords uint64 // zero unless it was built by lull build
	notWoven    error
}

var programs memo.Cache[program]

func readProgram(file io.ReaderAt) (p program, err error) {
	if p.id, err = Identify(file); err != nil {
		return p, err
	}
	headers, err := elf.NewFile(file)
	if err != nil {
		return p, err
	}
	woven, notWoven := token.LocateToRead(headers)
	p.entry, p.callRecords, p.notWoven = headers.Entry, woven.Core, notWoven
	for _, segment := range headers.Progs {
		if p.end = max(p.end, segment.Vaddr+segment.Memsz); segment.Type == elf.PT_DYNAMIC {
			p.dynamic = segment.Vaddr
		}
	}
	return p, nil
}

// Open prepares to read a process, which may be running, frozen, or at its exec stop.
// It fails as CheckBuild does if the program cannot be read.
func Open(pid int, incarnation uint64, traps *trap.Process, freezer *freeze.Freezer) (_ *Local, err error) {
	p := &Local{Traps: traps, Leaves: LastingSurroundings(pid), identity: Identity{Incarnation: incarnation}, pid: pid, freezer: freezer}
	defer func() {
		if err != nil {
			p.Close()
		}
	}()
	if p.memory, err = os.OpenFile(proc.Path(pid, "mem"), os.O_RDWR, 0); err != nil {
		return nil, exitError(err)
	}
	exe, err := os.Open(proc.Path(pid, "exe"))
	if err != nil {
		return nil, exitError(err)
	}
	defer exe.Close()
	if p.program, err = programs.OfFile(exe, readProgram); err != nil {
		return nil, err
	}
	auxv, err := os.ReadFile(proc.Path(pid, "auxv"))
	if err != nil {
		return nil, exitError(err)
	}
	const atEntry = 9
	var entry struct{ Tag, Value uint64 }
	for vector := bytes.NewReader(auxv); entry.Tag != atEntry; {
		if err := binary.Read(vector, binary.LittleEndian, &entry); err != nil {
			return nil, fmt.Errorf("finding the program's entry point: %w", err)
		}
	}
	p.identity.Build, p.identity.Entry = p.program.id, entry.Value
	return p, nil
}

func exitError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) || errors.Is(err, io.EOF) || errors.Is(err, os.ErrClosed) {
		return ErrExited
	}
	return err
}

// Close lets go of the process. Calls that are under way may fail.
func (p *Local) Close() { p.memory.Close() }

// Identity implements Process.
func (p *Local) Identity() Identity {
	identity := p.identity
	if loaded := p.plugins.Load(); loaded != nil {
		identity.Build, identity.Plugins = loaded.id, loaded.biases
	}
	return identity
}

// IdentityNow is Identity with the time.
func (p *Local) IdentityNow() Identity {
	identity := p.Identity()
	if p.Clocks != nil {
		identity.Clock.Wall, identity.Clock.Monotonic = p.Clocks()
	}
	return identity
}

// Bias is what the process adds to the addresses of its executable's file.
func (p *Local) Bias() uint64 { return p.identity.Entry - p.program.entry }

// CallRecords reads the process's caller context through some view of its memory.
// It fails with token.ErrNotWoven for a plain build.
func (p *Local) CallRecords(memory io.ReaderAt) (*token.Process, error) {
	if p.program.notWoven != nil {
		return nil, p.program.notWoven
	}
	return token.Open(memory, p.program.callRecords+p.Bias())
}

// CallRecordsAt returns the address, in the executable's file, from which CallRecords starts. It is 0 for a plain build.
func (p *Local) CallRecordsAt() uint64 { return p.program.callRecords }

// Moment returns a number that stays the same for as long as the process is frozen and unchanged.
func (p *Local) Moment() (number uint64, frozen bool) {
	since, err := p.freezer.Since(p.pid)
	return uint64(since.UnixNano()) + p.changes.Load(), err == nil
}

// IsAsAt reports whether the program's own state is still as it was at a moment. lull's writes to its
// own records begin a new moment, so that readers fetch afresh, but they spoil no reading that is under way.
func (p *Local) IsAsAt(moment uint64) bool {
	since, err := p.freezer.Since(p.pid)
	changes := moment - uint64(since.UnixNano())
	return err == nil && p.assigned.Load() <= changes && changes <= p.changes.Load()
}

// endReadings makes IsAsAt false for every moment so far.
func (p *Local) endReadings() { p.assigned.Store(p.changes.Add(1)) }

// OpenBinary opens the file of the process's build.
func (p *Local) OpenBinary() (*os.File, error) {
	if loaded := p.plugins.Load(); loaded != nil {
		return os.Open(proc.Path(os.Getpid(), fmt.Sprint("fd/", loaded.file.Fd())))
	}
	return p.openExecutable()
}

func (p *Local) openExecutable() (*os.File, error) {
	exe, err := os.Open(proc.Path(p.pid, "exe"))
	if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("the agent may not read this process: %w", proc.WhyUntraceable(p.pid))
	}
	if err != nil {
		return nil, exitError(err)
	}
	if now, _ := programs.OfFile(exe, readProgram); now.id != p.identity.Build {
		exe.Close()
		return nil, ErrExited
	}
	return exe, nil
}

// Exited reports whether the program has ended. The memory of a young process can outlive it for a moment.
func (p *Local) Exited() bool {
	_, errLink := os.Readlink(proc.Path(p.pid, "exe"))
	_, errRead := p.ReadAt(make([]byte, 1), int64(p.identity.Entry))
	return errors.Is(errLink, fs.ErrNotExist) || errors.Is(errRead, ErrExited)
}

// ReadAt implements Process.
func (p *Local) ReadAt(buf []byte, addr int64) (int, error) {
	n, err := p.memory.ReadAt(buf, int64(min(uint64(addr), math.MaxInt64)))
	if err = exitError(err); err != nil && !errors.Is(err, ErrExited) {
		err = Unmapped(uint64(addr) + uint64(n))
	}
	return n, err
}

// WriteAt writes the process's memory.
func (p *Local) WriteAt(data []byte, addr int64) (int, error) {
	defer p.changes.Add(1)
	return p.memory.WriteAt(data, addr)
}

// Prefetch implements Process.
func (*Local) Prefetch([]Range) {}

// Thread implements Process. One whose hold has run out has gone on, so it is not to be read with the live memory.
func (p *Local) Thread(hit trap.Hit) (Thread, error) {
	thread, err := p.ThreadAtHit(hit)
	if err == nil && hit.Outcome == trap.Held && !p.Traps.IsParked(hit) {
		return Thread{}, trap.ErrNotParked
	}
	return thread, err
}

// ThreadAtHit is Thread, but also gives one that has left a copy of itself as its hold ran out.
func (p *Local) ThreadAtHit(hit trap.Hit) (Thread, error) {
	if p.Traps == nil {
		return Thread{}, trap.ErrNotParked
	}
	parked, err := p.Traps.Thread(hit)
	thread := Thread{Hit: hit, Registers: parked.Registers}
	if p.Shown != nil {
		thread.Depth, thread.Line = p.Shown(hit)
	}
	return thread, err
}

// Parked implements Process.
func (p *Local) Parked() (threads []Thread) {
	if p.Traps == nil {
		return nil
	}
	for _, hit := range p.Traps.Parked() {
		if thread, err := p.Thread(hit); err == nil {
			threads = append(threads, thread)
		}
	}
	return threads
}

// Frozen implements Process.
func (p *Local) Frozen() ([]Frozen, error) {
	if p.freezer == nil {
		return nil, ErrRunning
	}
	threads, err := p.freezer.Threads(p.pid)
	if err != nil {
		return nil, ErrRunning
	}
	return frozenOf(threads), nil
}

// Glance is the freezer's. It also returns the threads as Frozen does.
func (p *Local) Glance(request freeze.GlanceRequest) (freeze.Glimpse, []Frozen, error) {
	request.PID = p.pid
	glimpse, err := p.freezer.Glance(request)
	if p.Exited() { // or has run another program
		return freeze.Glimpse{}, nil, ErrExited
	}
	return glimpse, append(frozenOf(glimpse.Threads), Frozen{Unseen: true}), err
}

func frozenOf(threads []freeze.Thread) []Frozen {
	frozen := make([]Frozen, len(threads))
	for i, t := range threads {
		r := t.Regs
		regs := trap.Registers{PC: r.Rip, General: [...]uint64{
			r.Rax, r.Rdx, r.Rcx, r.Rbx, r.Rsi, r.Rdi, r.Rbp, r.Rsp, r.R8, r.R9, r.R10, r.R11, r.R12, r.R13, r.R14, r.R15,
		}}
		if t.Trapped {
			regs.PC--
		}
		copy(regs.Float[:], t.Float)
		frozen[i] = Frozen{Registers: regs, InKernel: t.InKernel}
	}
	return frozen
}

// Original implements Process.
func (p *Local) Original(pc, sp uint64) (uint64, uint64) {
	if p.Traps == nil {
		return pc, sp
	}
	return p.Traps.Original(pc, sp)
}

// Source implements Process.
func (p *Local) Source(query SourceQuery) (string, error) { return query.Find(p.pid) }

// Holds reports whether a condition is true for a thread that is still parked.
func (p *Local) Holds(hit trap.Hit, condition *cond.Expr) bool {
	thread, err := p.Thread(hit)
	if err != nil {
		return false
	}
	machine := cond.Machine{Registers: thread.Registers.Operands(), Memory: p, Bias: p.Bias()}
	word, err := machine.Eval(condition)
	return err == nil && word != 0 && p.Traps.IsParked(hit)
}

// Detours returns all that Original would say, as a copy keeps it.
func (p *Local) Detours() image.Detours {
	detours := image.Detours{}
	if p.Traps != nil {
		for _, pc := range p.Traps.Detoured() {
			if original, pushed := p.Original(pc, 0); original != pc {
				detours[pc] = image.Detour{PC: original, Pushed: pushed}
			}
		}
	}
	return detours
}
