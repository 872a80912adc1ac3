package copier

import (
	"slices"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap/cond"
)

// moduleBytes covers the runtime's moduledata, which a reader needs for interfaces.
const moduleBytes = 640

// A stage is what has been copied up to a moment at which the request was still where it had been.
type stage struct {
	kept    []image.Range
	changed []uint64
	stacks  []*stack
}

// finish copies what the stacks reach. If the process is still as it was, it then reads all that again.
//
// No clock ends a large copy. It goes in stages, each at least twice the last, for as long as stays finds that the
// request has not gone on, and the image is that of the last such stage.
func (c *copying) finish(m *image.Image, options Options, readAgain bool, stays func([]*stack) error) (*image.Image, error) {
	if m.Thread != nil {
		machine := cond.Machine{Memory: keeper{c}, Bias: c.bias, Plugins: c.mem.Identity().Plugins}
		copy(machine.Registers[:], m.Thread.General[:])
		machine.Registers[cond.G] = m.Thread.G
		for _, r := range options.Also {
			_, _ = keeper{c}.ReadAt(make([]byte, r.Size), int64(r.Addr)) // it may have been unmapped
		}
		for _, global := range options.Needs.Find(machine) {
			c.addGlobal(global)
		}
	}
	for _, s := range c.stacks {
		c.addTypedRoots(s)
	}
	for _, s := range c.stacks {
		c.addOtherRoots(s)
	}

	compares, goal := readAgain && !options.Frozen, c.size
	if compares {
		goal = image.DefaultSize
	}
	var sure *stage
	for isDone := false; !isDone; goal = max(2*goal, min(4*goal, 1<<20)) {
		isDone = c.walk(goal)
		next := c.endStage(compares)
		if err := stays(next.stacks); err != nil && sure == nil {
			return nil, err
		} else if err != nil {
			m.CutShort = true
			break
		}
		sure = next
	}
	c.kept, m.Memory.Changed, c.stacks = append(c.kept[:0], sure.kept...), sure.changed, sure.stacks

	closing := newBudget(0)
	c.data.limit, c.tables.limit = &closing, &closing
	// The collector and the scheduler write to these, but not to the parts that a reader uses.
	for _, s := range c.stacks {
		c.keep(s.addr, c.g.Size)
		m.Memory.Changed = slices.DeleteFunc(m.Memory.Changed, image.Range{Addr: s.addr, Size: c.g.Size}.Contains)
		m.Stacks = append(m.Stacks, s.addr)
	}
	if err := c.addBusyThreads(m); err != nil {
		return nil, err
	}
	c.identity().Describe(m)
	m.Manner = c.manner(options)
	c.isStill = options.Frozen && readAgain
	return m, c.assemble(m)
}

// endStage may read all that has been kept again, to find what has changed meanwhile.
func (c *copying) endStage(compares bool) *stage {
	limit := newBudget(c.size)
	c.again.reset(c.readLive, objectBlock, &limit)
	c.kept = image.Merge(c.kept)
	next := &stage{kept: slices.Clone(c.kept), stacks: c.stacks}
	if !compares {
		return next
	}
	for _, r := range c.kept {
		c.again.need(r.Addr, r.Size)
	}
	c.again.fetch()
	var changes image.Memory
	for _, r := range c.kept {
		changes.NoteChanges(r.Addr, c.data.held(r.Addr, r.Size), c.again.held(r.Addr, r.Size))
	}
	next.changed, next.stacks = changes.Changed, slices.DeleteFunc(slices.Clone(c.stacks), func(s *stack) bool {
		return s.thread == nil && s.status != goruntime.StatusRunning && c.readGoroutine(&c.again, s.addr) != s.goroutine
	})
	return next
}

func (c *copying) addGlobal(global image.Global) {
	s := guessed
	if global.Type != 0 {
		s = c.shapeAt(global.Type)
	}
	if s.size == 0 {
		s = guessed
	}
	if addr := global.Addr + c.bias; !c.isConstant(addr) && global.Size > 0 {
		c.push(want{addr: addr, size: global.Size + (s.size-global.Size%s.size)%s.size, shape: s})
	}
}

// assemble fills an image's memory with the ranges that were kept.
func (c *copying) assemble(m *image.Image) error {
	// These never change, so a thread's own copy can do without them.
	c.keepGlobals(c.fixedGlobals()...)
	c.keepGlobals(c.roots.Globals...)
	if !c.addEvidence(m.Manner != image.WhileParked) {
		return ErrMoved
	}
	m.Memory.Ranges = slices.Clone(image.Merge(c.kept))
	var size uint64
	for _, r := range m.Memory.Ranges {
		size += r.Size
	}
	m.Memory.Bytes = make([]byte, 0, size)
	for _, r := range m.Memory.Ranges {
		m.Memory.Bytes = append(m.Memory.Bytes, c.data.held(r.Addr, r.Size)...)
	}
	return nil
}

// A keeper puts in the image all that is read through it.
type keeper struct{ *copying }

func (k keeper) ReadAt(buf []byte, addr int64) (int, error) {
	if k.isConstant(uint64(addr)) {
		return k.tables.ReadAt(buf, addr)
	}
	if k.hasReadEnough() {
		return 0, image.ErrNotCaptured
	}
	k.keep(uint64(addr), uint64(len(buf)))
	return k.data.ReadAt(buf, addr)
}
