package stacks

import (
	"cmp"
	"context"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/scope"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/migrate"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

// A recording is a hit whose request has gone on. Its images are read each time that someone asks.
type recording struct {
	api.Stack
	in    Scene                    // of a stack that is live or from a snapshot
	parts map[api.Place]image.Part // of each frame; nil for a stack that an earlier format stored as text
}

func (c *Service) openRecording(ctx context.Context, id string, detail api.Detail) (r recording, err error) {
	stack := c.Fresh.get(ctx, id)
	record, err := c.Hits.Recording(id)
	if err != nil {
		return r, err
	}
	record.Hit = scope.Hit(access.GroupsOf(ctx), record.Hit) // an error below may quote its note
	switch r.Hit = &record.Hit; {
	case image.IsStack(record.Stack):
		stack, err = image.ParseStack(record.Stack)
	case record.Stack != nil:
		r.Frames, err = migrate.Frames(ctx, record.Stack)
		return r, err
	case stack == nil && record.Kind == api.HitSnapshot && !record.Skipped:
		err = c.NoSnapshot(id)
	case stack == nil:
		reason := "logpoints have none, and only each owner's newest are kept"
		if record.Kind == api.HitStop {
			reason = "its agent did not answer in the pause, or it is no longer among its owner's newest"
		}
		err = rpc.Errorf(rpc.NotFound, "hit %s has no stack: %s", id, cmp.Or(record.Note, reason))
	}
	if err == nil && record.Kind == api.HitSnapshot {
		if record.Storing { // its host has not said that the rest is lost
			r.Hit.Storing, r.Hit.Note = false, cmp.Or(c.noteOfEnded(ctx, id), "its snapshot is gone")
		}
		r.Lacks = []string{r.Hit.Note}
	}
	if err == nil {
		var missing string
		if slices.ContainsFunc(stack, func(part image.Part) bool { return part.Image != nil && !c.Readers.Has(part.Build) }) {
			missing = c.Recovery.MissingBuilds(ctx) // first, so that it holds for what is read
		}
		err = r.read(ctx, stack, func(part image.Part) (api.Segment, error) {
			segment, err := c.readPart(ctx, part, detail)
			if missing != "" && rpc.CodeOf(err) == rpc.NotFound { // it is no gap yet
				err = rpc.Errorf(rpc.Unavailable, "hit %s cannot be read yet: %s", id, missing)
			}
			return segment, err
		})
		if record.Kind == api.HitSnapshot && record.Breakpoint == 0 {
			r.Opening = stitch.OwnFrame(r.Frames)
		}
		r.Hit.Storing = r.Hit.Storing || len(c.Blobs.Unstored(stack.Builds())) > 0
	}
	return r, err
}

// readPart returns the frames in a part's image.
func (c *Service) readPart(ctx context.Context, part image.Part, detail api.Detail) (api.Segment, error) {
	segment, err := reach.ReadImage(ctx, c.Reach, readerapi.ImageSegment, part, detail)
	for i := range segment.Frames {
		if frame := &segment.Frames[i]; frame.Gap == "" {
			frame.Process, frame.Group, frame.Host = part.Process, part.Group, part.Host
		}
	}
	return segment, err
}

// read fills in the frames of a stack's images.
func (r *recording) read(ctx context.Context, stack image.Stack, segmentOf func(image.Part) (api.Segment, error)) error {
	type result struct {
		api.Segment
		err error
	}
	results := reach.Each(stack, func(part image.Part) result {
		if part.Image == nil {
			return result{Segment: stitch.Missing(api.Gap(part.Gap), part.Process)}
		}
		segment, err := segmentOf(part)
		return result{segment, err}
	})
	r.parts = map[api.Place]image.Part{}
	for i, part := range stack {
		if err := results[i].err; i == 0 && err != nil || rpc.CodeOf(err) == rpc.Unavailable {
			return err
		}
		r.Running = r.Running || part.Running
		for _, frame := range results[i].Frames {
			if frame.Gap == "" {
				r.parts[frame.Place] = part
			}
		}
	}
	r.Frames = stitch.Stack(ctx, results[0].Segment, func(_ context.Context, link token.Link) (api.Segment, error) {
		i := slices.IndexFunc(stack, func(part image.Part) bool { return part.Link == link })
		if i < 0 {
			return stitch.Missing(api.GapUnreachable, ""), nil
		}
		if results[i].err != nil { // its build is lost
			return stitch.Missing(api.GapNotRead, stack[i].Process), nil
		}
		return results[i].Segment, nil
	})
	return nil
}

func (r recording) locals(ctx context.Context, c *Service, frame api.Frame) (api.VariableList, error) {
	if r.parts == nil && frame.Library && frame.Locals == nil {
		return api.VariableList{}, rpc.Errorf(rpc.NotFound, "the variables of this library frame were not recorded")
	}
	if r.parts == nil {
		return api.VariableList{Variables: frame.Locals}, nil
	}
	return reach.ReadImage(ctx, c.Reach, readerapi.ImageLocals, r.parts[frame.Place], frame.Place)
}

func (r recording) eval(ctx context.Context, c *Service, frame api.Frame, request api.EvalRequest) (api.Variable, error) {
	if r.parts == nil {
		return findRecorded(frame.Locals, request.Expr, request.Page)
	}
	return reach.ReadImage(ctx, c.Reach, readerapi.ImageEval, r.parts[frame.Place], readerapi.EvalRequest{Place: frame.Place, Expr: request.Expr, Page: request.Page})
}
