package readers

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

const (
	// spareBytes is the room for builds that nothing needs, in case they run again.
	spareBytes = 1 << 30
	// memory is how long a host is taken to have a build, with no word of it.
	memory = time.Minute
	// fetchAgain is the time between attempts at a build that stored hits need.
	fetchAgain = 5 * time.Second
)

// A Library fetches each build once for the whole fleet, from one of the hosts that have it.
type Library struct {
	ctx      context.Context
	store    *builds.Store
	census   func() Census
	fetching singleflight.Group
	// Copies, if it is set before the first call, has the other coordinators' copies.
	Copies Copies
	// Restore, likewise, puts a build in the store if that has been archived.
	Restore func(context.Context, target.BuildID) error

	mu      sync.Mutex
	holders map[target.BuildID]holding
	pruned  time.Time
	stored  map[target.BuildID]bool      // at the last census
	wanted  map[target.BuildID]time.Time // when a fetch for stored hits last began
	awaited map[target.BuildID]int       // counts the calls that wait for each
	slow    *slowFetch                   // the latest
	synced  sync.Map                     // of target.BuildID
}

// Copies are those of the binaries on other coordinators.
type Copies interface {
	// FetchBuild puts a build in the store, if another coordinator has it.
	FetchBuild(context.Context, target.BuildID)
	// AwaitBuild returns once another coordinator has a build that is in the store.
	AwaitBuild(context.Context, target.BuildID) error
}

type holding struct {
	agents []*rpc.Client
	at     time.Time
	// sightings counts the censuses in a row at which it ran.
	sightings int
	since     time.Time // the first of those
	members   int       // that ran it at the last
}

// Offer says that an agent has a build, which a census may not show yet.
func (l *Library) Offer(build target.BuildID, agent *rpc.Client) {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.holders[build]
	if !slices.Contains(h.agents, agent) {
		h.agents = append(slices.Clip(h.agents), agent)
	}
	h.at = time.Now()
	l.holders[build] = h
}

// follow returns the builds that readers should keep, in order. One that ran only for a moment is not among them.
func (l *Library) follow(census Census) (ready []target.BuildID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for build, agents := range census.Kept {
		if census.Running[build] == nil {
			l.holders[build] = holding{agents: agents, at: now}
		}
	}
	for build, agents := range census.Running {
		h := holding{slices.Concat(agents, census.Kept[build]), now, l.holders[build].sightings + 1, cmp.Or(l.holders[build].since, now), len(agents)}
		if l.holders[build] = h; h.sightings > 1 {
			ready = append(ready, build)
		}
	}
	maps.DeleteFunc(l.holders, func(_ target.BuildID, h holding) bool { return now.Sub(h.at) > memory })
	if census.Whole && now.Sub(l.pruned) > memory {
		l.pruned = now
		go l.store.Prune(spareBytes, func(build target.BuildID) bool { return census.Running[build] != nil || census.Needed(build) })
	}
	slices.Sort(ready)
	return ready
}

// Has reports whether a build was stored at the last census.
func (l *Library) Has(build string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stored[target.BuildID(build)]
}

// lacking returns the builds that stored hits need, and that only hosts have.
func (l *Library) lacking(census Census) []target.BuildID {
	stored := map[target.BuildID]bool{}
	for _, kept := range l.store.List() {
		stored[kept.ID] = true
	}
	l.mu.Lock()
	l.stored = stored
	l.mu.Unlock()
	offered := slices.AppendSeq(slices.Collect(maps.Keys(census.Kept)), maps.Keys(census.Running))
	return slices.DeleteFunc(offered, func(build target.BuildID) bool { return stored[build] || !census.Needed(build) })
}

// fetchSoon begins to fetch builds that nobody has asked for yet, since their hosts may go first.
func (l *Library) fetchSoon(lacking []target.BuildID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.wanted, func(_ target.BuildID, at time.Time) bool { return time.Since(at) > fetchAgain })
	for _, build := range lacking {
		if l.wanted[build].IsZero() {
			l.wanted[build] = time.Now()
			go func() { _, _ = l.FindBuild(l.ctx, build) }() // it is tried again
		}
	}
}

