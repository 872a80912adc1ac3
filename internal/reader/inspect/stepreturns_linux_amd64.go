package inspect

import (
	"debug/dwarf"
	"slices"

	"github.com/go-delve/delve/pkg/proc"
)

// What follows a return may be the first instruction of another call, which is inlined.
// The step has not gone into that, so it is shown in the frame that it came back to.

// An activation tells a frame from the others of its goroutine.
type activation struct {
	offset   int64
	instance dwarf.Offset
}

func activationOf(f proc.Stackframe) activation {
	if f.Call.Fn == nil {
		return activation{}
	}
	return activation{f.FrameOffset(), instanceOf(f.Call.Fn)}
}

// noteCallers remembers the frames from a depth on as those that the step may come back to.
func (s *Step) noteCallers(st *still, depth int) {
	s.callers = nil
	for _, f := range st.frames[min(depth, len(st.frames)):] {
		s.callers = append(s.callers, activationOf(f))
	}
}

// depthOfCaller returns how many inlined calls begin where the step has come back to a frame.
func (s *Step) depthOfCaller(st *still) int {
	for depth, f := range st.frames {
		if slices.Contains(s.callers, activationOf(f)) && !isPlumbing(f) {
			return depth
		}
		if !f.Inlined || isRangeBody(f.Call.Fn) {
			break
		}
	}
	return 0
}
