package readers

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// In a bubble, time passes only while everything waits.
func TestABuildComesSlowlyUntilSomebodyWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(t.Context(), builds.Open(t.TempDir()), nil).Library
		l.slow = &slowFetch{build: "a"}
		l.slow.ctx, l.slow.hurry = context.WithCancel(t.Context())
		var slowParts, rushes int
		get := l.paced("a", func(_ context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
			if request.IsSlow {
				slowParts++
			}
			if request.Rushes {
				rushes++
			}
			return hostapi.BuildPart{IdleCores: 3}, nil
		})
		const settling, parts = 3, 100
		expectPace := func(when string, bytesPerSecond float64) {
			var began time.Time
			for i := range settling + parts {
				if i == settling {
					began = time.Now()
				}
				must.Get(get(t.Context(), hostapi.BuildRequest{}))
			}
			if got := parts * hostapi.BuildPartBytes / time.Since(began).Seconds(); got < 0.99*bytesPerSecond || got > 1.01*bytesPerSecond {
				t.Errorf("%s it came at %.0f bytes a second, and not %.0f", when, got, bytesPerSecond)
			}
		}
		otherIsDone := l.hurry("b")
		expectPace("while only another was awaited", builds.SlowBytesPerSecond)
		l.hurry("a")
		expectPace("while both were", fetchBytesPerSecond)
		otherIsDone()
		expectPace("while it alone was", 3*fetchBytesPerSecond)
		if slowParts != settling+parts || rushes != 1 {
			t.Errorf("its host was told of %d slow parts and %d rushes", slowParts, rushes)
		}
	})
}

func TestABuildThatItsHostPutsOffComesOnceSomebodyWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(t.Context(), builds.Open(t.TempDir()), nil).Library
		l.slow = &slowFetch{build: "a"}
		l.slow.ctx, l.slow.hurry = context.WithCancel(t.Context())
		get := l.paced("a", func(_ context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
			return hostapi.BuildPart{IsPutOff: request.IsSlow}, nil
		})
		const awaitedAfter = 5*aheadAge + aheadAge/2
		began := time.Now()
		time.AfterFunc(awaitedAfter, func() { l.hurry("a") })
		if part := must.Get(get(t.Context(), hostapi.BuildRequest{})); part.IsPutOff || time.Since(began) != awaitedAfter {
			t.Errorf("got %+v after %v", part, time.Since(began))
		}
	})
}

func TestBuildsThatKeepRunningArePreparedOnceForEachReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := New(t.Context(), builds.Open(t.TempDir()), nil)
		p.readers = []*reader{{ctx: t.Context()}}
		running := map[target.BuildID][]*rpc.Client{"rare": {nil}, "common": {nil, nil}, "job": {nil, nil, nil}}
		p.follow(Census{Running: running})
		delete(running, "job")
		time.Sleep(aheadAge)
		p.follow(Census{Running: running})
		preparedOn := map[target.BuildID]*reader{}
		for range 2 {
			for _, want := range []target.BuildID{"common", "rare", ""} {
				build, r := p.nextToPrepare(p.settledBuilds(), preparedOn)
				if build != want {
					t.Errorf("the next is %q, and not %q", build, want)
				}
				preparedOn[build] = r
			}
			p.readers = []*reader{{ctx: t.Context()}}
		}
	})
}
