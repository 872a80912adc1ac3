package trap

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/sandbox"
	"lull.example/lull/internal/inject/trap/reloc"
	"lull.example/lull/internal/inject/x86"
)

// A Process is the agent's side of the stub in one process. Only one Process
// may have a file open at a time.
//
// All methods are safe for concurrent use, on a running, frozen or dead process,
// and none waits for it. After Close they act as if it had exited with no hits.
// Those that take a Tracee are the exception: call them before anyone else has the Process.
type Process struct {
	pid             int
	unguarded       string      // see Unguarded
	guarded         []string    // see Guarded
	nestedNamespace func() bool // whether its thread IDs differ from ours

	// life is held for reading by every use of the mapping and of memory.
	life     sync.RWMutex
	*mapping          // nil once closed
	scratch  *os.File // nil if adopted: then it is read in the process
	memory   *os.File // nil if the process was dead when adopted

	arming       sync.Mutex
	siteAt       map[uint64]*site          // by PC
	siteAsked    map[uint64]*site          // by the address of a place, which may be a little before
	sites        []*site                   // by slot
	armed        map[uint32][]*site        // each breakpoint's sites
	disarmed     map[uint32]disarmedFaults // by breakpoint
	heap         allocator
	trappedPage  map[uint64][]*site // each page's sites
	image        *image             // only so that the cache keeps it; nil until an adopted process is armed
	plugins      []*codeReader
	losses       map[uint32]uint32 // see lossOf
	formats      map[string]uint32 // see keepFormat
	kept         *keptSites        // nil until it is needed
	lastFunction *function         // steps arm one function again and again

	releasing sync.Mutex
	released  map[uint32]releases // by park slot
}

func newProcess(pid int, m *mapping) *Process {
	return &Process{
		pid: pid, mapping: m,
		nestedNamespace: sync.OnceValue(func() bool { return len(namespaceIDs(proc.Path(pid, "."))) > 1 }),
		siteAt:          map[uint64]*site{},
		siteAsked:       map[uint64]*site{},
		armed:           map[uint32][]*site{},
		trappedPage:     map[uint64][]*site{},
		formats:         map[string]uint32{},
		released:        map[uint32]releases{},
	}
}

