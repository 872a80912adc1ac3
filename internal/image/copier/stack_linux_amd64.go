package copier

import (
	"slices"

	"lull.example/lull/internal/image"
)

// Offsets in the runtime's g.
const (
	gStackStart, gStackEnd, gThread, gSP, gPC = 0, 8, 48, 56, 64
	gSyscallSP, gSyscallPC, gStatus, gID      = 104, 112, 144, 152

	gSize = 640 // at least
)

// Values of a g's status.
const (
	statusRunnable, statusRunning, statusSyscall, statusWaiting, statusPreempted = 1, 2, 3, 4, 9

	statusScanBit = 0x1000
)

// A goroutine says where one is. While two of these are equal and it is not running, its stack stays as it is.
type goroutine struct {
	addr, id, status, thread uint64
	stack                    image.Range
	sp, pc                   uint64
}

func readGoroutine(m *memory, addr uint64) goroutine {
	data := m.view(addr, gID+wordSize)
	if len(data) < gID+wordSize {
		return goroutine{}
	}
	g := goroutine{
		addr: addr, id: wordOf(data, gID), status: uint64(uint32(wordOf(data, gStatus))) &^ statusScanBit, thread: wordOf(data, gThread),
		stack: image.Range{Addr: wordOf(data, gStackStart), Size: wordOf(data, gStackEnd) - wordOf(data, gStackStart)},
		sp:    wordOf(data, gSP), pc: wordOf(data, gPC),
	}
	if g.status == statusSyscall {
		g.sp, g.pc = wordOf(data, gSyscallSP), wordOf(data, gSyscallPC)
	}
	return g
}

func (g goroutine) waits() bool {
	return slices.Contains([]uint64{statusRunnable, statusSyscall, statusWaiting, statusPreempted}, g.status) && g.stack.Contains(g.sp)
}

// A stack is the copy of one goroutine's.
type stack struct {
	goroutine
	thread *image.Thread // nil unless it is at a breakpoint
	used   image.Range
	words  []stackWord
	roots  []image.Root // with their slots as indexes of words
}

type stackWord struct {
	value  uint64
	depth  uint16 // of its frame
	live   bool   // its function will use it again
	own    bool   // it is in a frame of the program's own code, or in the frame at a breakpoint
	typed  bool   // its function has Roots, and is in a call
	wanted bool   // what it points to is in the queue
}

const maxFrames = 1000

// readStack copies a stack from sp up, and works out which of its words are live.
func (c *copying) readStack(g goroutine, thread *image.Thread) *stack {
	const minStackRoom = 256 << 10
	if thread != nil {
		g.sp, g.pc = thread.General[registerSP], thread.PC
	}
	s := &stack{goroutine: g, thread: thread}
	if !g.stack.Contains(g.sp) {
		return s
	}
	data := c.data.view(g.sp, min(g.stack.End()-g.sp, max(uint64(c.size), minStackRoom)))
	s.used, s.words = image.Range{Addr: g.sp, Size: uint64(len(data))}, make([]stackWord, len(data)/wordSize)
	for i := range s.words {
		s.words[i].value = wordOf(data, uint64(i)*wordSize)
	}
	c.unwind(s)
	return s
}

// unwind marks the words of each frame. Its arguments lie in its caller's.
func (c *copying) unwind(s *stack) {
	pc, bottom, marked, atCall := s.pc, 0, 0, s.thread == nil
	for depth := 0; depth < maxFrames && bottom < len(s.words); depth++ {
		frame := c.frameAt(pc, atCall)
		if frame == nil || frame.last {
			return
		}
		args := bottom + frame.words + 1
		roots, typed := c.roots.Frames[frame.entry]
		for _, root := range roots {
			root.Slot, root.Next = root.Slot+int32(args), root.Next+int32(args)
			if int(min(root.Slot, root.Next)) >= bottom && int(max(root.Slot, root.Next)) < len(s.words) {
				s.roots = append(s.roots, root)
			}
		}
		isOwn := frame.own || typed || depth == 0 && s.thread != nil
		for i := bottom; i < min(args+frame.args, len(s.words)); i++ {
			if w := &s.words[i]; i >= marked || isOwn && !w.own {
				w.typed, w.own, w.depth = typed && atCall, isOwn, uint16(depth)
			}
		}
		for _, live := range frame.live {
			if i := args + live; i >= bottom && i < len(s.words) {
				s.words[i].live = true
			}
		}
		if args > len(s.words) {
			return
		}
		pc, bottom, marked, atCall = s.words[args-1].value, args, args+frame.args, !frame.injected
	}
}

// keepInnermost treats all frames but one as a library's. A loop's body may still need those around it.
func (s *stack) keepInnermost() {
	for i := range s.words {
		s.words[i].own = s.words[i].own && s.words[i].depth == 0
	}
}

// contexts returns the second words of what look like contexts: those in use first, and innermost first.
func (c *copying) contexts(s *stack) []uint64 {
	const maxSearched = 64
	var live, dead []uint64
	isContext := func(first, second uint64) bool {
		return c.looksLikeInterface(first, second) && c.dynamicTypeOf(first).isContext
	}
	for i := 1; i < len(argumentRegisters); i++ {
		if word := s.thread.General[argumentRegisters[i]]; isContext(s.thread.General[argumentRegisters[i-1]], word) {
			live = append(live, word)
		}
	}
	for i := 1; i < len(s.words) && s.words[i].depth < maxSearched; i++ {
		switch w := s.words[i]; {
		case !isContext(s.words[i-1].value, w.value):
		case w.live:
			live = append(live, w.value)
		default:
			dead = append(dead, w.value)
		}
	}
	return append(live, dead...)
}

func (c *copying) inStacks(addr uint64) bool {
	return slices.ContainsFunc(c.stacks, func(s *stack) bool { return s.stack.Contains(addr) })
}
