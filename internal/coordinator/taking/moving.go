package taking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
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
	err := g.send(host, c)
	c.isInFile.Store(err == nil)
	if err == nil {
		err = g.awaitBuild(c) // first, since a host that leaves waits only until its copies are dropped
	}
	hasLeft()
	go g.dropDump(c)
	c.lost = err
	close(c.moved)
}

func (g *gathering) send(host *backlog.Host, c *copied) error {
	if c.previewed != nil {
		err := g.copyPreviewed(host, c)
		if err != nil {
			return err
		}
	}
	leave, err := host.Sending.Enter(g.ctx, g.ticket)
	if err != nil {
		return err
	}
	defer leave()
	return g.fetch(host, c)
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

// fetch writes a copy's chunks to the file.
func (t *taking) fetch(host *backlog.Host, c *copied) error {
	kept, err := t.draft()
	if err != nil {
		return err
	}
	list, err := hosts.Ask(t.ctx, hostapi.GetChunkList, c.Resident, c.name)
	if err != nil {
		return err
	}
	if c.image = list.Image; len(list.Sums) != snapshot.ChunkCount(&c.image) {
		return errors.New("its host no longer has the copy")
	}
	chunks, hasBase := make([]snapshot.Block, len(list.Sums)), len(c.image.Memory.Same) > 0
	checks := make([]uint32, len(list.Sums))
	write := func(numbers []int, blocks [][]byte) error {
		places, err := t.Snapshots.Append(kept, blocks...)
		for i, place := range places {
			chunks[numbers[i]], checks[numbers[i]] = place, checkOf(blocks[i])
		}
		host.Moved()
		return err
	}
	changed, err := t.reuse(t.known.get(c.Incarnation), list.Sums, write)
	if err == nil {
		err = t.pack(c, changed, write)
	}
	for _, block := range chunks {
		c.image.Memory.Chunks = append(c.image.Memory.Chunks, block.Chunk(image.S2ThenZstd))
	}
	if err == nil && !hasBase { // a base would have to come first
		err = t.writeImage(kept, c)
	}
	if err != nil {
		t.Snapshots.Drop(kept, chunks)
		return err
	}
	if !hasBase {
		last := &lastCopy{kept.Name, make(map[snapshot.Sum]packedChunk, len(checks))}
		for i, sum := range list.Sums {
			last.chunks[sum] = packedChunk{chunks[i], checks[i]}
		}
		t.known.set(c.Incarnation, last)
	}
	return nil
}

// A chunkWriter adds some packed chunks to the file.
type chunkWriter func(numbers []int, blocks [][]byte) error

// reuse takes what it can from the process's last copy, and returns the numbers of the other chunks.
func (t *taking) reuse(last *lastCopy, sums []snapshot.Sum, write chunkWriter) (changed []int, _ error) {
	var numbers []int
	var blocks [][]byte
	for number, sum := range sums {
		var block []byte
		old, isKnown := last.chunks[sum]
		if isKnown {
			block, _ = t.Snapshots.Read(last.file, old.block) // that snapshot may have been removed
		}
		if len(block) > 0 && checkOf(block) == old.check {
			numbers, blocks = append(numbers, number), append(blocks, block)
		} else {
			changed = append(changed, number)
		}
		if len(blocks) == hostapi.MaxChunks || number == len(sums)-1 && len(blocks) > 0 {
			if err := cmp.Or(t.ctx.Err(), write(numbers, blocks)); err != nil {
				return nil, err
			}
			numbers, blocks = nil, nil
		}
	}
	return changed, nil
}

// pack has a reader fetch and compress some chunks, so that neither a host nor the coordinator spends CPU on that.
func (t *taking) pack(c *copied, numbers []int, write chunkWriter) error {
	parts, ctx := errgroup.WithContext(t.ctx)
	parts.SetLimit(partsAtOnce)
	for part := range slices.Chunk(numbers, hostapi.MaxChunks) {
		parts.Go(func() error {
			blocks, err := reach.Read(ctx, t.Reach, readerapi.Compress, c.Resident, hostapi.ChunksRequest{Name: c.name, Numbers: part})
			switch {
			case err != nil:
				return err
			case len(blocks) != len(part):
				return fmt.Errorf("a reader gave %d of its chunks for %d", len(blocks), len(part))
			}
			return write(part, blocks)
		})
	}
	return parts.Wait()
}

func (t *taking) writeImage(kept *snapshots.Kept, c *copied) error {
	places, err := t.Snapshots.Append(kept, snapshot.Pack(&c.image))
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
