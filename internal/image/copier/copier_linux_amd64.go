package copier

import (
	"cmp"
	"errors"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A Process makes images of one run of one program. It is safe for concurrent use.
type Process struct {
	*program
	learnt  *learnt
	pid     int
	mem     *target.Local // stays with this run, even if the pid is reused
	bias    uint64
	remains pages              // nil but in the result of afterExit or In
	still   *target.Standstill // nil but in the result of In

	arenaTable  atomic.Uint64
	madeMethods sync.Map // see dynamicTypeOf
}

// Open prepares to copy a process.
func Open(pid int, local *target.Local) (*Process, error) {
	exe, err := local.OpenBinary()
	if err != nil {
		return nil, err
	}
	p, err := programs.OfFile(exe, readProgram)
	if err != nil {
		return nil, errors.Join(err, exe.Close())
	}
	process := &Process{program: p, learnt: p.share(), pid: pid, mem: local, bias: local.Identity().Entry - p.entry}
	if !process.learnt.executable.CompareAndSwap(nil, exe) {
		_ = exe.Close() // it was only read
	}
	_, _ = process.layoutOfG() // ahead of the first hit, which tries again
	return process, nil
}

// HasRoots reports whether SetRoots has been called for a process of this build.
func (p *Process) HasRoots() bool { return p.learnt.roots.Load() != nil }

// SetRoots makes later images of this build's processes follow the types of variables.
func (p *Process) SetRoots(roots image.Roots) { p.learnt.roots.Store(&roots) }

// Options say what to copy.
type Options struct {
	// Size limits the bytes that are copied besides the stacks. Zero means image.DefaultSize.
	Size int
	// Frozen says that no goroutine runs meanwhile.
	Frozen bool
	// Alone is for an expression in the innermost frame. It leaves out other goroutines, and puts outer frames last.
	Alone bool
	// Needs come first, at a breakpoint.
	Needs image.Needs
	// Also is copied as it is, and nothing in it is followed.
	Also []image.Range
	// StacksOnly copies nothing, and only finds the goroutine and its chain.
	StacksOnly bool
	// FirstString, if it is set, gets the start of the string that is the first argument of the function which a thread has just entered.
	FirstString *string
	// Traced, if it is set, gets the chain as soon as that is known, and again after each new start.
	Traced func(token.Chain)

	isDoubted bool // the process has found that the handler may be doing another request's job
}

// ErrMoved says that a goroutine did not stay where it was for as long as the copy took.
var ErrMoved = errors.New("the request went on before it was copied")

// A copying is the making of one image.
type copying struct {
	*Process
	scratch
	roots   image.Roots
	g       *goruntime.G
	records *token.Process // nil in a plain build

	isStill bool // the process is frozen, and data is read from it
	size    int
	room    [tiers]int

	// limit is for the walk. The checks and the evidence that follow it have budgets of their own, so that a walk which has run out still gives an image.
	limit, callLimit budget.Budget
	stackRoom        uint64

	inHeap    uint64
	lastArena struct{ index, record uint64 }
	stacks    []*stack

	frozen []target.Frozen // all the threads, once a busy goroutine has needed them
	busy   []image.Thread
}

// scratch is the part of a copying that the next one reuses.
type scratch struct {
	data, again  memory // the process as it is copied, and a moment later
	tables       memory // the runtime's records
	queue        queue
	spans        map[uint64]span // by page
	labels       map[uint64]want // what is known of the pointers on the stacks
	batch, found []want
	kept         []image.Range
	pages        []uint64
	spanRecords  []uint64
}

// spare keeps a few warm between captures, which a sync.Pool would not.
var spare = make(chan *copying, 4)

// LongestPark is the most that a copy makes a thread wait. Its service's timeouts are running.
const LongestPark = 32 * time.Millisecond

// parkFor is how long a thread at a breakpoint may wait for a copy of some size, beyond its first park limit.
// The first copy at a place also decodes its frames and types, which takes ten times as long as a later one.
func parkFor(size int, isFirst bool) time.Duration {
	const least, eachMiB = 20 * time.Millisecond, 60 * time.Millisecond
	if size <= image.DefaultSize && !isFirst {
		return trap.DefaultParkLimit
	}
	return min(trap.DefaultParkLimit+least+eachMiB*time.Duration(size)>>20, LongestPark-trap.DefaultParkLimit)
}

const (
	// allStackBytes is the most that an image has of stacks.
	allStackBytes = 16 << 20
	// callSteps is enough to search a million goroutines several times, and callBytes is what is kept of call records.
	callSteps, callBytes = 1 << 26, 256 << 10
)

// newBudget returns many times what a sound process needs for an image of some size.
func newBudget(size int) budget.Budget {
	return budget.New(1<<21+8*uint64(size), allStackBytes+8<<20+12*uint64(size))
}

// Parts of the usual size that may go to what is shared. All of any more may, and a part of that to what is foreign.
const sharedAtHit, sharedAtCaller, foreignPart = 4, 16, 8

func (p *Process) begin(from source, options Options, sharedPart int) (*copying, error) {
	g, err := p.layoutOfG()
	if err != nil {
		return nil, err
	}
	var c *copying
	select {
	case c = <-spare:
	default:
		c = &copying{scratch: scratch{spans: map[uint64]span{}, labels: map[uint64]want{}}}
	}
	size := min(cmp.Or(options.Size, image.DefaultSize), image.MaxSize)
	usual, more := min(size, image.DefaultSize)/sharedPart, max(0, size-image.DefaultSize)
	*c = copying{Process: p, scratch: c.scratch, g: g, size: size, room: [tiers]int{own: size, shared: usual + more, foreign: usual + more/foreignPart}}
	c.limit, c.callLimit, c.stackRoom = newBudget(size), budget.New(callSteps, 0), allStackBytes
	c.data.reset(from, objectBlock, &c.limit)
	c.tables.reset(p.readLive, tableBlock, &c.limit)
	c.queue.reset()
	clear(c.spans)
	c.kept, c.found = c.kept[:0], c.found[:0]
	clear(c.labels)
	if roots := p.learnt.roots.Load(); roots != nil {
		c.roots = *roots
	}
	c.findHeap()
	c.records, _ = p.mem.CallRecords(&overlay{&c.data, callBytes, c.callLimit.Reader(p.now())})
	return c, nil
}

func (c *copying) end() {
	isSmall := !c.limit.Spent() && cap(c.tables.bytes) <= 64*image.DefaultSize
	if *c = (copying{scratch: c.scratch}); cap(c.data.bytes) <= 16*image.DefaultSize && isSmall {
		select {
		case spare <- c:
		default:
		}
	}
}

// Hit copies a thread that is at a breakpoint, and the goroutines that wait for it. If the
// thread goes on first, the image is made from the copy that it left of itself.
func (p *Process) Hit(hit trap.Hit, options Options) (*image.Image, error) {
	local := p.mem
	thread, err := local.ThreadAtHit(hit)
	if err != nil {
		return nil, err
	}
	options.isDoubted = hit.Marks&trap.Doubted != 0
	place := thread.Registers.PC - p.bias
	_, isKnown := p.learnt.places.Load(place)
	if local.Traps.ExtendBy(hit, parkFor(options.Size, !isKnown)) {
		isParked := func() bool { return local.Traps.IsParked(hit) }
		m, err := p.copyThread(thread.Copied(), nil, options, isParked)
		if !isKnown && !options.StacksOnly {
			p.learnt.places.Store(place, true)
		}
		if isChecked := err == nil && !options.StacksOnly; isChecked || isParked() {
			return m, err
		}
	}
	own := func(page *[pageSize]byte, addr uint64) bool { return local.Traps.ReadCopy(hit, page, addr) }
	lasts := func() bool { return own(new([pageSize]byte), thread.Registers.G()&^(pageSize-1)) }
	m, err := p.copyThread(thread.Copied(), own, options, lasts)
	if local.Exited() { // asked afterwards, since it may have ended half way
		// The walk has no allocator's records to go by, nor any types if the program was relocated, so the image gets every page.
		for _, addr := range local.Traps.CopiedPages(hit) {
			options.Also = append(slices.Clip(options.Also), image.Range{Addr: addr, Size: pageSize})
		}
		m, err = p.afterExit(own).copyThread(thread.Copied(), own, options, lasts)
	}
	if err != nil {
		return nil, err
	}
	switch {
	case m.Unproven != nil && m.Unproven.Disputed: // otherwise the other request may have ended since
	case hit.Marks&trap.InOthersJob == trap.InOthersJob:
		m.Chain.Unproven, m.Chain.Disputed, m.Unproven, m.Proofs = true, true, nil, nil
	case hit.Marks&(trap.Doubted|trap.Own) == trap.Doubted:
		return nil, errors.New("it was copied too late to tell whether its handler was doing another request's job")
	}
	m.CutShort = options.Size > image.DefaultSize
	return m, nil
}

// copyThread reads the thread's own copy of some pages, or else the process, which counts for as long as the thread stays.
func (p *Process) copyThread(thread image.Thread, pages pages, options Options, stays func() bool) (*image.Image, error) {
	from := p.readLive
	if pages != nil {
		from = pages.read
	}
	part := sharedAtHit
	if options.Alone {
		part = sharedAtCaller
	}
	c, err := p.begin(from, options, part)
	if err != nil {
		return nil, err
	}
	defer c.end()
	g := c.readGoroutine(&c.data, thread.G)
	if g.addr == 0 {
		return nil, ErrMoved
	}
	m := &image.Image{Thread: &thread}
	first := c.readStack(g, &thread)
	if c.stacks = append(c.stacks, first); g.id == 0 {
		g = c.addServed(g)
	}
	if options.FirstString != nil {
		const longest = 1024
		addr, size := thread.General[goruntime.ArgumentRegisters[0]], thread.General[goruntime.ArgumentRegisters[1]]
		*options.FirstString = strings.TrimSpace(strings.ToValidUTF8(string(c.data.view(addr, min(size, longest))), "\ufffd"))
	}
	trace := func() error {
		if err := c.trace(m, g, first, options.isDoubted); err != nil || pages == nil {
			return err
		}
		return c.checkRequestsAreCopied(m)
	}
	if options.Alone {
		if c.records != nil && c.records.HasTraces() && trace() != nil {
			*m = image.Image{Thread: &thread} // its message can be read all the same
		}
		if !m.GuessesTrace() {
			first.keepInnermost()
		}
	} else {
		if err := trace(); err != nil {
			return nil, err
		}
		if options.Traced != nil {
			options.Traced(m.Chain)
		}
		if pages == nil && !options.StacksOnly {
			c.addChain(m.Chain, g.addr, options.Frozen)
		}
	}
	check := func([]*stack) error {
		if !stays() {
			return ErrMoved
		}
		return nil
	}
	if m.Goroutine = int64(g.id); options.StacksOnly {
		return m, check(nil)
	}
	return c.finish(m, options, pages == nil, check)
}

// addServed adds the goroutine for which a thread runs on its system stack, and returns it.
func (c *copying) addServed(system goroutine) goroutine {
	for _, g := range c.goroutinesOf(system.thread) {
		if g.id != 0 {
			c.stacks = append(c.stacks, c.readStack(g, nil))
			return g
		}
	}
	return system
}

// trace finds which request a goroutine at a breakpoint works for.
func (c *copying) trace(m *image.Image, g goroutine, s *stack, isDoubted bool) (err error) {
	const mainGoroutine = 1
	if c.records == nil {
		if m.Chain.Origin = token.Untraced; g.id == mainGoroutine {
			m.Chain.Origin = token.Root
		}
		return nil
	}
	if m.Chain, err = c.records.Trace(g.addr); err != nil {
		return err
	}
	// What the goroutine's record says, and each context on its stack. Any of those may be left over from earlier work.
	recorded := m.Chain
	live, dead := c.contexts(s, recorded.Inbound == 0 || recorded.Unproven)
	if isDoubted {
		dead = append(dead, c.jobContexts(s)...)
	}
	for i, context := range slices.Concat(live, dead) {
		if request := c.records.RequestIn(context); request == 0 || request == recorded.Inbound && !recorded.Unproven {
			continue
		}
		chain, err := c.records.Trace(g.addr, context)
		switch {
		case err != nil || reflect.DeepEqual(chain, recorded):
		case chain.Disputed:
			m.Unproven, m.Proofs = &chain, append(m.Proofs, context)
		case recorded.Request.ID != 0 && chain.Inbound != recorded.Inbound && (chain.Returned || i >= len(live)):
			// Too weak a guess to copy its callers in place of those of the request that started the goroutine.
		case m.Unproven == nil || m.Chain.Returned && !chain.Returned: // what an earlier goroutine left is mostly of a request that is over
			m.Chain, m.Unproven, m.Proofs = chain, &recorded, []uint64{context}
		case reflect.DeepEqual(chain, m.Chain):
			m.Proofs = append(m.Proofs, context)
		}
	}
	// A reader knows types, so it may find the request where this finds no context. It is asked if a label depends on that.
	if m.Unproven == nil && recorded.LacksContext() && (recorded.Logged != token.Part{} || !recorded.Trace.IsZero()) {
		m.Chain.Unproven, m.Unproven = false, &recorded
	}
	return nil
}

// checkRequestsAreCopied fails if a thread's own copy lacks the record of its request. By now the process may have a later one's there.
func (c *copying) checkRequestsAreCopied(m *image.Image) error {
	for _, chain := range []*token.Chain{&m.Chain, m.Unproven} {
		if chain != nil && chain.Inbound != 0 && len(c.data.view(chain.Inbound, wordSize)) == 0 {
			return errors.New("it was copied too late to tell which request it was of")
		}
	}
	return nil
}

// addChain adds the stacks of a chain's goroutines, but for one and any that may move meanwhile.
func (c *copying) addChain(chain token.Chain, except uint64, frozen bool) {
	const maxGoroutines = 64
	all := slices.Concat(chain.Goroutines, chain.Between)
	for _, named := range all[:min(len(all), maxGoroutines)] {
		switch g := c.readGoroutine(&c.data, named.Addr); {
		case named.Addr == except || g.id != named.ID:
		case g.waits():
			c.stacks = append(c.stacks, c.readStack(g, nil))
		case frozen:
			c.addBusy(g)
		}
	}
}

// Link copies the goroutine that waits on a call, and those that wait for it.
// It fails as token.Process.Resolve does, or with ErrMoved.
func (p *Process) Link(link token.Link, options Options) (m *image.Image, err error) {
	// A goroutine may be busy for a moment before it settles into the wait for a reply.
	const attempts, firstRetry, lastRetry = 8, 50 * time.Microsecond, time.Millisecond
	for i, wait := 1, firstRetry; ; i, wait = i+1, min(2*wait, lastRetry) {
		if m, err = p.tryLink(link, options, i == attempts); !errors.Is(err, ErrMoved) || i == attempts {
			return m, err
		}
		time.Sleep(wait)
	}
}

func (p *Process) tryLink(link token.Link, options Options, lastTry bool) (*image.Image, error) {
	c, err := p.begin(p.readLive, options, sharedAtCaller)
	if err != nil {
		return nil, err
	}
	defer c.end()
	if c.records == nil {
		_, err := p.mem.CallRecords(p.now())
		return nil, cmp.Or(err, ErrMoved)
	}
	chain, err := c.records.Resolve(link)
	if err != nil {
		return nil, err
	}
	isWhole := func(stacks []*stack) bool {
		needed := chain.Goroutines
		if chain.Sent != nil && lastTry {
			needed = nil
		} else if lastTry {
			needed = needed[:1]
		}
		return !slices.ContainsFunc(needed, func(g token.Goroutine) bool {
			return !slices.ContainsFunc(stacks, func(s *stack) bool { return s.addr == g.Addr })
		})
	}
	if c.addChain(chain, 0, options.Frozen); !isWhole(c.stacks) {
		return nil, ErrMoved
	}
	if options.Traced != nil {
		options.Traced(chain)
	}
	m := &image.Image{Chain: chain}
	if len(chain.Goroutines) > 0 { // a message's sender may have left none
		m.Goroutine = int64(chain.Goroutines[0].ID)
	}
	// The frames belong to this call only if it is in flight after they have been read.
	return c.finish(m, options, true, func(stacks []*stack) error {
		if !isWhole(stacks) {
			return ErrMoved
		}
		records, err := p.mem.CallRecords(&overlay{&c.again, callBytes, c.callLimit.Reader(p.now())})
		if err != nil {
			return err
		}
		after, err := records.Resolve(link)
		if err == nil && (!slices.Equal(after.Goroutines, chain.Goroutines) || after.Request != chain.Request) {
			err = ErrMoved
		}
		return err
	})
}