// Gather secures the builds that stored hits need and that would go with a host.
func (l *Library) Gather(ctx context.Context, leaving *rpc.Client) {
	census := l.census()
	for build, keepers := range census.Kept {
		if slices.Contains(keepers, leaving) && census.Needed(build) {
			l.Offer(build, leaving)
			if err := l.Secure(ctx, build); err != nil {
				slog.Warn("a host is leaving with a build that stored hits need", "build", build, "error", err)
			}
		}
	}
}

// Secure returns once a build is on the disk, and on another coordinator's if there is one.
func (l *Library) Secure(ctx context.Context, build target.BuildID) error {
	if _, done := l.synced.Load(build); done && l.Has(string(build)) {
		return nil
	}
	_, err := l.FindBuild(ctx, build)
	if err == nil {
		err = l.store.Sync(build)
	}
	if err == nil && l.Copies != nil {
		err = l.Copies.AwaitBuild(ctx, build)
	}
	if err == nil {
		l.synced.Store(build, true)
	}
	return err
}

// fromHolders calls try with some of the agents that have a build, until one will do.
func (l *Library) fromHolders(build target.BuildID, try func(*rpc.Client) error) error {
	const attempts = 4
	l.mu.Lock()
	agents := slices.Clone(l.holders[build].agents)
	l.mu.Unlock()
	if len(agents) == 0 { // its host may have joined since the last census
		census := l.census()
		agents = slices.Concat(census.Running[build], census.Kept[build])
	}
	rand.Shuffle(len(agents), func(i, j int) { agents[i], agents[j] = agents[j], agents[i] })
	err := errors.New("no host has it")
	for _, agent := range agents[:min(len(agents), attempts)] {
		if err = try(agent); err == nil || isLocal(err) {
			return err
		}
	}
	return rpc.Errorf(rpc.NotFound, "the binary of build %s cannot be had: %v", build, err)
}

// isLocal tells a failure of this machine's disk from an agent's.
func isLocal(err error) bool { return errors.As(err, new(*os.PathError)) }

// FindBuild serves readerapi.FindBuild.
func (l *Library) FindBuild(ctx context.Context, build target.BuildID) (string, error) {
	defer l.hurry(build)()
	return l.awaitFetch(ctx, build)
}

func (l *Library) awaitFetch(ctx context.Context, build target.BuildID) (path string, _ error) {
	select {
	case <-ctx.Done():
		return "", ctx.Err()
	case result := <-l.fetching.DoChan(string(build), func() (any, error) { return l.fetch(build) }):
		if isLocal(result.Err) {
			slog.Warn("cannot store a build, so its hits can be read only while some host has it", "error", result.Err)
			return "", nil
		}
		return result.Val.(string), result.Err
	}
}

func (l *Library) fetch(build target.BuildID) (path string, err error) {
	if l.Copies != nil {
		l.Copies.FetchBuild(l.ctx, build)
	}
	file, err := l.store.Get(build)
	var unrestored error
	if err != nil && l.Restore != nil {
		unrestored = l.Restore(l.ctx, build)
		file, err = l.store.Get(build)
	}
	if err != nil {
		l.synced.Delete(build)
		if err := l.fromHolders(build, func(agent *rpc.Client) error {
			return l.store.Put(build, func(file *os.File) error {
				return builds.Fetch(l.ctx, build, file, l.paced(build, func(ctx context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
					return hostapi.GetBuild.Call(ctx, agent, request)
				}))
			})
		}); err != nil {
			return "", cmp.Or(unrestored, err)
		}
		if file, err = l.store.Get(build); err != nil {
			return "", err
		}
		go func() { // stored hits need it after a loss of power, but no stop waits for the disk
			if err := l.store.Sync(build); err != nil {
				slog.Warn("cannot sync a build", "error", err)
			}
		}()
	}
	return file.Name(), file.Close()
}

// GetBuild serves readerapi.GetBuild. With no copy of its own it passes on a host's.
func (l *Library) GetBuild(ctx context.Context, request hostapi.BuildRequest) (part hostapi.BuildPart, err error) {
	if file, err := l.store.Get(request.Build); err == nil {
		return builds.Part(file, request.Offset)
	}
	err = l.fromHolders(request.Build, func(agent *rpc.Client) (err error) {
		part, err = hostapi.GetBuild.Call(ctx, agent, request)
		return err
	})
	return part, err
}
