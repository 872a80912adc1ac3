package token

// One rule says whom a goroutine works for. A context, or running the handler, proves its
// request, unless the two name different ones. With neither, all that is known is who started it.

import (
	"io"
	"slices"

	"lull.example/lull/internal/token/abi"
)

// Chain is one process's part of a stack.
type Chain struct {
	// Goroutines starts with the goroutine asked about, and goes on through
	// those that started it, up to the handler.
	Goroutines []Goroutine
	// Sent is set if a message's sender has moved on. It comes before Goroutines, which then has at most the handler.
	Sent *Sent `json:",omitzero"`
	// Workers counts the first Goroutines that each have a job from the next one, on a channel. Such a chain is Unproven,
	// since a job may lead to others' work. FromHandler says that the last sender is proven to work for the request.
	Workers     int  `json:",omitzero"`
	FromHandler bool `json:",omitzero"`
	// Opener says that the first goroutine only started the call, and may be on other work now.
	Opener bool
	// Elsewhere says that the first goroutine is the request's handler, and has the call open but is not inside it.
	Elsewhere bool `json:",omitzero"`
	// Orphaned says that a goroutine which led from the handler, the last of
	// Goroutines, to the one before it or to the call has ended or moved on.
	Orphaned bool
	// Between is set if only a context leads to the handler. It lists the request's
	// goroutines that are not in a call, any of which may have handed the work over.
	Between []Goroutine
	// Returned says that the handler has returned, or gone on to other messages,
	// so its frames are missing between the last goroutine and the origin.
	Returned bool
	// Unproven says that the request only started the work, which may be another's.
	Unproven bool
	// Disputed says that it is Unproven though the request's handler does it, since that has another request's context.
	Disputed bool `json:",omitzero"`
	// Hijacked says that it is Unproven since the request has become a connection, such as a WebSocket.
	Hijacked bool `json:",omitzero"`
	// Outlived says that it is Unproven whatever its context, since the request has ended and the goroutine is on a consumer's turn.
	Outlived bool `json:",omitzero"`
	Origin   Origin
	// MayBeFetched says of a Root that its process has had replies or has called C, so it may have fetched the work.
	MayBeFetched bool `json:",omitzero"`
	// Trace is the request's, if it came with one.
	Trace TraceID `json:",omitzero"`
	// Picks are the request's. Logged is set if it has any, or a tag, and then leads to its LoggedCalls.
	Picks  Picks `json:",omitzero"`
	Logged Part  `json:",omitzero"`
	// Token is what the request came with. Only its Tag is set unless Origin is Remote.
	Token Token
	Relay Relay `json:",omitzero"`
	// Span stands for the traceparent of the call that was resolved, and is zero if that has none.
	Span uint32 `json:",omitzero"`
	// Request is zero unless a handler is still serving the request.
	Request Request
	// Inbound is the request's address, or zero if there is none or its stream has gone on to other messages.
	Inbound uint64
}

// LacksContext reports whether a context of its request would prove the chain.
func (c Chain) LacksContext() bool {
	return c.Unproven && c.Inbound != 0 && !c.Disputed && !c.Hijacked && !c.Outlived
}

// Request names an inbound call whose handler is running.
type Request struct {
	ID      uint64
	Handler Goroutine
}

// IsMessage reports whether the request is a message, which a goroutine handles only for a while.
func (r Request) IsMessage() bool { return r.ID&abi.LullTaken != 0 }

// A claim is the address of the request that some work is for, or zero.
type claim struct {
	request  uint64
	proven   bool
	disputed bool
}

// Trace returns the chain of the goroutine whose g is at addr.
//
// Contexts are the data words of context.Context values in its frames,
// innermost first, and may be left out. The first that comes from a request
// proves that the goroutine works for it.
func (p *Process) Trace(addr uint64, contexts ...uint64) (Chain, error) {
	p = p.walk()
	r, err := p.readRecord(addr)
	if err != nil {
		return Chain{}, err
	}
	c, err := p.chainFrom(r, p.claimOf(r, contexts))
	c.Outlived = r.inTurn && c.Unproven && c.Returned
	return c, err
}

