package readers

// A build's first breakpoint needs its binary and its symbols, which take half a second of CPU time.
// So each build that keeps running is fetched and loaded beforehand, too slowly for any service to feel it.

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

const (
	// aheadAge is how long a build runs before it is fetched ahead. A short job's is never needed, and a service is busy while it starts.
	aheadAge = 10 * time.Second
	// aheadGap is the time between two builds.
	aheadGap = time.Second
)

// A slowFetch is of a build that nobody waits for yet.
type slowFetch struct {
	build target.BuildID
	ctx   context.Context // ends once somebody does
	hurry context.CancelFunc
}

// PrepareAhead fetches and loads the builds that run, one at a time, until ctx ends.
func (p *Pool) PrepareAhead(ctx context.Context) {
	preparedOn := map[target.BuildID]*reader{}
	for ; ctx.Err() == nil; notify.Sleep(ctx, aheadGap) {
		members := p.settledBuilds()
		maps.DeleteFunc(preparedOn, func(build target.BuildID, _ *reader) bool { return members[build] == 0 })
		build, r := p.nextToPrepare(members, preparedOn)
		if r == nil {
			continue
		}
		preparedOn[build] = r // after a failure, its first breakpoint does the work
		path, err := p.fetchSlowly(ctx, build)
		if err == nil && path != "" {
			_, err = readerapi.Prepare.Call(ctx, r.client, build)
		}
		if err != nil && ctx.Err() == nil {
			slog.Info("cannot prepare a build ahead of its first breakpoint", "build", build, "error", err)
		}
	}
}

// settledBuilds counts the processes of each build that has run for aheadAge.
func (l *Library) settledBuilds() map[target.BuildID]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	members := map[target.BuildID]int{}
	for build, h := range l.holders {
		if h.members > 0 && h.at.Sub(h.since) >= aheadAge {
			members[build] = h.members
		}
	}
	return members
}

// nextToPrepare returns the build with the most processes that its reader has not prepared, and that reader. It is nil if there is none.
func (p *Pool) nextToPrepare(members map[target.BuildID]int, preparedOn map[target.BuildID]*reader) (next target.BuildID, on *reader) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for build, count := range members {
		r := p.readerOf(build)
		if r != preparedOn[build] && count > members[next] {
			next, on = build, r
		}
	}
	return next, on
}

func (l *Library) fetchSlowly(ctx context.Context, build target.BuildID) (path string, _ error) {
	slow := &slowFetch{build: build}
	slow.ctx, slow.hurry = context.WithCancel(ctx)
	defer slow.hurry()
	l.mu.Lock()
	l.slow = slow
	if l.awaited[build] > 0 {
		slow.hurry()
	}
	l.mu.Unlock()
	return l.awaitFetch(ctx, build)
}

// hurry says that somebody waits for a build, until done is called.
func (l *Library) hurry(build target.BuildID) (done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.slow != nil && l.slow.build == build {
		l.slow.hurry()
	}
	l.awaited[build]++
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.awaited[build]--
		if l.awaited[build] == 0 {
			delete(l.awaited, build)
		}
	}
}
