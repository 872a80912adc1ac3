package copier

import (
	"slices"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
)

// A goroutine says where one is. While two of these are equal and it is not running, its stack stays as it is.
type goroutine struct {
	addr, id, status, thread uint64
	stack                    image.Range
	sp, pc                   uint64
}

// Goroutines returns where a frozen process has its table of goroutines and each runtime.g, unless they have more than some bytes.
func (p *Process) Goroutines(most uint64) []image.Range {
	g, err := p.layoutOfG()
	if err != nil {
		return nil
	}
	var header [2 * wordSize]byte
	if _, err := p.mem.ReadAt(header[:], int64(p.allGoroutines+p.bias)); err != nil {
		return nil
	}
	addr, count := wordOf(header[:], 0), wordOf(header[:], wordSize)
	if count > most/(wordSize+g.Size) {
		return nil
	}
	table := make([]byte, count*wordSize)
	if _, err := p.mem.ReadAt(table, int64(addr)); err != nil {
		return nil
	}
	all := []image.Range{{Addr: addr, Size: count * wordSize}}
	for i := range count {
		all = append(all, image.Range{Addr: wordOf(table, i*wordSize), Size: g.Size})
	}
	return all
}

func (c *copying) readGoroutine(m *memory, addr uint64) goroutine {
	return c.decodeGoroutine(m.view(addr, c.g.Size), addr)
}

func (c *copying) decodeGoroutine(data []byte, addr uint64) goroutine {
	if uint64(len(data)) < c.g.Size {
		return goroutine{}
	}
	g := goroutine{
		addr: addr, id: wordOf(data, c.g.ID), status: uint64(uint32(wordOf(data, c.g.Status))) &^ goruntime.StatusScanBit, thread: wordOf(data, c.g.M),
		stack: image.Range{Addr: wordOf(data, c.g.StackLo), Size: wordOf(data, c.g.StackHi) - wordOf(data, c.g.StackLo)},
		sp:    wordOf(data, c.g.SP), pc: wordOf(data, c.g.PC),
	}
	if g.status == goruntime.StatusSyscall {
		g.sp, g.pc = wordOf(data, c.g.SyscallSP), wordOf(data, c.g.SyscallPC)
	}
	return g
}

func (g goroutine) waits() bool {
	return slices.Contains([]uint64{goruntime.StatusRunnable, goruntime.StatusSyscall, goruntime.StatusWaiting, goruntime.StatusPreempted}, g.status) && g.stack.Contains(g.sp)
}

// A stack is the copy of one goroutine's.
type stack struct {
	goroutine
	thread *image.Thread // nil unless it is at a breakpoint, or was frozen on this stack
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

const maxFrames, minStackRoom = 1000, 256 << 10

// readStack copies a stack from sp up, and works out which of its words are live.
func (c *copying) readStack(g goroutine, thread *image.Thread) *stack {
	if thread != nil {
		g.sp, g.pc = thread.General[registerSP], thread.PC
	}
	s := &stack{goroutine: g, thread: thread}
	if !isMemory(g.stack.Addr, g.stack.Size) || !g.stack.Contains(g.sp) {
		return s
	}
	data := c.data.view(g.sp, min(g.stack.End()-g.sp, max(uint64(c.size), minStackRoom), c.stackRoom))
	c.stackRoom -= uint64(len(data))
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
		if frame == nil || frame.last || !c.limit.Work(uint64(min(frame.words+frame.args, len(s.words))+len(frame.live))/wordSize) {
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

// contexts returns the second words of what look like contexts: those in use and the rest, innermost first.
// With withParents, each is followed by those of its parents that only its type leads to.
func (c *copying) contexts(s *stack, withParents bool) (live, dead []uint64) {
	const maxSearched, maxContexts = 64, 256
	parents := parentSearch{copying: c, seen: map[uint64]bool{}}
	add := func(list *[]uint64, first, second uint64) {
		if !c.isContext(first, second) {
			return
		}
		if *list = append(*list, second); withParents {
			*list = parents.add(*list, first, second)
		}
	}
	for i := 1; i < len(goruntime.ArgumentRegisters); i++ {
		add(&live, s.thread.General[goruntime.ArgumentRegisters[i-1]], s.thread.General[goruntime.ArgumentRegisters[i]])
	}
	for i := 1; i < len(s.words) && s.words[i].depth < maxSearched; i++ {
		if w := s.words[i]; w.live {
			add(&live, s.words[i-1].value, w.value)
		} else {
			add(&dead, s.words[i-1].value, w.value)
		}
	}
	seen := map[uint64]bool{}
	isKnown := func(context uint64) bool {
		known := seen[context] || len(seen) == maxContexts
		if !known {
			seen[context] = true
		}
		return known
	}
	live = slices.DeleteFunc(live, isKnown)
	return live, slices.DeleteFunc(dead, isKnown)
}

func (c *copying) inStacks(addr uint64) bool {
	return slices.ContainsFunc(c.stacks, func(s *stack) bool { return s.stack.Contains(addr) })
}
