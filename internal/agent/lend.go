package agent

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// These calls lend a frozen member's bytes to a reader.

var errMomentOver = rpc.Errorf(rpc.Conflict, "the fleet is running again")

// during runs read on a member that must stay as it is at a moment.
func during[Reply any](a *agent, at hostapi.Moment, read func(*member) (Reply, error)) (Reply, error) {
	return reading(a, at.Incarnation, func(m *member) (Reply, error) {
		reply, err := read(m)
		if now, frozen := m.local.Moment(); err == nil && (!frozen || now != at.Number) {
			err = errMomentOver
		}
		return reply, err
	})
}

// awaitFrozen lets a stack be read as soon as its own hosts have stopped, whatever the others do.
func (a *agent) awaitFrozen(ctx context.Context, m *member) (moment uint64, err error) {
	for began, wait := time.Now(), time.Millisecond; ; wait *= 2 { // a slow thread ends the wait with no signal
		changed := a.froze.Next()
		if moment, frozen := m.local.Moment(); frozen {
			return moment, nil
		}
		if m.local.Exited() {
			return 0, target.ErrExited
		}
		if time.Since(began) > hostapi.FreezePatience {
			return 0, rpc.Errorf(rpc.Conflict, "%s has not stopped", m.Name)
		}
		select {
		case <-changed:
		case <-time.After(min(wait, 100*time.Millisecond)):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (a *agent) look(ctx context.Context, request hostapi.LookRequest) (hostapi.View, error) {
	at, err := reading(a, request.Incarnation, func(m *member) (uint64, error) { return a.awaitFrozen(ctx, m) })
	if err != nil {
		return hostapi.View{}, err
	}
	return during(a, hostapi.Moment{Incarnation: request.Incarnation, Number: at}, func(m *member) (hostapi.View, error) {
		view := hostapi.View{Identity: m.local.Identity(), Moment: at, Parked: m.local.Parked()}
		if p := a.parked.find(m, request.Hit); p != nil {
			if thread, err := m.local.Thread(p.Hit); err == nil {
				view.Hit = &thread
			}
		}
		view.Memory = m.stacksAhead(request, view)
		return view, nil
	})
}

// stacksAhead returns the memory that a reading is likely to need. The reader asks for whatever is missing.
func (m *member) stacksAhead(request hostapi.LookRequest, view hostapi.View) target.Excerpt {
	memory := target.NewExcerpter(m.local)
	var chain token.Chain
	goroutines := request.Goroutines
	if view.Hit != nil {
		goroutines = append(goroutines, view.Hit.Registers.G())
	}
	switch records, err := m.local.CallRecords(memory); {
	case err != nil:
	case view.Hit != nil:
		chain, _ = records.Trace(view.Hit.Registers.G())
	case !request.Link.IsZero():
		chain, _ = records.Resolve(request.Link)
	}
	for _, g := range chain.Goroutines {
		goroutines = append(goroutines, g.Addr)
	}
	var stacks []target.Range
	for _, g := range goroutines {
		// A runtime.g begins with its stack's bounds, and then has where it last left that.
		const gBytes, stackEnd, savedSP, maxStack = 512, 8, 56, 32 << 10
		var data [gBytes]byte
		if _, err := memory.ReadAt(data[:], int64(g)); err != nil {
			continue
		}
		sp, end := binary.LittleEndian.Uint64(data[savedSP:]), binary.LittleEndian.Uint64(data[stackEnd:])
		for _, thread := range view.Parked {
			if thread.Registers.G() == g {
				sp = thread.Registers.SP()
			}
		}
		if stack := (target.Range{Addr: sp, Size: min(end-sp, maxStack)}); sp != 0 && memory.Add(stack) == nil {
			stacks = append(stacks, stack)
		}
	}
	memory.Follow(stacks, min(request.Follow, maxFollow))
	return memory.Excerpt
}

const maxFollow = target.MaxExcerpt / 4

func (a *agent) read(_ context.Context, request hostapi.ReadRequest) (target.Excerpt, error) {
	return during(a, request.Moment, func(m *member) (target.Excerpt, error) {
		memory := target.NewExcerpter(m.local)
		for _, r := range request.Ranges {
			if err := memory.Add(r); err != nil && !errors.Is(err, target.ErrUnmapped) {
				return target.Excerpt{}, err
			}
		}
		memory.Follow(request.Ranges, min(request.Follow, maxFollow))
		return memory.Excerpt, nil
	})
}

func (a *agent) threads(_ context.Context, at hostapi.Moment) ([]target.Frozen, error) {
	return during(a, at, func(m *member) ([]target.Frozen, error) { return m.local.Frozen() })
}

func (a *agent) original(_ context.Context, at hostapi.Position) (hostapi.Position, error) {
	return reading(a, at.Incarnation, func(m *member) (hostapi.Position, error) {
		at.PC, at.SP = m.local.Original(at.PC, at.SP)
		return at, nil
	})
}

func (a *agent) findSource(_ context.Context, request hostapi.FindSourceRequest) (string, error) {
	return reading(a, request.Incarnation, func(m *member) (string, error) { return m.local.Source(request.Query) })
}
