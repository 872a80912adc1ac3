package interp

import (
	"errors"
	"fmt"
	"strings"

	"lull.example/lull/internal/target"
)

// A machine's own memory lies where no process can have any.
const (
	// Levels is how many machines can be stacked, each with the one below as its Memory.
	Levels = 4
	// Base is where the memory of the machines of level 0 starts. That of the other levels follows it.
	Base = 0x3ea3_8000 << 32
	// Span is the size of one machine's.
	Span = 64 << 20

	itabBytes   = 1 << 20
	systemStack = itabBytes
	userStack   = systemStack + stackBytes
	heapStart   = userStack + stackBytes
	stackBytes  = 4 << 20
)

// MaxFrame bounds the arguments and results that go on the stack.
const MaxFrame = 64 << 10

// IsOwn reports whether an address is in some machine's own memory.
func IsOwn(addr uint64) bool { return addr-Base < Levels*Span }

// isOwnItab reports whether an address is that of an itab which a machine has made. The process's
// table of them is large, scattered, and in no capture, so a copy starts with an empty one. But Go
// compares itabs by address, so where one of these is compared, it is by its contents.
func isOwnItab(addr uint64) bool { return (addr-Base)&^((Levels-1)*Span) < itabBytes }

// A Process is what a machine copies.
type Process struct {
	Memory
	target.Identity
	// Function names the function at an address.
	Function func(pc uint64) string
	// Bubble is the testing/synctest bubble of the goroutine that calls are made for, or zero. It has its own clock.
	Bubble uint64
}

// A Machine makes calls on one copy of a process. Each sees what the earlier ones wrote. It is for one goroutine.
type Machine struct {
	cpu
	program *Program
	process Process
	biases  []uint64 // of each module

	g, heap, itabs uint64 // the last two are the next free addresses
	random         uint64
	fetches        int
	returned       bool
	// listsCallers says that the runtime's latest walk of the stack is for runtime.Caller or its like.
	listsCallers bool
	// goesOn says that the machine is that of a Copy.
	goesOn bool
}

// New returns a machine that has copied nothing yet. Its level is above that of any machine in its Memory.
func (p *Program) New(process Process, level int) *Machine {
	m := &Machine{program: p, process: process, biases: append([]uint64{process.Entry - p.modules[0].file.Entry}, process.Plugins...)}
	m.memory = memory{source: process, own: Base + uint64(level)*Span, span: Span, preset: m.fillPresets, expect: m.expectNear, pages: map[uint64]*page{}}
	m.heap, m.itabs = m.own+heapStart, m.own
	return m
}

// A Frame has a call's arguments and then its results, where Go's internal ABI puts them.
type Frame struct {
	Integers [len(integerRegisters)]uint64
	Floats   [15]uint64
	// Stack is what lies above the return address: the arguments, the results and the spill area.
	Stack []byte
	// Closure is the address of a function value's object.
	Closure uint64
}

var integerRegisters = [...]uint8{ax, bx, cx, di, si, r8, r9, r10, r11}

var errWork = fmt.Errorf("%w: it has not ended after all the instructions that are allowed", ErrLimit)

// Call runs the function at an address of the process. It takes the instructions that it runs from
// work, and is refused if there are none left. A call that fails leaves the copy as it was.
func (m *Machine) Call(entry uint64, frame *Frame, work *int) error {
	if len(frame.Stack) > MaxFrame {
		return fmt.Errorf("%w: its arguments and results have over %d KiB", ErrLimit, MaxFrame>>10)
	}
	m.begin(m.heap)
	m.work, m.returned = *work, false
	g := m.g
	err := m.attempt(func() { m.enter(entry, frame) })
	for err == nil && !m.returned {
		err = m.attempt(m.run)
	}
	if err == nil {
		err = m.attempt(func() { m.leave(frame) })
	}
	if *work = max(m.work, 0); err != nil {
		err = m.locate(err)
		m.rollBack()
		m.g = g
	}
	return err
}

