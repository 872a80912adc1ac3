package readers

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// fetchBytesPerSecond takes about a fifth of a core on the host that sends a build.
const fetchBytesPerSecond = 200 << 20

// paced spaces out the parts of one build from one host. They come slowly until somebody waits for the build.
// Then they may take a fifth of a core. If no other build is awaited, they may take a fifth of each idle core.
func (l *Library) paced(build target.BuildID, get builds.Getter) builds.Getter {
	slowPace, pace := rate.NewLimiter(builds.SlowBytesPerSecond, hostapi.BuildPartBytes), rate.NewLimiter(fetchBytesPerSecond, hostapi.BuildPartBytes)
	l.mu.Lock()
	slow := l.slow
	l.mu.Unlock()
	var rushing sync.Once
	return func(ctx context.Context, request hostapi.BuildRequest) (part hostapi.BuildPart, err error) {
		for slow != nil && slow.build == build && slowPace.WaitN(slow.ctx, hostapi.BuildPartBytes) == nil {
			slowly := request
			slowly.IsSlow = true
			part, err = get(ctx, slowly)
			if !part.IsPutOff {
				return part, err
			}
			notify.Sleep(slow.ctx, aheadAge)
		}
		rushing.Do(func() { // the other parts wait, since a full host first slows the clock
			request.Rushes = true
			part, err = get(ctx, request)
		})
		if !request.Rushes {
			_ = pace.WaitN(ctx, hostapi.BuildPartBytes) // the call sees the end of ctx
			part, err = get(ctx, request)
		}
		cores := 1.0
		if l.countAwaited() <= 1 {
			cores = max(cores, part.IdleCores)
		}
		pace.SetLimit(rate.Limit(cores * fetchBytesPerSecond))
		return part, err
	}
}

func (l *Library) countAwaited() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.awaited)
}
