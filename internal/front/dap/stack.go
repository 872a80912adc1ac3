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
	id := cmp.Or(arguments.ThreadId, thread)
	if a.stop.frames[id] == nil {
		err := a.loadFrames(ctx, id)
		if err != nil {
			return nil, err
		}
	}
	all := a.stop.frames[id]
	return protocol.StackTraceResponseBody{StackFrames: api.PageOf(all, api.Page{Start: arguments.StartFrame, Count: arguments.Levels}), TotalFrames: len(all)}, nil
}

// loadFrames lays out a thread's stack, with a label for each hop and gap.
func (a *adapter) loadFrames(ctx context.Context, id int) error {
	scope, err := a.scopeOf(ctx, id)
	if err != nil {
		return err
	}
	stack, err := readHit(ctx, a, api.GetStack, client.StackOf(scope))
	if err != nil {
		return err
	}
	sources := map[api.SourceRequest]*protocol.Source{}
	for _, row := range render.Outline(stack.Frames, a.options.ShowLibraryFrames) {
		if row.Label != "" {
			a.stop.frames[id] = append(a.stop.frames[id], protocol.StackFrame{Id: a.newID(), Name: row.Label, PresentationHint: "label"})
			continue
		}
		if row.Frame < stack.Opening && !a.options.ShowLibraryFrames { // editors open the first frame
			continue
		}
		f := stack.Frames[row.Frame]
		if stack.Snapshot {
			f.Hit = scope.Hit
		}
		if sources[fileOf(f)] == nil {
			sources[fileOf(f)] = a.sourceOf(ctx, fileOf(f), f.Place.Incarnation)
		}
		frame := protocol.StackFrame{
			Id: a.newID(), Name: render.Escape(fmt.Sprintf("%s [%s]", render.FrameName(f), f.Process)),
			Source: sources[fileOf(f)], Line: a.toEditor(f.Line), Column: a.firstColumn,
		}
		if f.LineInferred {
			frame.Name += render.LineInferredMark
		}
		if id == thread && len(a.stop.frames[id]) == 0 {
			frame.Name += a.stop.basisMark()
		}
		if !f.IsOwn() {
			frame.PresentationHint = "subtle"
		}
		scope.Frame = row.Frame
		a.stop.frames[id], a.stop.scopes[frame.Id] = append(a.stop.frames[id], frame), scope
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
func (a *adapter) sourceOf(ctx context.Context, file api.SourceRequest, incarnation uint64) *protocol.Source {
	source := &protocol.Source{Name: render.Escape(path.Base(file.File))}
	local, ok := a.localCopy(ctx, file)
	if own, err := os.ReadFile(local); ok && err == nil {
		built := a.builtSource(ctx, file, local, ownCopy{incarnation, file.File, string(own)})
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

// An ownCopy is the editor's text of a file, and the process with whose build it is compared.
type ownCopy struct {
	incarnation uint64
	file, text  string
}

// builtSource is client.SourceNear. It remembers the copies that fit, since each step would ask again about every library file on the stack.
func (a *adapter) builtSource(ctx context.Context, file api.SourceRequest, local string, own ownCopy) api.Source {
	built, isKnown := a.fitting.Load(own)
	if isKnown {
		return built
	}
	built, err := client.SourceNear(ctx, a.session.Client, frameIn(file), local)
	if err == nil && own.incarnation != 0 && built.Text == own.text && built.Notice == "" && built.Unchecked == "" {
		a.fitting.Store(own, built)
	}
	return built
}

// localCopy returns the editor's file that fits the build, or else the likeliest.
func (a *adapter) localCopy(ctx context.Context, file api.SourceRequest) (string, bool) {
	if file.Sum != "" {
		if same := a.paths.WithSum(file.File, file.Sum); same != "" {
			return same, true
		}
	}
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
