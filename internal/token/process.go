package token

import (
	"errors"
	"io"
	"slices"

	"lull.example/lull/internal/token/abi"
)

var (
	// ErrReturned says that no goroutine waits on the call any more.
	ErrReturned = errors.New("the call has returned")
	// ErrShared says that the call is a stream that unrelated requests send on,
	// so the sender of any one message is unknown.
	ErrShared = errors.New("the stream is shared by several requests")
)

// Process reads the call records of one process. It keeps no state between
// calls, and is safe for concurrent use if its memory is.
//
// Answers are exact for a stopped process. For one that runs, ask again after
// unwinding, and trust the frames only if the answer is the same.
type Process struct {
	mem      io.ReaderAt
	coreAddr uint64
	core     core
}

// Open reads a process whose core is at the given run-time address. The process
// must have begun to run, or at least have been relocated.
func Open(mem io.ReaderAt, coreAddr uint64) (*Process, error) {
	c, err := readCore(mem, coreAddr)
	if err != nil {
		return nil, err
	}
	return &Process{mem: mem, coreAddr: coreAddr, core: c}, nil
}

// Incarnation returns the incarnation that the process was given.
func (p *Process) Incarnation() Incarnation { return p.core.incarnation }

// Goroutine names a goroutine by the address of its g, and its id.
type Goroutine struct {
	Addr uint64 `json:"addr"`
	ID   uint64 `json:"id"`
}

// Origin says what lies above a process's part of a stack.
type Origin int

const (
	// Untraced means that there is, or may be, a caller that lull cannot name:
	// a peer without hooks, or work that was handed over with no context.
	Untraced Origin = iota
	// Root means that the work began here.
	Root
	// Remote means that the token names the caller.
	Remote
)

// Chain is one process's part of a stack.
type Chain struct {
	// Goroutines starts with the goroutine asked about, and goes on through
	// those that wait for it in a fan-out or a pool, up to the handler.
	Goroutines []Goroutine
	// Orphaned says that a goroutine which led from the handler, the last of
	// Goroutines, to the one before it has ended or moved on.
	Orphaned bool
	// Between is set if only a context leads to the handler. It lists the request's
	// goroutines that are not in a call, any of which may have handed the work over.
	Between []Goroutine
	// Returned says that the handler has returned, or gone on to other messages,
	// so its frames are missing between the last goroutine and the origin.
	Returned bool
	// Inherited says that only go statements tie the first goroutine to its request.
	// That is wrong if one of them has since taken others' work from shared memory.
	Inherited bool
	Origin    Origin
	// Token is what the request came with. Only its Tag is set unless Origin is Remote.
	Token Token
	// Request is zero unless a handler is still serving the request.
	Request Request
}

// Request names an inbound call whose handler is running.
type Request struct {
	ID      uint64
	Handler Goroutine
}

// Trace returns the chain of the goroutine whose g is at addr.
//
// Contexts are the data words of context.Context values in its frames,
// innermost first, and may be left out. The first that comes from a request
// decides which one a pool's worker is serving.
func (p *Process) Trace(addr uint64, contexts ...uint64) (Chain, error) {
	r, err := p.readRecord(addr)
	if err != nil {
		return Chain{}, err
	}
	return p.chain(r, contexts)
}

// Resolve returns the chain of the goroutine that waits on link. The link may
// come from the network. It fails with ErrReturned or ErrShared.
func (p *Process) Resolve(link Link) (Chain, error) {
	r, err := p.waiter(link)
	if err != nil {
		return Chain{}, err
	}
	if r.stream != 0 {
		shared, err := p.streamIsShared(r.stream)
		if err != nil {
			return Chain{}, err
		}
		if shared {
			return Chain{}, ErrShared
		}
	}
	return p.chain(r, nil)
}

func (p *Process) waiter(link Link) (record, error) {
	call := link.wire().Call
	if link.Incarnation != p.core.incarnation || call == 0 {
		return record{}, ErrReturned
	}
	table, count, err := p.table()
	if err != nil {
		return record{}, err
	}
	if uint64(link.Record) >= count {
		return record{}, ErrReturned
	}
	addr, err := readWord(p.mem, table+uint64(link.Record)*wordSize)
	if err != nil {
		return record{}, err
	}
	if r, err := p.readRecord(addr); err != nil || r.alive && r.call == call {
		return r, err
	}
	// A stream or a response body can be read by any goroutine.
	all, err := p.records()
	if err != nil {
		return record{}, err
	}
	for _, r := range all {
		if r.call == call {
			return r, nil
		}
	}
	return record{}, ErrReturned
}