// attempt runs some of a call. If that faults, it has the goroutine panic, as the runtime's handler of signals would.
func (m *Machine) attempt(step func()) (err error) {
	fault, err := catch(step)
	if fault == nil {
		return err
	}
	fault, err = catch(func() {
		m.store(m.field(m.g, "g", "sig"), 4, fault.number)
		m.setWord(m.field(m.g, "g", "sigcode0"), 1) // SEGV_MAPERR, and FPE_INTDIV
		m.setWord(m.field(m.g, "g", "sigcode1"), fault.addr)
		if m.r[pc] >= nilBytes { // or else its caller has called nil, and is on the stack already
			m.push(m.r[pc])
		}
		m.r[pc], m.r[r14], m.x[15] = m.symbol("runtime.sigpanic"), m.g, xmm{}
	})
	if fault != nil {
		return fmt.Errorf("%w: its stack is damaged", ErrUnsupported)
	}
	return err
}

func catch(step func()) (fault *signal, err error) {
	defer func() {
		switch why := recover().(type) {
		case nil:
		case refusal:
			err = why.err
		case signal:
			fault = &why
		default:
			panic(why)
		}
	}()
	step()
	return nil, nil
}

func (m *Machine) run() {
	const faultWork = 100 // so that faults alone cannot go on for ever
	m.spend(faultWork)
	code, bias := m.program.modules[0], m.biases[0]
	for !m.returned {
		if !code.isCode(m.r[pc] - bias) {
			code, bias = m.codeAt(m.r[pc])
		}
		b := code.block(m.r[pc] - bias)
		if m.spend(len(b.code)); b.hook != nil && b.hook(m) {
			continue
		}
		for i := range b.code {
			in := &b.code[i]
			m.r[pc] += uint64(in.length)
			in.run(&m.cpu, in)
		}
	}
}

// moduleAt returns nil for an address that is in none.
func (m *Machine) moduleAt(addr uint64) (_ *module, bias uint64) {
	for i, in := range m.program.modules[:min(len(m.program.modules), len(m.biases))] {
		if addr-m.biases[i]-in.start < in.end-in.start {
			return in, m.biases[i]
		}
	}
	return nil, 0
}

func (m *Machine) codeAt(addr uint64) (_ *module, bias uint64) {
	in, bias := m.moduleAt(addr)
	if addr < nilBytes {
		panic(signal{sigsegv, addr})
	}
	if in == nil || !in.isCode(addr-bias) {
		refuse(ErrOutside, "a jump to %#x, which is not the program's code", addr)
	}
	return in, bias
}

func (m *Machine) symbol(name string) uint64 { return m.program.Landmark(0, name) + m.biases[0] }

// field returns the address of a field of one of the runtime's structs, or with no field that of its end.
func (m *Machine) field(addr uint64, structure, field string) uint64 {
	if !strings.Contains(structure, ".") {
		structure = "runtime." + structure
	}
	offset, ok := m.program.layout(structure, field)
	if !ok {
		refuse(ErrUnsupported, "this Go version has no %s.%s", structure, field)
	}
	return addr + offset
}

// frameBase is where a call's Frame.Stack starts.
func (m *Machine) frameBase() uint64 { return m.own + userStack + stackBytes - MaxFrame }

func (m *Machine) enter(entry uint64, frame *Frame) {
	if m.g == 0 {
		m.makeGoroutine()
	}
	m.r, m.x, m.flags = [len(m.r)]uint64{}, [len(m.x)]xmm{}, flags{}
	m.r[sp], m.r[pc], m.r[dx], m.r[r14] = m.frameBase(), entry, frame.Closure, m.g
	m.r[tls] = m.own + systemStack // which that stack's guard keeps it from reaching
	m.setWord(m.r[tls], m.g)
	m.write(frame.Stack, m.r[sp])
	m.push(m.symbol(exitSymbol) + 1) // where the runtime's unwinder expects every goroutine to end
	for i, register := range integerRegisters {
		m.r[register] = frame.Integers[i]
	}
	for i, bits := range frame.Floats {
		m.x[i] = xmm{bits}
	}
}

func (m *Machine) leave(frame *Frame) {
	m.read(frame.Stack, m.frameBase())
	for i, register := range integerRegisters {
		frame.Integers[i] = m.r[register]
	}
	for i := range frame.Floats {
		frame.Floats[i] = m.x[i][0]
	}
}

