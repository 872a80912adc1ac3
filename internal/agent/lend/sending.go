package lend

import (
	"context"
	"errors"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
)

// A copy leaves its host while the services run. Nothing slows the clock for that, so a full host sends less instead.
const (
	// These are bytes a second. They take about a third of a core, and a twelfth of one.
	roomyPace, fullPace = 256 << 20, 64 << 20
	// These bound the agent's CPU time for each byte. Copying includes the search for garbage, and the sums.
	copyingCost, sendingCost = 3 * time.Nanosecond, 4 * time.Nanosecond
)

// A pace spaces out what is sent. Its zero value is ready.
type pace struct {
	mu   sync.Mutex
	next time.Time
}

// book returns how long some bytes must wait.
func (p *pace) book(bytes, perSecond int) time.Duration {
	const burst = 10 * time.Millisecond
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	wait := max(p.next.Sub(now), -burst)
	p.next = now.Add(wait + time.Duration(bytes)*time.Second/time.Duration(perSecond))
	return wait
}

// awaitPace does not wait in a pause, where the cores are idle and other copies may need the room.
func (a *Copies) awaitPace(ctx context.Context, bytes int) {
	if a.Pauses.Paused() {
		return
	}
	perSecond := roomyPace
	if a.governor.StaysFull() {
		perSecond = fullPace
	}
	notify.Sleep(ctx, a.sending.book(bytes, perSecond))
}

func (a *Copies) GetDump(_ context.Context, name string) (snapshot.Dump, error) {
	c, _, err := a.leases.renew(name)
	if err != nil {
		return snapshot.Dump{}, err
	}
	return c.Finish(), nil
}

func (a *Copies) GetChunkList(_ context.Context, name string) (hostapi.ChunkList, error) {
	c, _, err := a.leases.renew(name)
	if err != nil {
		return hostapi.ChunkList{}, err
	}
	return hostapi.ChunkList{Dump: c.Finish(), Sums: c.Sums()}, nil
}

func (a *Copies) LookAhead(_ context.Context, name string) (hostapi.View, error) {
	_, ahead, err := a.leases.renew(name)
	return hostapi.View{Memory: ahead}, err
}

// Read reads a copy if the request names one, and otherwise the frozen member.
func (a *Copies) Read(ctx context.Context, request hostapi.ReadRequest) (target.Excerpt, error) {
	if request.Copy == "" {
		return a.Lender.Read(ctx, request)
	}
	c, _, err := a.leases.renew(request.Copy)
	if err != nil {
		return target.Excerpt{}, err
	}
	found, err := excerpt(c, request)
	if errors.Is(err, dump.ErrClosed) {
		err = errCopyGone
	}
	return found, err
}

func (a *Copies) GetChunks(ctx context.Context, request hostapi.ChunksRequest) ([]byte, error) {
	c, _, err := a.leases.renew(request.Name)
	if err != nil {
		return nil, err
	}
	if len(request.Numbers) > hostapi.MaxChunks {
		return nil, rpc.Errorf(rpc.Invalid, "a copy is read %d chunks at a time at most", hostapi.MaxChunks)
	}
	size := len(request.Numbers) * snapshot.ChunkSize
	a.awaitPace(ctx, size)
	a.governor.Excuse(time.Duration(size) * sendingCost)
	data, found := c.Chunks(request.Numbers...)
	if !found {
		return nil, errCopyGone
	}
	return data, ctx.Err()
}

func (a *Copies) RenewDump(_ context.Context, name string) (api.None, error) {
	if g := a.glances.use(name); g != nil {
		a.glances.release(g.glimpse)
		return api.None{}, nil
	}
	_, _, err := a.leases.renew(name)
	return api.None{}, err
}

func (a *Copies) DropDump(_ context.Context, name string) (api.None, error) {
	a.glances.drop(name)
	a.leases.drop(name)
	return api.None{}, nil
}
