package inspect

import (
	"errors"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/token"
)

// sentFrames returns the frames that a goroutine had as it sent a message, from the first that is no hook's. They have no variables.
func (p *Process) sentFrames(sent *token.Sent) ([]api.Frame, error) {
	s, err := p.tables()
	if err != nil {
		return nil, err
	}
	st := p.newStill(s)
	for _, pc := range sent.Returns {
		st.frames = append(st.frames, stack.FramesAt(s.table, p.ToSymbols(pc)-1)...)
	}
	if st.frames = st.frames[countHooks(st.frames):]; len(st.frames) == 0 || sent.IsCutShort() {
		st.frames = append(st.frames, stack.Frame{Missing: true})
	}
	st.at = new(stack.Position)
	frames := st.listFrames(api.Detail{})
	for i := range frames {
		if frames[i].Place.Incarnation != 0 {
			frames[i].Place.Message = sent.Message
		}
	}
	return frames, nil
}

func countHooks(frames []stack.Frame) int {
	if i := slices.IndexFunc(frames, func(f stack.Frame) bool { return !strings.HasPrefix(path.Base(f.File), "lull_") }); i >= 0 {
		return i
	}
	return len(frames)
}

// inSender is inScope for one of those frames. The process must be the copy that was made as it sent its message.
func (p *Process) inSender(place api.Place, f func(*scope) error) error {
	st, err := p.stillAtHit(trap.Hit{})
	if err != nil {
		return errors.Join(errNoFrame, err)
	}
	return st.read(MaxFrames, func() error {
		depth := countHooks(st.frames) + place.Depth
		if place.Depth < 0 || depth >= len(st.frames) || st.frames[depth].Func == nil {
			return errNoFrame
		}
		return f(st.scope(depth))
	})
}
