package reader

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// A remote is a frozen process on some host, for the length of one call. It implements target.Process.
type remote struct {
	ctx    context.Context
	agent  *agent
	view   hostapi.View
	copy   string // the name of a snapshot's copy, if that is read in place of the process
	memory *moment
	frozen func() ([]target.Frozen, error)
	misses int
	hinted []target.Range
	// lost is why a call to the agent failed, which no answer may hide.
	lost error
}

func (r *reader) newRemote(ctx context.Context, a *agent, incarnation uint64, view hostapi.View) *remote {
	p := &remote{ctx: ctx, agent: a, view: view, memory: r.moments.get(hostapi.Moment{Incarnation: incarnation, Number: view.Moment})}
	p.frozen = sync.OnceValues(func() ([]target.Frozen, error) { return ask(p, hostapi.Threads, p.memory.Moment) })
	p.memory.addView(view)
	return p
}

func ask[Request, Reply any](p *remote, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	if p.lost == nil {
		reply, p.lost = call(p.ctx, p.agent, method, request)
	}
	return reply, p.lost
}

func (p *remote) Identity() target.Identity        { return p.view.Identity }
func (p *remote) Parked() []target.Thread          { return p.view.Parked }
func (p *remote) Frozen() ([]target.Frozen, error) { return p.frozen() }

func (p *remote) Thread(hit trap.Hit) (target.Thread, error) {
	if p.view.Hit == nil || p.view.Hit.Hit.Seq != hit.Seq {
		return target.Thread{}, trap.ErrNotParked
	}
	return *p.view.Hit, nil
}

func (p *remote) ReadAt(buf []byte, addr int64) (n int, err error) {
	for fetched := false; ; fetched = true {
		at := uint64(addr) + uint64(n)
		more, err := p.memory.read(buf[n:], at)
		if n += more; err != nil || n == len(buf) {
			return n, err
		}
		if fetched && more == 0 {
			return n, target.Unmapped(at) // it is past the end of the address space
		}
		if err := p.miss(target.Range{Addr: at + uint64(more), Size: min(uint64(len(buf)-n), maxFetch)}); err != nil {
			return n, err
		}
	}
}

// miss fetches a range. The more a call has missed, the more it is likely to read, so the more comes with that.
func (p *remote) miss(wanted target.Range) error {
	const missesPerDoubling, mostDoublings = 8, 7
	if p.memory.isFull() {
		p.memory = newMoment(p.memory.Moment)
	}
	if hinted := p.hinted; len(hinted) > 0 {
		p.hinted = nil
		return p.fetchAll(append([]target.Range{wanted}, hinted...))
	}
	p.misses++
	scale := 1 << min(p.misses/missesPerDoubling, mostDoublings)
	around := uint64(scale * target.BlockSize)
	return p.fetch([]target.Range{wanted, {Addr: wanted.Addr &^ (around - 1), Size: around}}, p.agent.follow())
}

// maxFetch leaves room in an excerpt for rounding and guesses.
const maxFetch = target.MaxExcerpt / 4

// Prefetch fetches nothing yet: the ranges come with the next one that is really missed.
func (p *remote) Prefetch(ranges []target.Range) { p.hinted = ranges }

func (p *remote) fetchAll(ranges []target.Range) (err error) {
	ranges = joined(slices.DeleteFunc(slices.Clone(ranges), func(r target.Range) bool { return r.Size > maxFetch || !p.memory.lacks(r) }))
	for len(ranges) > 0 {
		n := 0
		for size := uint64(0); n < len(ranges) && size < maxFetch; n++ {
			size += ranges[n].Size + 2*target.BlockSize
		}
		err, ranges = cmp.Or(err, p.fetch(ranges[:n], p.agent.follow())), ranges[n:]
	}
	return err
}

// joined sorts some ranges, and makes one of those that share or adjoin a block, since each costs the agent a system call.
func joined(ranges []target.Range) (runs []target.Range) {
	slices.SortFunc(ranges, func(a, b target.Range) int { return cmp.Compare(a.Addr, b.Addr) })
	for _, r := range ranges {
		if last := len(runs) - 1; last >= 0 && r.Addr/target.BlockSize <= (runs[last].Addr+runs[last].Size)/target.BlockSize && runs[last].Size < maxFetch {
			runs[last].Size = max(runs[last].Size, r.Addr+r.Size-runs[last].Addr)
		} else {
			runs = append(runs, r)
		}
	}
	return runs
}

func (p *remote) fetch(ranges []target.Range, follow int) error {
	excerpt, err := ask(p, hostapi.Read, hostapi.ReadRequest{Moment: p.memory.Moment, Copy: p.copy, Ranges: ranges, Follow: follow})
	p.memory.add(excerpt)
	return err
}

func (p *remote) Original(pc, sp uint64) (uint64, uint64) {
	at, _ := ask(p, hostapi.Original, hostapi.Position{Incarnation: p.memory.Incarnation, PC: pc, SP: sp}) // see lost
	return at.PC, at.SP
}

func (p *remote) Source(query target.SourceQuery) (string, error) {
	text, err := findSource(p.ctx, p.agent, p.memory.Incarnation, query)
	if errors.Is(err, target.ErrNotAsked) {
		p.lost = errors.Unwrap(err)
	}
	return text, err
}

// findSource tells a host that lacks a file from one that could not be asked.
func findSource(ctx context.Context, a *agent, incarnation uint64, query target.SourceQuery) (string, error) {
	text, err := call(ctx, a, hostapi.FindSource, hostapi.FindSourceRequest{Incarnation: incarnation, Query: query})
	if err != nil && rpc.CodeOf(err) != rpc.Failed {
		err = notAsked{err}
	}
	return text, err
}

type notAsked struct{ error }

func (e notAsked) Unwrap() error      { return e.error }
func (e notAsked) Is(kind error) bool { return kind == target.ErrNotAsked }
