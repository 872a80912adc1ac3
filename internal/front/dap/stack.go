package dap

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

func (a *adapter) stackTrace(ctx context.Context, arguments protocol.StackTraceArguments) (any, error) {
	if a.stop == nil {
		return nil, errRunning
	}
	if a.stop.frames == nil {
		if err := a.loadFrames(ctx); err != nil {
			return nil, err
		}
	}
	all := a.stop.frames
	return protocol.StackTraceResponseBody{StackFrames: api.PageOf(all, api.Page{Start: arguments.StartFrame, Count: arguments.Levels}), TotalFrames: len(all)}, nil
}

// loadFrames lays out the stack, with a label for each hop and gap. Not every
// editor styles labels, so their text stands alone.
func (a *adapter) loadFrames(ctx context.Context) error {
	label := func(format string, args ...any) {
		name := "── " + render.Escape(fmt.Sprintf(format, args...)) + " ──"
		a.stop.frames = append(a.stop.frames, protocol.StackFrame{Id: a.newID(), Name: name, PresentationHint: "label"})
	}
	if a.stop.state.Hit == nil {
		label("the fleet is paused by hand; `lull goroutines` shows what it was doing")
		return nil
	}
	hit := a.stop.state.Hit.ID // named, since the fleet may move to another before the editor hears
	stack, err := api.GetStack.Call(ctx, a.session.Client, api.StackRequest{Hit: hit})
	if err != nil {
		return err
	}
	sources := map[api.SourceRequest]*protocol.Source{}
	for i, f := range stack.Frames {
		if stack.Snapshot {
			f.Hit = hit
		}
		if f.Gap != "" {
			label("%s", render.Gap(f))
			continue
		}
		if i > 0 && !render.SameHop(stack.Frames[i-1], f) {
			label("%s %s (%s on %s)%s", cmp.Or(f.Tie, api.CalledBy), f.Process, f.Group, f.Host, render.Caveats(f))
		} else if i > 0 && f.Tie != "" && f.Place.Goroutine != stack.Frames[i-1].Place.Goroutine {
			label("%s goroutine %d%s", f.Tie, f.Place.Goroutine, render.Caveats(f))
		}
		if f.Library && i > 0 && !a.options.ShowLibraryFrames {
			continue
		}
		if sources[fileOf(f)] == nil {
			sources[fileOf(f)] = a.sourceOf(ctx, fileOf(f))
		}
		frame := protocol.StackFrame{
			Id: a.newID(), Name: render.Escape(fmt.Sprintf("%s [%s]", render.FrameName(f), f.Process)),
			Source: sources[fileOf(f)], Line: a.toEditor(f.Line), Column: a.firstColumn,
		}
		if f.LineInferred {
			frame.Name += render.LineInferredMark
		}
		if f.Library {
			frame.PresentationHint = "subtle"
		}
		a.stop.frames, a.stop.scopes[frame.Id] = append(a.stop.frames, frame), api.Scope{Hit: hit, Frame: i}
	}
	return nil
}

func fileOf(f api.Frame) api.SourceRequest {
	return api.SourceRequest{Hit: f.Hit, Process: f.Process, File: f.File, Sum: f.SourceSum}
}

func frameIn(file api.SourceRequest) api.Frame {
	return api.Frame{Hit: file.Hit, Process: file.Process, File: file.File, SourceSum: file.Sum}
}

// sourceOf gives the editor's own file, unless that is not the one that was built and the host's is.
func (a *adapter) sourceOf(ctx context.Context, file api.SourceRequest) *protocol.Source {
	source := &protocol.Source{Name: render.Escape(path.Base(file.File))}
	local, ok := a.localCopy(ctx, file)
	if own, err := os.ReadFile(local); ok && err == nil {
		built, _ := client.SourceNear(ctx, a.session.Client, frameIn(file), local)
		if ok = built.Text == string(own); built.Notice != "" {
			a.sayf("Note: %s.", built.Notice)
		}
		source.Origin = render.Escape(cmp.Or(built.Notice, built.Unchecked))
	}
	if ok {
		source.Path = a.pathFormat.format(local)
	} else {
		source.SourceReference, source.Origin = a.paths.refer(file), "from the service's host"
	}
	return source
}

// localCopy returns the editor's file that fits the build, or else the likeliest.
func (a *adapter) localCopy(ctx context.Context, file api.SourceRequest) (string, bool) {
	found := a.paths.ToEditor(file.File)
	if len(found) == 0 {
		return "", false
	}
	for i := 0; len(found) > 1 && i < len(found); i++ {
		if built, err := client.SourceNear(ctx, a.session.Client, frameIn(file), found[i]); err == nil && built.Notice == "" {
			return found[i], true
		}
	}
	return found[0], true
}

func (a *adapter) source(ctx context.Context, arguments protocol.SourceArguments) (any, error) {
	if arguments.Source != nil {
		arguments.SourceReference = cmp.Or(arguments.Source.SourceReference, arguments.SourceReference)
	}
	remote, ok := a.paths.remote(arguments.SourceReference)
	if !ok {
		return nil, fmt.Errorf("there is no source %d", arguments.SourceReference)
	}
	source, err := client.SourceNear(ctx, a.session.Client, frameIn(remote), "")
	if notice := cmp.Or(source.Notice, source.Unchecked); notice != "" {
		a.sayf("Note: %s.", notice)
	}
	return protocol.SourceResponseBody{Content: source.Text, MimeType: "text/x-go"}, err
}
