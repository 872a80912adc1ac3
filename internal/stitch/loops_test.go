package stitch

import (
	"testing"

	"lull.example/lull/internal/api"
)

func TestOnlyTheLastGoroutineExplainsAnUntracedEnd(t *testing.T) {
	in := func(goroutine int64, function string) api.Frame {
		return api.Frame{Function: function, Place: api.Place{Goroutine: goroutine}}
	}
	applying, untraced := in(1, hashicorpRaft+".(*Raft).runFSM"), api.Frame{Gap: api.GapUntraced}
	for name, c := range map[string]struct {
		frames []api.Frame
		want   api.Loop
	}{
		"no proposer":      {[]api.Frame{in(1, "main.apply"), applying, in(1, "runtime.goexit"), untraced}, api.LoopApply},
		"a batch":          {[]api.Frame{in(1, hashicorpRaft+".(*Raft).run"), untraced}, api.LoopBatch},
		"a known proposer": {[]api.Frame{applying, in(2, "main.serve"), untraced}, ""},
		"another gap":      {[]api.Frame{applying, {Gap: api.GapReturned}}, ""},
		"only a gap":       {[]api.Frame{untraced}, ""},
	} {
		frames := Stack(t.Context(), api.Segment{Frames: c.frames}, nil)
		if got := frames[len(frames)-1].Loop; got != c.want {
			t.Errorf("%s: the loop is %q, want %q", name, got, c.want)
		}
	}
}
