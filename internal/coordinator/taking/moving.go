package taking

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

const (
	// recordDelay is how long a record leaves its copies on their hosts, so that its steps have the cores.
	recordDelay = 2 * time.Second
	// partsAtOnce, for each copy, keeps a far host's link busy.
	partsAtOnce = 3
)

// move takes a copy from its host to the file, in its turn. It begins once the fleet runs again, or the host needs the room.
func (g *gathering) move(c *copied, hurried <-chan struct{}) {
	host := g.Backlog.Host(c.Host)
	defer host.Release()
	onHost, hasLeft := context.WithCancel(g.ctx)
	go g.renewDump(onHost, c)
	select {
	case <-g.resumed:
	case <-hurried:
	case <-time.After(recordDelay):
	case <-g.ctx.Done():
	}
	leave, err := host.Sending.Enter(g.ctx, g.ticket)
	if err == nil {
		err = g.fetch(host, c)
		leave()
	}
	c.isInFile.Store(err == nil)
	hasLeft()
	go g.dropDump(c)
	if err == nil {
		err = g.awaitBuild(c)
	}
	c.lost = err
	close(c.moved)
}

func (t *taking) awaitBuild(c *copied) error {
	path, err := t.Readers.FindBuild(t.ctx, target.BuildID(c.Build))
	if err == nil && path == "" {
		err = errors.New("the coordinator cannot store its binary")
	}
	return err
}

// renewDump keeps a copy on its host for as long as it waits.
func (t *taking) renewDump(ctx context.Context, c *copied) {
	for notify.Sleep(ctx, hostapi.DumpLife/4); ctx.Err() == nil; notify.Sleep(ctx, hostapi.DumpLife/4) {
		_, _ = hosts.Ask(ctx, hostapi.RenewDump, c.Resident, c.name) // its fetch meets any error
	}
}

func (t *taking) dropDump(c *copied) {
	_, _ = hosts.Ask(t.Ctx, hostapi.DropDump, c.Resident, c.name) // or else it expires
}

// fetch has a reader pack a copy's chunks, so that neither a host nor the coordinator spends CPU on that.
func (t *taking) fetch(host *backlog.Host, c *copied) error {
	kept, err := t.draft()
	if err != nil {
		return err
	}
	if c.dump, err = hosts.Ask(t.ctx, hostapi.GetDump, c.Resident, c.name); err != nil {
		return err
	}
	c.dump.Chunks = make([]snapshot.Block, c.dump.ChunkCount())
	parts, ctx := errgroup.WithContext(t.ctx)
	parts.SetLimit(partsAtOnce)
	for first := 0; first < len(c.dump.Chunks); first += hostapi.MaxChunks {
		parts.Go(func() error {
			request := hostapi.ChunksRequest{Name: c.name, First: first, Count: min(hostapi.MaxChunks, len(c.dump.Chunks)-first)}
			blocks, err := reach.Read(ctx, t.Reach, readerapi.Compress, c.Resident, request)
			if err != nil {
				return err
			}
			places, err := t.Snapshots.Append(kept, blocks...)
			copy(c.dump.Chunks[first:], places)
			host.Moved()
			return err
		})
	}
	err = parts.Wait()
	if err == nil && len(c.dump.Same) == 0 { // it has no base, which would have to come first
		err = t.writeDump(kept, c)
	}
	if err != nil {
		t.Snapshots.Drop(kept, c.dump.Chunks)
	}
	return err
}

func (t *taking) writeDump(kept *snapshots.Kept, c *copied) error {
	places, err := t.Snapshots.Append(kept, snapshot.Pack(&c.dump))
	if err == nil {
		c.block = places[0]
	}
	return err
}

// locate says where a copy can be read while its snapshot is being stored.
func (c *copied) locate(draft *snapshots.Kept) (readerapi.Kept, error) {
	if c.isInFile.Load() {
		return readerapi.Kept{File: draft.Name, Dump: c.block}, nil
	}
	select {
	case <-c.moved:
		return readerapi.Kept{File: draft.Name, Dump: c.block}, c.lost
	default:
		return readerapi.Kept{OnHost: &readerapi.HostCopy{Agent: c.Link.Contact, Name: c.name}}, nil
	}
}