// Adopt takes over the file that an earlier agent made for a process, with its
// breakpoints and hits. The process may have exited: its hits can still be read.
func Adopt(pid int, path string) (*Process, error) {
	m, err := openFile(path)
	if err != nil {
		return nil, err
	}
	p := newProcess(pid, m)
	if p.memory, err = openMemory(pid); err != nil && !errors.Is(err, ErrExited) {
		return nil, errors.Join(err, p.Close())
	}
	if p.memory != nil && !p.alive() { // the pid now belongs to another program
		_ = p.memory.Close()
		p.memory = nil
	}
	if err := p.recoverSites(); err != nil && !errors.Is(err, ErrExited) {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Close lets go of the process and leaves its file, its traps and its parked
// threads as they are.
func (p *Process) Close() error {
	p.life.Lock()
	defer p.life.Unlock()
	if p.mapping == nil {
		return nil
	}
	if p.memory != nil {
		_ = p.memory.Close() // nothing is buffered
	}
	if p.scratch != nil {
		_ = p.scratch.Close()
	}
	m := p.mapping
	p.mapping, p.memory, p.scratch = nil, nil, nil
	return m.close()
}

// use reports whether the Process is open. If so, it stays open until done.
func (p *Process) use() bool {
	p.life.RLock()
	if p.mapping == nil {
		p.life.RUnlock()
		return false
	}
	return true
}

func (p *Process) done() { p.life.RUnlock() }

// SetParkLimit sets the longest that a thread parks without a hold.
func (p *Process) SetParkLimit(limit time.Duration) {
	if p.use() {
		defer p.done()
		p.header.parkLimit.Store(int64(limit))
	}
}

// StepEntry returns the address of token.StepFunction, or 0 if the program has
// none. Finding it takes no debug information.
func (p *Process) StepEntry() uint64 {
	if !p.use() {
		return 0
	}
	defer p.done()
	return p.header.stepEntry
}

// OwnTrap returns the address of the trap that runtime.Breakpoint executes, or 0 if
// the program has none. Once that has been armed, the program goes on after it.
func (p *Process) OwnTrap() uint64 {
	if !p.use() {
		return 0
	}
	defer p.done()
	return p.header.ownTrap
}

// Armed returns the IDs of the armed breakpoints, in order.
func (p *Process) Armed() []uint32 {
	p.arming.Lock()
	defer p.arming.Unlock()
	return slices.Sorted(maps.Keys(p.armed))
}

// Original says where a stopped thread is in terms of the program's own code. It
// differs for a thread in a displaced instruction, or just past a trap whose
// signal is not yet delivered.
func (p *Process) Original(pc, sp uint64) (uint64, uint64) {
	if !p.use() {
		return pc, sp
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	if s := p.siteAt[pc-1]; s != nil {
		if inst, err := x86.Decode(s.original[:]); err == nil && inst.Len > 1 {
			return pc - 1, sp
		}
	}
	if detour := p.header.guard - guardAt + detoursAt; p.header.syscallEntry != 0 && pc-detour < detourBytes {
		return p.header.syscallEntry, sp
	}
	n := (pc - p.header.slots) / slotBytes
	if n >= uint64(len(p.sites)) {
		return pc, sp
	}
	start := p.sites[n].slot
	slot, _ := reloc.Relocate(p.sites[n].original[:], p.sites[n].pc, start) // it worked when armed
	for _, stop := range slot.Stops {
		if pc == start+uint64(stop.Offset) {
			return stop.PC, sp + stop.Pushed
		}
	}
	return pc, sp
}

// Detoured returns every PC that Original may change.
func (p *Process) Detoured() (pcs []uint64) {
	if !p.use() {
		return nil
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	for offset := range uint64(detourBytes) {
		pcs = append(pcs, p.header.guard-guardAt+detoursAt+offset)
	}
	for _, s := range p.sites {
		slot, _ := reloc.Relocate(s.original[:], s.pc, s.slot) // it worked when armed
		pcs = append(pcs, s.pc+1)
		for _, stop := range slot.Stops {
			pcs = append(pcs, s.slot+uint64(stop.Offset))
		}
	}
	return pcs
}

// Unpatch puts the program's own bytes over any traps in code, which was read
// from the process at addr.
func (p *Process) Unpatch(addr uint64, code []byte) {
	if !p.use() {
		return
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	for page := addr / pageBytes; page <= (addr+uint64(len(code)))/pageBytes; page++ {
		for _, s := range p.trappedPage[page] {
			if s.pc-addr < uint64(len(code)) && code[s.pc-addr] == int3 {
				code[s.pc-addr] = s.original[0]
			}
		}
	}
}

func openMemory(pid int) (*os.File, error) {
	f, err := os.OpenFile(proc.Path(pid, "mem"), os.O_RDWR, 0)
	return f, exitedIfGone(err)
}

func exitedIfGone(err error) error {
	for _, gone := range []error{fs.ErrNotExist, unix.ESRCH, io.EOF, io.ErrUnexpectedEOF} {
		if errors.Is(err, gone) {
			return ErrExited
		}
	}
	return err
}

// stubCalls are the system calls that a trap can lead to. Go's runtime makes them all.
var stubCalls = []uintptr{unix.SYS_RT_SIGPROCMASK, unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_FUTEX, unix.SYS_SIGALTSTACK}

func (p *Process) isSandboxed() bool {
	var forbidden sandbox.Calls
	return p.read(forbidden[:], p.header.forbidden) == nil && slices.ContainsFunc(stubCalls, forbidden.Has)
}

// alive reports whether the process still runs the program that has the stub.
func (p *Process) alive() bool {
	var nonce [8]byte
	err := p.read(nonce[:], p.header.base+uint64(unsafe.Offsetof(p.header.nonce)))
	return err == nil && binary.LittleEndian.Uint64(nonce[:]) == p.header.nonce
}

func (p *Process) read(buf []byte, addr uint64) error {
	if p.memory == nil {
		return ErrExited
	}
	_, err := p.memory.ReadAt(buf, int64(addr))
	return exitedIfGone(err)
}

func (p *Process) write(buf []byte, addr uint64) error {
	if p.memory == nil {
		return ErrExited
	}
	_, err := p.memory.WriteAt(buf, int64(addr))
	return exitedIfGone(err)
}
