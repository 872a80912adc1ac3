package token

// This file lists the requests of a process that may be running. A search of all goroutines only finds
// candidates. Each is then read afresh, and counts if its record still names the same work afterwards.

import (
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// maxOperation bounds the bytes of a verb or a path, which come from the network.
const maxOperation = 256

// A RequestID names one inbound call in the fleet.
type RequestID struct {
	Incarnation Incarnation `json:"incarnation"`
	Inbound     uint64      `json:"inbound"`
}

func (id RequestID) String() string {
	return fmt.Sprintf("%v.%d.%d", id.Incarnation, id.Inbound>>32, uint32(id.Inbound))
}

// Served is an inbound call whose handler has not returned.
type Served struct {
	ID        RequestID `json:"id"`
	Since     int64     `json:"since"` // on the process's monotonic clock
	Operation string    `json:"operation"`
	Caller    Link      `json:"caller,omitzero"`
	Tag       Tag       `json:"tag,omitempty"`
	Trace     TraceID   `json:"trace,omitzero"`
	// IsStream is set for a gRPC stream, and for a connection that its handler has taken over.
	IsStream bool `json:"is_stream,omitempty"`
}

// A Worker is a goroutine that has a part in a request.
type Worker struct {
	Goroutine Goroutine `json:"goroutine"`
	Call      Link      `json:"call,omitzero"` // that it waits on
	// Unproven says that the request only started it. Joined says that its starter has since waited on a WaitGroup.
	Unproven bool `json:"unproven,omitempty"`
	Joined   bool `json:"joined,omitempty"`
}

// Work is a request with its goroutines, of which the first is the handler.
type Work struct {
	Served
	Workers []Worker
	// Open has the streams and bodies that are proven to be the request's, whether or not a goroutine reads them.
	Open []Link

	records []record // of the workers
}

// InFlight returns the requests that are being served, and the calls that are made for none of them.
// In a process that runs, trust a request or a worker only if IsStill is true of it afterwards.
func (p *Process) InFlight() (requests []*Work, others []Link, _ error) {
	candidates, err := p.records()
	if err != nil {
		return nil, nil, err
	}
	byAddr, joins := map[uint64]*Work{}, map[uint64]uint32{}
	for i, r := range candidates {
		if r.serving != 0 || r.call.id != 0 {
			r, err = p.readRecord(r.Addr)
			if err != nil {
				return nil, nil, err
			}
		}
		candidates[i], joins[r.Addr] = r, r.joins
		if served, ok := p.readServed(r); ok {
			byAddr[r.serving] = &Work{Served: served, Workers: []Worker{{Goroutine: r.Goroutine, Call: p.link(r.call.id)}}, records: []record{r}}
			requests = append(requests, byAddr[r.serving])
		}
	}
	for _, r := range candidates {
		claim := p.claimOf(r, nil)
		switch work := byAddr[claim.request]; {
		case !r.alive, r.asked.since != 0:
		case work != nil && !r.handler:
			isJoined := r.starter.g != 0 && joins[r.starter.g] == r.starter.joins+1
			work.Workers = append(work.Workers, Worker{Goroutine: r.Goroutine, Call: p.link(r.call.id), Unproven: !claim.proven, Joined: isJoined})
			work.records = append(work.records, r)
		case r.call.id != 0 && !p.isCall(claim.request):
			others = append(others, p.link(r.call.id))
		}
		calls, _ := p.walk().openCalls(r) // the search has just read the same ring
		for _, o := range calls {
			if work := byAddr[o.serving]; work != nil && o.proven && !o.shared {
				work.Open = append(work.Open, p.link(o.id))
			}
		}
	}
	return requests, others, nil
}

// isCall reports whether some work is for an inbound call, and not for a message or for nothing.
// If that call is not listed, it may have begun since its handler was looked at.
func (p *Process) isCall(request uint64) bool {
	if request == 0 {
		return false
	}
	in, err := p.readInbound(request)
	if err != nil || !in.sealed {
		return true
	}
	return in.id&abi.LullTaken == 0
}

// readServed reports false for anything but a server's handler. One that returns meanwhile may leave nothing to read.
func (p *Process) readServed(r record) (Served, bool) {
	if !r.alive || !r.handler || r.asked.since == 0 {
		return Served{}, false
	}
	in, err := p.readInbound(r.serving)
	if err != nil || !in.sealed || in.handler != r.Addr {
		return Served{}, false
	}
	return Served{
		ID: RequestID{p.core.incarnation, in.id &^ abi.LullFlags}, Since: r.asked.since,
		Operation: strings.TrimSpace(p.readText(r.asked.verb) + " " + p.readText(r.asked.path)),
		Caller:    in.token.Caller, Tag: in.token.Tag, Trace: in.trace,
		IsStream: in.hijacked || r.asked.verb.size == 0 && p.MethodOf(Request{ID: in.id, Handler: r.Goroutine}).IsStream,
	}, true
}

func (p *Process) readText(t text) string {
	if t.size == 0 {
		return ""
	}
	data, _ := readBlock(p.mem, t.addr, uintptr(min(t.size, maxOperation))) // a partial copy may lack it
	return strings.ToValidUTF8(string(data), "\uFFFD")
}

// IsStill reports whether a request's worker is on the same work as when it was listed. So all that was read of it since is that work's.
func (p *Process) IsStill(work *Work, worker int) bool {
	before := work.records[worker]
	now, err := p.readRecord(before.Addr)
	return err == nil && now.alive && now.Goroutine == before.Goroutine && now.serving == before.serving && now.asked == before.asked &&
		(before.handler || now.turn == before.turn && p.claimOf(now, nil).request == p.claimOf(before, nil).request)
}

// Serves reports whether a request's handler has yet to return.
func (p *Process) Serves(id RequestID) bool {
	handler, err := p.recordOf(Link{Incarnation: id.Incarnation, Record: uint32(id.Inbound>>32) - 1, Sequence: 1})
	if err != nil {
		return false
	}
	served, ok := p.readServed(handler)
	return ok && served.ID == id
}

// LastSeen returns the return addresses that a worker had when it was last preempted, if that was after a time and on the same work.
func (p *Process) LastSeen(work *Work, worker int, after int64) (returns []uint64) {
	var s abi.LullSample
	r, err := p.readRecord(work.records[worker].Addr)
	if err != nil || r.sample == 0 {
		return nil
	}
	first, _ := readBlock(p.mem, r.sample, unsafe.Sizeof(s))
	b, err := readBlock(p.mem, r.sample, unsafe.Sizeof(s))
	if err != nil || !slices.Equal(first, b) || b.u32(unsafe.Offsetof(s.Writes))%2 != 0 ||
		b.u32(unsafe.Offsetof(s.Turn)) != r.turn || int64(b.u64(unsafe.Offsetof(s.At))) < after {
		return nil
	}
	for word := range slices.Chunk(b[unsafe.Offsetof(s.Returns):], wordSize) {
		if word.u64(0) != 0 {
			returns = append(returns, word.u64(0))
		}
	}
	return returns
}

// asked is an abi.LullAsked.
type asked struct {
	since      int64
	verb, path text
}

// text is a string's header.
type text struct{ addr, size uint64 }

func (b block) asked() asked {
	var a abi.LullAsked
	textAt := func(offset uintptr) text { return text{b.u64(offset), b.u64(offset + wordSize)} }
	return asked{int64(b.u64(unsafe.Offsetof(a.Since))), textAt(unsafe.Offsetof(a.Verb)), textAt(unsafe.Offsetof(a.Path))}
}
