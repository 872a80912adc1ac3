package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// readingKept is reading for a process in a snapshot.
func readingKept[Reply any](ctx context.Context, r *reader, subject readerapi.Subject, read func(*inspect.Process, hostapi.View) (Reply, error)) (reply Reply, err error) {
	build, err := r.shelf.get(ctx, target.BuildID(subject.Build))
	if err != nil {
		return reply, err
	}
	defer func() {
		if errors.Is(err, snapshot.ErrDamaged) { // which is no fault of the process
			err = rpc.Errorf(rpc.NotFound, "%v", err)
		}
	}()
	kept := subject.Kept
	bytes := &keptBytes{ctx: ctx, coordinator: r.shelf.coordinator, segments: &r.segments, name: kept.File}
	file := snapshot.File{ReaderAt: bytes, Segments: bytes.extent, Name: kept.File, Cache: &r.blocks}
	var process *target.Copy
	onHost := new(remote)
	if kept.OnHost != nil {
		process, onHost, err = r.openOnHost(ctx, subject.Incarnation, *kept.OnHost)
	} else {
		if local, err := os.Open(filepath.Join(r.keptIn, filepath.Base(kept.File))); err == nil {
			defer local.Close()
			file.ReaderAt = local
		}
		process, err = file.Open(kept.Image)
	}
	if err != nil {
		return reply, err
	}
	process.FindSource = func(query target.SourceQuery) (string, error) {
		if text, found, _ := file.Source(kept.Sources, subject.Build, query.File); found {
			return text, nil
		}
		if text, err := r.copiedSource(ctx, subject.Build, query); err == nil {
			return text, nil
		}
		if kept.Twin == 0 {
			return "", notAsked{fmt.Errorf("the snapshot has no source of %s, and nothing runs its build now", query.File)}
		}
		agent, _ := r.agents.get(subject.Agent)
		return findSource(ctx, agent, kept.Twin, query)
	}
	process.Incarnation, process.Hit = subject.Incarnation, kept.Hit
	reply, err = read(build.Open(process), hostapi.View{Hit: kept.Hit})
	return reply, cmp.Or(bytes.lost(), onHost.lost, err)
}

// A hostCopy is what a reader remembers of a copy in a host's buffer.
type hostCopy struct {
	image  image.Image
	memory *moment
}

// openOnHost reads a copy that has not been stored yet, much as a frozen process is read.
func (r *reader) openOnHost(ctx context.Context, incarnation uint64, at readerapi.HostCopy) (*target.Copy, *remote, error) {
	agent, _ := r.agents.get(at.Agent)
	known, err := snapshot.Cached(snapshot.File{Name: at.Name, Cache: &r.blocks}, image.Chunk{}, func() (c hostCopy, size int, _ error) {
		var view hostapi.View
		var calls errgroup.Group
		calls.Go(func() (err error) { c.image, err = call(ctx, agent, hostapi.GetDump, at.Name); return err })
		calls.Go(func() (err error) { view, err = call(ctx, agent, hostapi.LookAhead, at.Name); return err })
		err := calls.Wait()
		if err == nil {
			err = c.image.Check()
		}
		c.memory = newMoment(hostapi.Moment{Incarnation: incarnation})
		c.memory.addView(view)
		return c, hostCopyBytes, err
	})
	if err != nil {
		return nil, nil, err
	}
	memory := &remote{ctx: ctx, agent: agent, copy: at.Name, memory: known.memory}
	return &target.Copy{Image: &known.image, Store: hostStore{memory}}, memory, nil
}

// A hostStore is the image.Store of such a copy. Its host finds the contents by their addresses.
type hostStore struct{ *remote }

func (s hostStore) ReadCopied(_ *image.Memory, buf []byte, addr, _ uint64) (int, error) {
	n, err := s.ReadAt(buf, int64(addr))
	if errors.Is(err, target.ErrUnmapped) { // its host has left out the garbage since it described the image
		err = image.ErrLeftOut
	}
	return n, err
}

// Base is never needed, since a record's steps are read only once they are stored.
func (hostStore) Base(*image.Memory, int) (*image.Memory, error) { return nil, snapshot.ErrDamaged }

// hostCopyBytes is about what the readings of one such copy fetch before it is stored.
const hostCopyBytes = 2 << 20

// activities returns the handler of a walk of call records.
func activities[Request any](r *reader, walk func(*token.Process, Request) ([]token.Activity, error)) func(context.Context, readerapi.About[Request]) ([]token.Activity, error) {
	return func(ctx context.Context, about readerapi.About[Request]) ([]token.Activity, error) {
		return reading(ctx, r, about.Subject, hostapi.LookRequest{}, func(p *inspect.Process, _ hostapi.View) ([]token.Activity, error) {
			records, err := p.CallRecords()
			if errors.Is(err, token.ErrNotWoven) {
				return nil, nil
			} else if err != nil {
				return nil, err
			}
			return walk(records, about.Request)
		})
	}
}

func related(records *token.Process, place api.Place) ([]token.Activity, error) {
	return records.Related(place.G)
}

func serving(records *token.Process, links []token.Link) ([]token.Activity, error) {
	return records.Serving(links...)
}