// Resolve returns the chain of the goroutine that waits on link, or else of the one that
// left it open. The link may come from the network. It fails with ErrReturned or ErrShared.
func (p *Process) Resolve(link Link) (Chain, error) {
	p = p.walk()
	if link.IsMessage() {
		return p.resolveMessage(link)
	}
	opener, err := p.recordOf(link)
	if err != nil {
		return Chain{}, err
	}
	id := link.wire().Call
	if opener.waitsOn(id) && !opener.call.sends {
		c, err := p.chainFrom(opener, p.claimOf(opener, nil))
		c.Span = opener.call.span
		return c, err
	}
	calls, err := p.openCalls(opener)
	if err != nil {
		return Chain{}, err
	}
	switch i := slices.IndexFunc(calls, func(o open) bool { return o.id == id }); {
	case i < 0:
		return Chain{}, ErrReturned
	case calls[i].shared:
		return Chain{}, ErrShared
	default:
		c, err := p.chainOfOpen(calls[i], opener)
		c.Span = calls[i].span
		return c, err
	}
}

func (p *Process) recordOf(link Link) (record, error) {
	if link.Incarnation != p.core.incarnation || link.wire().Call == 0 {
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
	return p.readRecord(addr)
}

func (r record) waitsOn(call uint64) bool { return r.alive && r.call.id == call }

func (o open) claim() claim { return claim{request: o.serving, proven: o.proven && !o.relayed} }

// hasOpened reports whether r opened the call, and is not known to have moved on.
func (r record) hasOpened(o open) bool {
	return r.alive && r.ID == o.goroutine && (r.turn == o.turn || r.handler && r.serving == o.serving)
}

// chainOfOpen starts at whoever reads a stream or a response body, which any goroutine can.
func (p *Process) chainOfOpen(o open, opener record) (Chain, error) {
	r := opener
	if !r.waitsOn(o.id) {
		all, err := p.records()
		if err != nil {
			return Chain{}, err
		}
		if i := slices.IndexFunc(all, func(r record) bool { return r.waitsOn(o.id) }); i >= 0 {
			r = all[i]
		}
	}
	if r.waitsOn(o.id) || r.hasOpened(o) {
		work := o.claim()
		if r.handler {
			work.request = r.serving
		}
		c, err := p.chainFrom(r, work)
		c.Opener = o.relayed || !r.waitsOn(o.id) && !r.handler
		c.Elsewhere = !r.waitsOn(o.id) && r.handler
		return c, err
	}
	c, err := p.chain(nil, o.claim())
	if err == nil && len(c.Goroutines) == 0 {
		err = ErrReturned
	}
	return c, err
}

func (p *Process) claimOf(r record, contexts []uint64) claim {
	runsHandler := r.handler || r.acting
	if r.call.id != 0 && (!runsHandler || r.call.open == 0) {
		return claim{r.call.serving, r.call.proven, runsHandler && !r.call.proven}
	}
	var named uint64
	for _, ctx := range contexts {
		if named = RequestIn(p.mem, ctx); named != 0 {
			break
		}
	}
	switch {
	case runsHandler:
		disputed := named != 0 && named != r.serving && p.isServed(named)
		return claim{r.serving, !disputed, disputed}
	case named != 0 && (!r.inTurn || p.isServed(named)): // a consumer may have kept the context of an ended request
		return claim{request: named, proven: true}
	}
	return claim{request: r.serving}
}

// isServed reports whether a request's handler may still be at work on it.
func (p *Process) isServed(request uint64) bool {
	in, err := p.readInbound(request)
	if err != nil || !in.sealed {
		return err != nil
	}
	handler, err := p.readRecord(in.handler)
	return err != nil || handler.handler && handler.serving == request
}

// RequestIn is the function of that name, on the process's memory.
func (p *Process) RequestIn(ctx uint64) uint64 { return RequestIn(p.mem, ctx) }

// RequestIn takes the data word of a context, and returns the address of its request or zero. The
// standard contexts, and most others, begin with their parent. Any other ends the walk at memory with no seal.
func RequestIn(mem io.ReaderAt, ctx uint64) uint64 {
	const parentSize = 2 * wordSize
	for depth := 0; ctx != 0 && depth < abi.LullMaxContextDepth; depth++ {
		node, err := readBlock(mem, ctx, parentSize+2*wordSize) // and an abi.LullCarrier
		if err != nil {
			return 0
		}
		if in := node.u64(parentSize + wordSize); in != 0 && node.u64(parentSize) == in^abi.LullSeal {
			return in
		}
		ctx = node.u64(wordSize)
	}
	return 0
}

func (p *Process) chainFrom(r record, work claim) (Chain, error) {
	if r.job.g != 0 && !work.proven && !work.disputed {
		if c, err := p.chainOfWorker(r); err != nil || c.Workers > 0 {
			return c, err
		}
	}
	return p.chainOfStarters(r, work)
}

// chainOfWorker leads through the senders of jobs to a request that is still being served. It is zero if one of them has moved on.
func (p *Process) chainOfWorker(r record) (_ Chain, err error) {
	const maxWorkers = 16
	var workers []Goroutine
	work := claim{}
	for r.job.g != 0 && !work.proven && len(workers) < maxWorkers {
		job := r.job
		workers = append(workers, r.Goroutine)
		if r, err = p.readRecord(job.g); err != nil {
			return Chain{}, err
		}
		if !r.alive || r.turn != job.turn || slices.Contains(workers, r.Goroutine) {
			return Chain{}, nil
		}
		work = p.claimOf(r, nil)
	}
	c, err := p.chainOfStarters(r, work)
	if err != nil || c.Request.ID == 0 || c.Returned || c.Disputed || c.Request.ID&abi.LullHijacked != 0 {
		return Chain{}, err
	}
	c.Goroutines, c.Workers, c.FromHandler, c.Unproven = append(workers, c.Goroutines...), len(workers), !c.Unproven, true
	return c, nil
}

func (p *Process) chainOfStarters(r record, work claim) (Chain, error) {
	line, err := starters(r, work.request, p.readRecord)
	if err != nil {
		return Chain{}, err
	}
	return p.chain(line, work)
}

// chain joins a line of goroutines, which is empty if the first has moved on, to their request.
func (p *Process) chain(line []record, work claim) (Chain, error) {
	c := Chain{Unproven: work.request != 0 && !work.proven, Disputed: work.disputed}
	for _, r := range line {
		c.Goroutines = append(c.Goroutines, r.Goroutine)
	}
	if work.request == 0 {
		now, err := readCore(p.mem, p.coreAddr)
		if err == nil && !now.serves {
			c.Origin, c.MayBeFetched = Root, now.fetches
		}
		return c, err
	}
	in, err := p.readInbound(work.request)
	if err != nil || !in.sealed {
		return c, err
	}
	if c.Token, c.Trace, c.Relay = in.token, in.trace, in.relay; !in.token.Caller.IsZero() {
		c.Origin = Remote
	}
	if in.token.Tag != 0 || in.picks != (Picks{}) {
		c.Picks, c.Logged = in.picks, p.part(in.id, in.token.Caller)
	}
	handler, err := p.readRecord(in.handler)
	if err != nil {
		return Chain{}, err
	}
	if in.hijacked && (len(line) == 0 || line[0].Addr != in.handler) { // the handler may be on a later message
		c.Unproven, c.Hijacked = true, true
	}
	c.Inbound = work.request
	if c.Returned = !handler.handler || handler.serving != work.request; c.Returned {
		return c, nil
	}
	c.Request = Request{ID: in.id, Handler: handler.Goroutine}
	if slices.Contains(c.Goroutines, handler.Goroutine) {
		return c, nil
	}
	if c.Returned = handler.messages > 1; c.Returned {
		c.Inbound = 0
		return c, nil
	}
	c.Goroutines = append(c.Goroutines, handler.Goroutine)
	if len(line) == 0 {
		c.Orphaned = true
	} else if top := line[len(line)-1]; top.serving == work.request {
		c.Orphaned = top.starter.g != handler.Addr
	} else if handler.spawned {
		c.Between, err = p.idleChildren(work.request, c.Goroutines)
	}
	return c, err
}

// idleChildren lists the goroutines that a request started and that are not in a call.
func (p *Process) idleChildren(request uint64, except []Goroutine) (idle []Goroutine, _ error) {
	all, err := p.records()
	for _, r := range all {
		if r.alive && r.serving == request && r.call.id == 0 && !slices.Contains(except, r.Goroutine) {
			idle = append(idle, r.Goroutine)
		}
	}
	return idle, err
}

// Starter returns the address of the g that started the goroutine at addr, or zero.
func (p *Process) Starter(addr uint64) (uint64, error) {
	r, err := p.readRecord(addr)
	return r.starter.g, err
}

// starters lists r, the goroutine that started it, and so on, while each is still on the
// same work. One that the request did not start counts only while it waits for its child.
func starters(r record, request uint64, read func(addr uint64) (record, error)) ([]record, error) {
	line := []record{r}
	for seen := map[uint64]bool{r.Addr: true}; !r.handler && r.starter.g != 0 && !seen[r.starter.g]; {
		parent, err := read(r.starter.g)
		if err != nil {
			return nil, err
		}
		ours := request != 0 && parent.serving == request
		waits := !parent.handler && parent.joins == r.starter.joins+1
		if !parent.alive || parent.turn != r.starter.turn || !ours && !waits {
			break
		}
		line, r, seen[parent.Addr] = append(line, parent), parent, true
	}
	return line, nil
}
