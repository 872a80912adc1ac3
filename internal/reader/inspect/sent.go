package inspect

import (
	"errors"
	"path"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/token"
)

// sentGoroutine is in the Place of a frame that is long gone.
const sentGoroutine = -1

var errSentEarlier = errors.New("this frame sent a message and has moved on, so only its place in the code was kept")

// sentFrames returns the frames that a goroutine had as it sent a message. They have no variables.
func (p *Process) sentFrames(sent *token.Sent) ([]api.Frame, error) {
	s, err := p.tables()
	if err != nil {
		return nil, err
	}
	st := p.newStill(s)
	for _, pc := range sent.Returns {
		for _, f := range stack.FramesAt(s.table, p.ToSymbols(pc)-1) {
			if isHook := strings.HasPrefix(path.Base(f.File), "lull_"); !isHook || len(st.frames) > 0 {
				st.frames = append(st.frames, f)
			}
		}
	}
	if st.id = sentGoroutine; len(st.frames) == 0 || sent.IsCutShort() {
		st.frames = append(st.frames, stack.Frame{Missing: true})
	}
	st.at = new(stack.Position)
	return st.listFrames(api.Detail{}), nil
}
