package dlv

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

type location struct {
	PC       uint64 `json:"pc"` // always 0
	File     string `json:"file"`
	Line     int    `json:"line"`
	Function object `json:"function,omitempty"`
}

type stackframe struct {
	location
	Locals, Arguments []variable
	Bottom            bool `json:",omitempty"`
	Err               string
}

type evalScope struct {
	GoroutineID         int64 // not positive for the selected one
	Frame, DeferredCall int
}

// A stack is one goroutine's, across services. The client numbers its rows as frames.
type stack struct {
	scope  api.Scope
	frames []api.Frame
	rows   []render.Row
}

var errLabel = errors.New("that frame only marks a hop or a gap")

func (s *session) locationOf(f api.Frame) location {
	return location{File: s.localCopy(f), Line: f.Line, Function: object{"name": render.Escape(f.Function)}}
}

// localPath returns the user's copy of a build's file, since clients read source from their own disk.
func (s *session) localPath(file string) string {
	if s.localPaths[file] == "" {
		s.localPaths[file] = append(s.paths.ToEditor(file), render.Escape(file))[0]
	}
	return s.localPaths[file]
}

// localCopy is localPath for a frame. Several services may have been built in one folder, so it goes by the file's sum if the build has that.
func (s *session) localCopy(f api.Frame) string {
	if f.SourceSum == "" {
		return s.localPath(f.File)
	}
	key := f.File + " " + f.SourceSum
	if s.localPaths[key] == "" {
		s.localPaths[key] = cmp.Or(s.paths.WithSum(f.File, f.SourceSum), s.localPath(f.File))
	}
	return s.localPaths[key]
}

func (s *session) stackOf(ctx context.Context, goroutine int64) (stack, error) {
	if s.stop == nil {
		return stack{}, errRunning
	}
	if goroutine <= 0 {
		goroutine = s.stop.selected.ID
	}
	known, isKnown := s.stop.stacks[goroutine]
	if isKnown {
		return known, nil
	}
	scope := s.stop.scope()
	if scope.Hit == "" || goroutine != s.stop.thread.GoroutineID {
		scope.Process, scope.Goroutine = s.stop.process, goroutine
	}
	read, err := readHit(ctx, s, api.GetStack, client.StackOf(scope))
	if err == nil {
		s.stop.stacks[goroutine] = stack{scope, read.Frames, render.Outline(read.Frames, s.LibraryFrames)}
	}
	return s.stop.stacks[goroutine], err
}

func (s *session) frameAt(ctx context.Context, in evalScope) (api.Scope, api.Frame, error) {
	found, err := s.stackOf(ctx, in.GoroutineID)
	switch {
	case err != nil:
	case in.DeferredCall != 0:
		err = errors.New("lull does not read deferred calls")
	case in.Frame < 0 || in.Frame >= len(found.rows):
		err = fmt.Errorf("there is no frame %d; the stack has frames 0 to %d", in.Frame, len(found.rows)-1)
	case found.rows[in.Frame].Label != "":
		err = errLabel
	default:
		found.scope.Frame = found.rows[in.Frame].Frame
		return found.scope, found.frames[found.scope.Frame], nil
	}
	return api.Scope{}, api.Frame{}, err
}

type stackRequest struct {
	ID          int64
	Depth, Skip int
	Full        bool
	Cfg         *loadConfig
}

func (s *session) stacktrace(ctx context.Context, in stackRequest) (any, error) {
	frames, err := s.frames(ctx, in)
	return object{"Locations": frames}, err
}

func (s *session) frames(ctx context.Context, in stackRequest) ([]stackframe, error) {
	found, err := s.stackOf(ctx, in.ID)
	if in.Full {
		in.Cfg = cmp.Or(in.Cfg, &usualLoad)
	}
	frames := []stackframe{}
	for i := max(0, in.Skip); err == nil && i < len(found.rows) && i <= in.Depth; i++ {
		row := found.rows[i]
		frame := stackframe{location: location{Function: object{"name": row.Label}}, Bottom: i == len(found.rows)-1}
		if row.Label == "" {
			frame.location = s.locationOf(found.frames[row.Frame])
			s.compareSource(ctx, found.frames[row.Frame], frame.File)
		}
		if mark := render.BasisMark(s.stop.basis); mark != "" && i == 0 && found.scope.Goroutine == 0 { // editors do not show When
			frame.Function = object{"name": fmt.Sprint(frame.Function["name"], mark)}
		}
		if in.Cfg != nil {
			request := listRequest{evalScope{GoroutineID: in.ID, Frame: i}, *in.Cfg}
			frame.Arguments, err = s.variables(ctx, request, true)
			if err == nil {
				frame.Locals, err = s.variables(ctx, request, false)
			}
			if err != nil && rpc.CodeOf(err) != rpc.Unavailable { // such as a sender's, which has moved on
				frame.Locals, err = []variable{asLine(api.Variable{Name: "variables", Value: err.Error(), Unavailable: true})}, nil
			}
		}
		frames = append(frames, frame)
	}
	return frames, err
}

// compareSource logs once that the file which the client will show is not the one that was built.
func (s *session) compareSource(ctx context.Context, f api.Frame, path string) {
	key := path + " " + f.SourceSum
	if f.Library || s.compared[key] || !client.IsSource(path) {
		return
	}
	s.compared[key] = true
	built, err := client.SourceNear(ctx, s.rpc, f, path)
	if err == nil && built.Notice != "" {
		s.Log.Warnf("Note: %s may not be the file that %s was built from, so your editor may mark the wrong lines.", path, f.Process)
	}
}