// makeGoroutine makes up a running goroutine, with its M and P.
func (m *Machine) makeGoroutine() {
	const guardBytes, running, deferPool = 4096, 2, 32
	object := func(structure string) uint64 { return m.allocate(m.field(0, structure, "")) }
	g, g0, thread, processor := object("g"), object("g"), object("m"), object("p")
	for each, low := range map[uint64]uint64{g: m.own + userStack, g0: m.own + systemStack} {
		top, stack, sched := low+stackBytes-MaxFrame, m.field(each, "g", "stack"), m.field(each, "g", "sched")
		m.setWord(m.field(stack, "stack", "lo"), low)
		m.setWord(m.field(stack, "stack", "hi"), low+stackBytes)
		m.setWord(m.field(each, "g", "stackguard0"), low+guardBytes)
		m.setWord(m.field(each, "g", "stackguard1"), low+guardBytes)
		m.setWord(m.field(each, "g", "stktopsp"), top)
		m.setWord(m.field(sched, "gobuf", "sp"), top)
		m.setWord(m.field(sched, "gobuf", "g"), each)
		m.setWord(m.field(each, "g", "m"), thread)
		m.store(m.field(each, "g", "atomicstatus"), 4, running)
	}
	if m.process.Bubble != 0 {
		m.setWord(m.field(g, "g", "bubble"), m.process.Bubble)
	}
	m.setWord(m.field(thread, "m", "g0"), g0)
	m.setWord(m.field(thread, "m", "curg"), g)
	m.setWord(m.field(thread, "m", "p"), processor)
	m.setWord(m.field(processor, "p", "m"), thread)
	m.setWord(m.field(processor, "p", "deferpool"), m.field(processor, "p", "deferpoolbuf"))
	m.setWord(m.field(processor, "p", "deferpool")+2*wordSize, deferPool)
	m.g = g
}

// allocate returns zeros that are never freed, so nothing need know their type.
func (m *Machine) allocate(size uint64) uint64 {
	const align = 16
	addr, maxHeap := m.heap, m.span/2
	if size > m.own+heapStart+maxHeap-addr {
		refuse(ErrLimit, "it allocates over %d MiB", maxHeap>>20)
	}
	m.heap += (size + align - 1) &^ (align - 1)
	return addr
}

// expectNear asks for what a call is likely to read next, in case a page needs a trip to the process's
// host: its neighbours, and whatever else the registers point to. Globals lie close together,
// and a call that has read much is going through some library's tables, which were allocated together.
func (m *Machine) expectNear(addr uint64) {
	const nearObject, nearGlobal, fetchesPerDoubling, mostDoublings, sameRegion = 4 << 10, 32 << 10, 4, 6, 36
	m.fetches++
	near := uint64(nearObject) << min(m.fetches/fetchesPerDoubling, mostDoublings)
	if in, _ := m.moduleAt(addr); in != nil {
		near = max(near, nearGlobal)
	}
	ranges := []target.Range{{Addr: addr &^ (near - 1), Size: near}}
	for _, pointer := range m.r[:pc] {
		if pointer>>sameRegion == addr>>sameRegion && addr>>sameRegion != 0 && m.pages[pointer/pageSize] == nil {
			ranges = append(ranges, target.Range{Addr: pointer, Size: 1})
		}
	}
	m.source.Prefetch(ranges)
}

// locate adds to an error the nearest function on the stack that is not the runtime's, or close to it.
func (m *Machine) locate(err error) error {
	if errors.As(err, new(*Panic)) {
		return err
	}
	const maxFrames = 32
	name := ""
	_, _ = catch(func() { // the stack may be anything by now
		callers := []uint64{m.r[pc], m.word(m.r[sp])} // the second in case the function has no frame yet
		for frame := m.r[bp]; m.isOwn(frame) && len(callers) < maxFrames; frame = m.word(frame) {
			callers = append(callers, m.word(frame+wordSize))
		}
		for _, at := range callers {
			if name = m.process.Function(at); name != "" && !isPlumbing(name) {
				return
			}
		}
		name = ""
	})
	if name == "" {
		return err
	}
	return fmt.Errorf("%w, in %s", err, name)
}

func isPlumbing(function string) bool {
	first := function[:max(strings.IndexAny(function, "./"), 0)]
	return first == "" || first == "runtime" || first == "internal" || first == "sync" || first == "syscall"
}
