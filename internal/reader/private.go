package reader

import (
	"context"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/reader/private"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// requestOf returns the snapshot that a position is in.
func (r *reader) requestOf(ctx context.Context, at readerapi.Position) private.Request {
	request := private.Request{Key: at.Snapshot, User: at.User, First: at.First, LeftOut: at.LeftOut, Doubt: at.Doubt}
	for _, member := range at.Members {
		request.Processes = append(request.Processes, member.Process)
		if member.Kept != nil && member.Kept.Hit != nil {
			request.Hit = member.Kept.Hit.Hit
		}
	}
	request.Read = func(incarnation uint64, read func(*inspect.Process) error) error {
		i := slices.IndexFunc(at.Members, func(m readerapi.Subject) bool { return m.Incarnation == incarnation && m.Kept != nil })
		if i < 0 {
			return fmt.Errorf("the snapshot has no process %x", incarnation)
		}
		_, err := readingKept(ctx, r, at.Members[i], func(p *inspect.Process, _ hostapi.View) (api.None, error) { return api.None{}, read(p) })
		return err
	}
	request.Checkpoints = at.Checkpoints
	request.ReadCheckpoint = func(c snapshot.Checkpoint, read func(*inspect.Process) error) error {
		subject := readerapi.Subject{Process: c.Process, Kept: new(at.Kept)}
		subject.Kept.Image = c.Image()
		_, err := readingKept(ctx, r, subject, func(p *inspect.Process, _ hostapi.View) (api.None, error) { return api.None{}, read(p) })
		return err
	}
	return request
}

func (r *reader) outline(ctx context.Context, about readerapi.About[api.None]) (target.Outline, error) {
	build, err := r.shelf.get(ctx, target.BuildID(about.Subject.Build))
	if err != nil {
		return target.Outline{}, err
	}
	return build.Outline()
}

func (r *reader) stepCopy(ctx context.Context, request readerapi.CopyStepRequest) (readerapi.CopyStep, error) {
	return r.copies.Step(ctx, r.requestOf(ctx, request.From), request.From.Path, request.Step, request.Place)
}

// readingPrivate is reading for a process as private steps have left it. One that they are not in is as the snapshot has it.
func readingPrivate[Reply any](ctx context.Context, r *reader, subject readerapi.Subject, read func(*inspect.Process, hostapi.View) (Reply, error)) (reply Reply, err error) {
	at := *subject.Position
	if subject.Incarnation != at.In {
		return readingKept(ctx, r, subject, func(p *inspect.Process, view hostapi.View) (Reply, error) { return read(private.AsEarlier(p), view) })
	}
	err = r.copies.Read(ctx, r.requestOf(ctx, at), at.Path, func(p *inspect.Process) (err error) {
		thread, _ := p.Target().Thread(private.Hit) // a copy always has one
		reply, err = read(p, hostapi.View{Hit: &thread})
		return err
	})
	return reply, err
}
