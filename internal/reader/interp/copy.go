package interp

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// A Copy runs a process's goroutines on from a moment, on private memory. It has no way to reach anything outside: every
// instruction is interpreted, and its system calls are only imitated.
//
// The same calls on the same process always give the same result. A Copy is for one goroutine, but any number may Clone
// or Read one that no longer runs.
type Copy struct {
	Machine
	scheduler
	outside
	touches

	// Ticks counts the instructions and the hooks that have run. So it names a moment.
	Ticks uint64
	// pastMark says that a Run has already stopped before the next instruction.
	pastMark bool
	// hasPassed says that the last instruction was a pass.
	hasPassed bool
	// Set only during a Run.
	course  *Course
	yieldAt int  // a value of work
	written bool // something that the course watches
}

// A Copy's own memory is where no process can have any, and apart from that of the machines which call functions on top of it.
const copyBase, copySpan = 0x3ea4 << 48, 2 << 30

// MadeUpPrefixes begin each such address, in hexadecimal and in decimal.
var MadeUpPrefixes = []string{"3ea40000", "3EA40000", "45137327"}

// IsMadeUp reports whether an address is in memory that a Copy has allocated. The process would have used another address.
func IsMadeUp(addr uint64) bool { return addr-copyBase < copySpan }

// dwarfOrder has the general registers by their DWARF numbers.
var dwarfOrder = [...]uint8{ax, dx, cx, bx, si, di, bp, sp, r8, r9, r10, r11, r12, r13, r14, r15}

// floatsAt is where the vector registers begin in trap.Registers.Float.
const floatsAt = 160

// NewCopy returns one in which no goroutine can run, until Resume or Deliver.
func (p *Program) NewCopy(process Process) (*Copy, error) {
	c := &Copy{Machine: *p.New(process, 0)}
	c.goesOn, c.own, c.span, c.call = true, copyBase, copySpan, -1
	c.heap, c.itabs = c.own+heapStart, c.own
	c.bind(process)
	return c, c.try(c.makeThread)
}

// bind gives the copy its way to the process.
func (c *Copy) bind(process Process) {
	c.process, c.source = process, process
	c.preset, c.expect, c.kernel, c.observe = c.fillPresets, c.expectNear, c.systemCall, nil
}

// Clone returns a copy that goes on apart from c. It reads what it lacks from the same process, through another Process.
func (c *Copy) Clone(process Process) *Copy {
	clone := new(*c)
	clone.pages, clone.recent = make(map[uint64]*page, len(c.pages)), [len(c.recent)]*page{}
	all := make([]page, 0, len(c.pages))
	for number, p := range c.pages {
		all = append(all, *p)
		clone.pages[number] = &all[len(all)-1]
	}
	clone.runnable, clone.met, clone.Stuck, clone.moves = slices.Clone(c.runnable), slices.Clip(c.met), slices.Clip(c.Stuck), slices.Clip(c.moves)
	clone.Output, clone.files, clone.inbox, clone.touched = slices.Clip(c.Output), maps.Clone(c.files), maps.Clone(c.inbox), maps.Clone(c.touched)
	clone.weak = maps.Clone(c.weak)
	clone.bind(process)
	return clone
}

// Detach drops the way to the process, so that a copy which is kept does not keep that. Only Clone and the methods that read may follow.
func (c *Copy) Detach() { c.bind(Process{}) }

// Bytes is about how much memory the copy takes.
func (c *Copy) Bytes() int {
	const pageBytes, touchBytes = pageSize + 160, 200
	return 8<<10 + len(c.pages)*pageBytes + len(c.touched)*touchBytes + c.outputBytes
}

// try runs something that is no instruction of the program's, and so has no goroutine to panic in.
func (c *Copy) try(f func()) error {
	fault, err := catch(f)
	if fault != nil {
		return fmt.Errorf("%w: the runtime's records are not as expected", ErrUnsupported)
	}
	return err
}

// Resume makes a goroutine that is at a breakpoint the one that runs.
func (c *Copy) Resume(at trap.Registers) error {
	c.setRegisters(at)
	c.pastMark = true
	return c.try(func() { c.adopt(at.G()) })
}

func (c *Copy) setRegisters(at trap.Registers) {
	for i, register := range dwarfOrder {
		c.r[register] = at.General[i]
	}
	for i := range c.x {
		lanes := at.Float[floatsAt+xmmBytes*i:]
		c.x[i] = xmm{binary.LittleEndian.Uint64(lanes), binary.LittleEndian.Uint64(lanes[wordSize:])}
	}
	f := at.Flags
	c.r[pc], c.flags = at.PC, flags{carry: f&1 != 0, zero: f&0x40 != 0, sign: f&0x80 != 0, overflow: f&0x800 != 0, low: uint8(bit(f&4 == 0))}
}

// Registers are those of the goroutine that runs.
func (c *Copy) Registers() (at trap.Registers) {
	for i, register := range dwarfOrder {
		at.General[i] = c.r[register]
	}
	for i, x := range c.x {
		lanes := at.Float[floatsAt+xmmBytes*i:]
		binary.LittleEndian.PutUint64(lanes, x[0])
		binary.LittleEndian.PutUint64(lanes[wordSize:], x[1])
	}
	at.PC, at.Goroutine = c.r[pc], c.g
	at.Flags = bit(c.carry) | bit(c.parity())<<2 | bit(c.zero)<<6 | bit(c.sign)<<7 | bit(c.overflow)<<11
	return at
}

