package copier

import (
	"slices"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap/cond"
)

// moduleBytes covers the runtime's moduledata, which a reader needs for interfaces.
const moduleBytes = 640

// finish copies what the stacks reach. If the process is still as it was, it then reads all that again.
func (c *copying) finish(m *image.Image, options Options, readAgain bool) {
	if m.Thread != nil {
		machine := cond.Machine{Memory: keeper{c}, Bias: c.bias, Plugins: c.mem.Identity().Plugins}
		copy(machine.Registers[:], m.Thread.General[:])
		machine.Registers[cond.G] = m.Thread.G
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
	c.walk()

	checked := readAgain && !options.Frozen
	c.again.reset(c.readLive, objectBlock)
	if c.kept = image.Merge(c.kept); checked {
		for _, r := range c.kept {
			c.again.need(r.Addr, r.Size)
		}
		for _, r := range c.kept {
			m.Memory.NoteChanges(r.Addr, c.data.view(r.Addr, r.Size), c.again.view(r.Addr, r.Size))
		}
		c.stacks = slices.DeleteFunc(c.stacks, func(s *stack) bool {
			return s.thread == nil && s.status != statusRunning && readGoroutine(&c.again, s.addr) != s.goroutine
		})
	}
	// The collector and the scheduler write to these, but not to the parts that a reader uses.
	for _, s := range c.stacks {
		c.keep(s.addr, gSize)
		m.Memory.Changed = slices.DeleteFunc(m.Memory.Changed, image.Range{Addr: s.addr, Size: gSize}.Contains)
		m.Stacks = append(m.Stacks, s.addr)
	}
	identity := c.mem.Identity()
	m.Build, m.Entry, m.Plugins, m.Running = string(identity.Build), identity.Entry, identity.Plugins, !options.Frozen
	c.assemble(m)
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
func (c *copying) assemble(m *image.Image) {
	// These never change, so a thread's own copy can do without them.
	c.keepGlobals(image.Range{Addr: c.module, Size: moduleBytes},
		image.Range{Addr: c.seeds.UsesAES, Size: 1}, image.Range{Addr: c.seeds.Schedule, Size: 128}, image.Range{Addr: c.seeds.Fallback, Size: 32})
	c.addEvidence(!m.Running)
	m.Memory.Ranges = slices.Clone(image.Merge(c.kept))
	var size uint64
	for _, r := range m.Memory.Ranges {
		size += r.Size
	}
	m.Memory.Bytes = make([]byte, 0, size)
	for _, r := range m.Memory.Ranges {
		m.Memory.Bytes = append(m.Memory.Bytes, c.data.view(r.Addr, r.Size)...)
	}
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