// requestOf returns the address of the inbound call that r works for, or zero.
func (p *Process) requestOf(r record, contexts []uint64) (request uint64, inherited bool) {
	if r.handler {
		return r.serving, false
	}
	if r.call != 0 {
		return r.callServing, r.callServing != 0 && !r.sure
	}
	for _, ctx := range contexts {
		if in := p.requestInContext(ctx); in != 0 {
			return in, false
		}
	}
	return r.serving, r.serving != 0
}

// requestInContext walks up a context. The standard contexts, and most others,
// begin with their parent. Any other ends the walk at memory with no seal.
func (p *Process) requestInContext(ctx uint64) uint64 {
	const (
		maxDepth   = 256
		parentSize = 2 * wordSize
	)
	for range maxDepth {
		node, err := readBlock(p.mem, ctx, parentSize+wordSize)
		if err != nil {
			return 0
		}
		if in := ctx + parentSize; node.u64(parentSize) == in^abi.LullSeal {
			return in
		}
		ctx = node.u64(wordSize)
	}
	return 0
}

func (p *Process) chain(r record, contexts []uint64) (Chain, error) {
	request, inherited := p.requestOf(r, contexts)
	line, err := p.ancestors(r, request)
	if err != nil {
		return Chain{}, err
	}
	c := Chain{Inherited: inherited}
	for _, r := range line {
		c.Goroutines = append(c.Goroutines, r.Goroutine)
	}
	if request == 0 {
		now, err := readCore(p.mem, p.coreAddr)
		if err == nil && !now.serves {
			c.Origin = Root
		}
		return c, err
	}
	in, err := p.readInbound(request)
	if err != nil || !in.sealed {
		return c, err
	}
	if c.Token = in.token; !in.token.Caller.IsZero() {
		c.Origin = Remote
	}
	handler, err := p.readRecord(in.handler)
	if err != nil {
		return Chain{}, err
	}
	if c.Returned = !handler.handler || handler.serving != request; c.Returned {
		return c, nil
	}
	c.Request = Request{ID: in.id, Handler: handler.Goroutine}
	top := line[len(line)-1]
	if top.Goroutine == handler.Goroutine {
		return c, nil
	}
	if c.Returned = handler.messages > 1 || top.serving == request && top.parentID == handler.ID; c.Returned {
		return c, nil
	}
	c.Goroutines = append(c.Goroutines, handler.Goroutine)
	if top.serving == request {
		var parent record
		parent, err = p.readRecord(top.parentAddr)
		c.Orphaned = !parent.isStillParentOf(top)
	}
	if err == nil && !c.Orphaned && handler.spawned {
		c.Between, err = p.idleChildren(in.id, c.Goroutines)
	}
	return c, err
}

func (r record) isStillParentOf(child record) bool {
	return r.alive && r.ID == child.parentID && r.messages == child.parentMessages
}

// idleChildren lists the goroutines that a request started and that are not in a call.
func (p *Process) idleChildren(request uint64, except []Goroutine) (idle []Goroutine, _ error) {
	all, err := p.records()
	for _, r := range all {
		if r.born == request && r.call == 0 && !slices.Contains(except, r.Goroutine) {
			idle = append(idle, r.Goroutine)
		}
	}
	return idle, err
}

// ancestors lists r and the goroutines that started it for the same request.
func (p *Process) ancestors(r record, request uint64) ([]record, error) {
	const maxAncestors = 64
	list := []record{r}
	for !r.handler && r.parentAddr != 0 && r.serving == request && len(list) < maxAncestors {
		parent, err := p.readRecord(r.parentAddr)
		if err != nil {
			return nil, err
		}
		if !parent.isStillParentOf(r) || parent.serving != request {
			break
		}
		// With no request in common, a parent may have moved on to other work,
		// unless it is in its first WaitGroup.Wait since it started r.
		if request == 0 && parent.joins != r.parentJoins+1 {
			break
		}
		list = append(list, parent)
		r = parent
	}
	return list, nil
}

func (p *Process) link(call uint64) Link {
	if call == 0 {
		return Link{}
	}
	return linkOf(abi.LullLink{Incarnation: uint64(p.core.incarnation), Call: call})
}