// Apply makes an assignment that was worked out for the copy as it is now.
func (c *Copy) Apply(change target.Change) error {
	return c.try(func() {
		kept := c.allocate(uint64(len(change.Kept.Data)))
		c.write(change.Kept.Linked(kept), kept)
		for _, w := range change.Writes {
			c.write(w.Linked(kept), w.Addr)
		}
		at := c.Registers()
		if err := change.SetRegisters(&at, kept); err != nil {
			panic(refusal{err})
		}
		c.setRegisters(at)
	})
}

// A Course says where a Run stops. What it stops before has yet to run.
type Course struct {
	// Marks are addresses of instructions.
	Marks Marks
	// Tick, if it is not zero, is a value of Ticks.
	Tick uint64
	// IsEdge, if it is not nil, is asked before each instruction, and the copy notes what the goroutine touches. An instruction that may
	// be an atomic load of memory which other goroutines can reach has that address as its shared one. Any other has zero.
	IsEdge func(pc uint64, locks bool, shared uint64) bool
	// Watches, if it is not nil, is asked about each write that a goroutine makes on its own behalf. The run stops after that instruction.
	Watches func(addr, size uint64) bool
	// Work is how many more instructions may run. A Run takes from it, and fails with ErrLimit if there are none left.
	Work *int
	// Yield, if it is not nil, is called as Work falls past each multiple of YieldWork. Its error ends the run.
	Yield func() error
}

// YieldWork is about 30 ms of instructions.
const YieldWork = 1 << 20

// Marks is a set of addresses. The zero value is empty.
type Marks struct {
	filter [64]uint64 // has a bit for the low bits of each
	all    map[uint64]bool
}

// Add adds one.
func (m *Marks) Add(pc uint64) {
	if m.all == nil {
		m.all = map[uint64]bool{}
	}
	m.all[pc] = true
	m.filter[pc/64%64] |= 1 << (pc % 64)
}

func (m *Marks) has(pc uint64) bool { return m.filter[pc/64%64]>>(pc%64)&1 != 0 && m.all[pc] }

// A Stop says why a Run has ended.
type Stop int

// Stops, of which the first four are those of a Course.
const (
	AtMark Stop = iota + 1
	AtTick
	AtEdge
	AfterWrite
	// AtPass means that a goroutine which has checkpoints has made a pass: the real one may have taken a checkpoint there.
	AtPass
	// Idle means that no goroutine can run.
	Idle
)

// ErrEndless is the ErrLimit of a run that has used all of its work.
var ErrEndless = errWork

// Run goes on to a stop. After an error, the copy is of no further use.
func (c *Copy) Run(course *Course) (stop Stop, err error) {
	c.course, c.work = course, *course.Work
	c.yieldAt = (c.work - 1) / YieldWork * YieldWork
	if course.IsEdge != nil || course.Watches != nil {
		c.observe = c.noteAccess
	}
	for stop == 0 && err == nil {
		err = c.attempt(func() {
			defer c.noteGoroutine()
			stop = c.onward()
		})
	}
	*course.Work, c.course, c.observe = max(c.work, 0), nil, nil
	return stop, err
}

func (c *Copy) onward() Stop {
	const faultWork = 10 // so that faults alone cannot go on for ever
	c.spend(faultWork)
	course, code, bias := c.course, c.program.modules[0], c.biases[0]
	isPlain := course.IsEdge == nil && course.Watches == nil && course.Marks.all == nil && !c.written
	for b := (*block)(nil); ; {
		if !code.isCode(c.r[pc] - bias) {
			code, bias = c.codeAt(c.r[pc])
			b = nil
		}
		if c.work <= c.yieldAt && course.Yield != nil {
			if err := course.Yield(); err != nil {
				panic(refusal{err})
			}
			c.yieldAt = (c.work - 1) / YieldWork * YieldWork
		}
		b = code.after(b, c.r[pc]-bias)
		if isPlain && b.onward == nil && course.Tick-c.Ticks >= uint64(len(b.code)) && c.work >= len(b.code) {
			c.runPlain(b)
			continue
		}
		for i := range b.code {
			in := &b.code[i]
			switch at := c.r[pc]; {
			case c.written:
				c.written = false
				return AfterWrite
			case c.Ticks == course.Tick && course.Tick != 0:
				c.pastMark = true
				return AtTick
			case course.Marks.has(at) && !c.pastMark:
				c.pastMark = true
				return AtMark
			case course.IsEdge != nil && course.IsEdge(at, in.locks, c.sharedLoad(in)):
				c.pastMark = true
				return AtEdge
			}
			if i == 0 && c.r[pc] == c.scheduling && len(c.runnable) == 0 {
				return Idle
			}
			c.pastMark = false
			c.Ticks++
			if c.spend(1); i == 0 && b.onward != nil && b.onward(c) {
				if c.hasPassed {
					c.hasPassed = false
					return AtPass
				}
				break
			}
			c.r[pc] += uint64(in.length)
			if in.run(&c.cpu, in); c.switched {
				c.switched = false
				break
			}
		}
	}
}

// runPlain runs a block in which the course has no stop.
func (c *Copy) runPlain(b *block) {
	c.pastMark = false
	for i := 0; i < len(b.code) && !c.switched; i++ {
		in := &b.code[i]
		c.Ticks, c.work = c.Ticks+1, c.work-1
		c.r[pc] += uint64(in.length)
		in.run(&c.cpu, in)
	}
	c.switched = false
}
