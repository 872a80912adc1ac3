package taking

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/segments"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

// recordDelay is how long a record leaves its copies in memory, so that its steps have the cores.
const recordDelay = 2 * time.Second

// move has a copy written to its host's disk, in its turn, and waits for its second copy. It begins once the fleet runs again, or the host needs the room.
func (g *gathering) move(c *copied, hurried <-chan struct{}) {
	host := g.Backlog.Host(c.Host)
	defer host.Release()
	onHost, hasLeft := context.WithCancelCause(g.ctx)
	go func() { hasLeft(g.renewDump(onHost, host, c)) }()
	select {
	case <-g.resumed:
	case <-hurried:
	case <-time.After(recordDelay):
	case <-g.ctx.Done():
	}
	written, err := g.write(onHost, host, c)
	if err == nil {
		err = g.Snapshots.Hold(g.draft(), c.Host, written.Whole, written.Own)
	}
	if err == nil {
		c.whole, c.own = written.Whole.Part(), written.Own.Part()
		c.lacks.Store(&written.Lacks)
		c.needsPause.Store(written.NeedsPause)
		c.isWritten.Store(true)
		go hosts.Ask(g.ctx, hostapi.FreeDump, c.Resident, c.name) //nolint:errcheck // or else it is dropped later
		err = cmp.Or(g.awaitBuild(c), g.awaitSecondCopy(written)) // first, since a host that leaves waits only until its copies are dropped
	}
	hasLeft(nil)
	go g.dropDump(c)
	c.lost = err
	close(c.moved)
}

// write takes as long as it must, while the host answers.
func (g *gathering) write(onHost context.Context, host *backlog.Host, c *copied) (written hostapi.Written, _ error) {
	leave, err := host.Sending.Enter(onHost, g.ticket)
	if err != nil {
		return written, context.Cause(onHost)
	}
	defer leave()
	defer host.Moved()
	written, err = hostapi.WriteDump.Call(onHost, c.Link.Client, c.name)
	switch code := rpc.CodeOf(err); {
	case err != nil && onHost.Err() != nil:
		err = context.Cause(onHost)
	case code == rpc.Unavailable || code == rpc.Unauthenticated:
		err = hosts.Silent(c.Resident)
	case err == nil && written.Whole.Image.Size == 0 && written.Own.Image.Size == 0:
		err = errors.New("its host wrote no image")
	}
	return written, err
}

// awaitSecondCopy fails only if the first is lost meanwhile. With no second, the snapshot stays "storing".
func (t *taking) awaitSecondCopy(written hostapi.Written) error {
	err := t.Segments.Await(t.ctx, slices.Concat(written.Whole.Segments, written.Own.Segments)...)
	if err == nil || errors.Is(err, segments.ErrOneCopy) || t.ctx.Err() != nil {
		return t.ctx.Err()
	}
	return rpc.Errorf(rpc.Unavailable, "its only copy cannot be read: %v", err)
}

func (t *taking) awaitBuild(c *copied) error {
	path, err := t.Readers.FindBuild(t.ctx, target.BuildID(c.Build))
	if err == nil && path == "" {
		err = errors.New("the coordinator cannot store its binary")
	}
	return err
}

// renewDump keeps a copy on its host for as long as it waits. It returns sooner if the host does not answer.
func (t *taking) renewDump(ctx context.Context, host *backlog.Host, c *copied) error {
	const period = time.Second
	for notify.Sleep(ctx, period); ctx.Err() == nil; notify.Sleep(ctx, period) {
		isWriting, err := hosts.Ask(ctx, hostapi.RenewDump, c.Resident, c.name)
		if rpc.CodeOf(err) == rpc.Unavailable { // its writing meets any other error
			return err
		} else if isWriting {
			host.Moved()
		}
	}
	return nil
}

func (t *taking) dropDump(c *copied) {
	_, _ = hosts.Ask(t.Ctx, hostapi.DropDump, c.Resident, c.name) // or else it expires
}

// locate says where a copy can be read while its snapshot is being stored.
func (c *copied) locate(draft *snapshots.Kept) (readerapi.Kept, error) {
	if c.isWritten.Load() {
		return readerapi.Kept{File: draft.Name, Image: cmp.Or(c.whole.Image, c.own.Image)}, nil
	}
	select {
	case <-c.moved:
		return readerapi.Kept{File: draft.Name, Image: cmp.Or(c.whole.Image, c.own.Image)}, c.lost
	default:
		return readerapi.Kept{OnHost: &readerapi.HostCopy{Agent: c.Link.Contact, Name: c.name}}, nil
	}
}
