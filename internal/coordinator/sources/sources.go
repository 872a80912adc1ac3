// Package sources keeps the source of the builds that stored hits and snapshots are read with.
package sources

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/coordinator/recovery"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

const (
	// sourcesPerSecond keeps the files from costing their host more than a few percent of a core.
	sourcesPerSecond, sourcesAtFirst = 200, 50
	sourcesAgain                     = 5 * time.Second
	sourcesPrunePeriod               = time.Minute
)

// A Service copies the source of plain builds while they run, or just after, since their stored hits cannot be read without it.
type Service struct {
	Store     builds.Sources
	Orders    *intents.Book
	Hosts     *hosts.Table
	Hits      *hits.Store
	Snapshots *snapshots.Store
	Readers   *readers.Pool
	Recovery  *recovery.Service
	Blobs     *blobs.Store
	Reach     *reach.Service

	begun  sync.Map // by build that is being kept, or has been: a channel that is closed once that attempt has ended
	late   sync.Map // by build: the incarnation whose host no longer knew where to look
	pruned time.Time
}

// Look begins on the builds that have a stored hit or a snapshot, or may get one. It is for one goroutine.
func (c *Service) Look(ctx context.Context) {
	needed, _ := c.Hits.Builds() // a damaged file restarts the coordinator
	needed = append(needed, c.Snapshots.Needed()...)
	groups := map[string]bool{}
	for intent := range maps.Values(c.Orders.Get().Intents.ByID) {
		groups[intent.Group] = true
	}
	isNew := func(p api.Process) bool {
		_, begun := c.begun.Load(p.Build)
		return !begun && p.Build != ""
	}
	for _, process := range c.Hosts.Residents(func(p api.Process) bool {
		return isNew(p) && (groups[p.Group] || groups[api.AnyGroup] || slices.Contains(needed, p.Build))
	}) {
		c.begin(ctx, process)
	}
	seen := map[string]bool{}
	for _, process := range c.Hosts.Ended(func(p api.Process) bool { return isNew(p) && slices.Contains(needed, p.Build) }) {
		if late, _ := c.late.Load(process.Build); !seen[process.Build] && late != process.Incarnation {
			c.begin(ctx, process)
		}
		seen[process.Build] = true
	}
	if time.Since(c.pruned) > sourcesPrunePeriod && c.Recovery.HasEveryHit() {
		c.pruned = time.Now()
		c.prune()
	}
}

func (c *Service) begin(ctx context.Context, process hosts.Resident) {
	if process.Link.Ctx.Err() != nil {
		return
	}
	ended := make(chan struct{})
	if _, begun := c.begun.LoadOrStore(process.Build, ended); begun {
		return
	}
	go func() {
		err := c.keep(ctx, process)
		close(ended)
		if err == nil {
			return
		}
		if rpc.CodeOf(err) == rpc.NotFound {
			c.late.Store(process.Build, process.Incarnation)
		}
		notify.Sleep(ctx, sourcesAgain)
		c.begun.Delete(process.Build)
	}()
}

// Await waits until a build's source has been copied, as far as it can be. The copying lasts until term ends.
func (c *Service) Await(ctx, term context.Context, build string) error {
	for _, process := range c.Hosts.Residents(func(p api.Process) bool { return p.Build == build }) {
		c.begin(term, process)
	}
	if ended, begun := c.begun.Load(build); begun {
		return notify.Await(ctx, ended.(chan struct{}))
	}
	return nil
}

func (c *Service) keep(ctx context.Context, process hosts.Resident) error {
	build := target.BuildID(process.Build)
	c.Blobs.FetchBuild(ctx, build)
	if c.Store.Has(build, builds.LibrarySource) {
		return nil
	}
	list, err := reach.Read(ctx, c.Reach, readerapi.ListSources, process, api.None{})
	if err != nil {
		return err
	}
	pace := rate.NewLimiter(sourcesPerSecond, sourcesAtFirst)
	keepPart := func(part builds.SourcePart, files []target.SourceQuery) error {
		s := search{ask: askForSource, first: process}
		s.add(c.Hosts.Residents(func(p api.Process) bool { return p.Build == process.Build }))
		return c.Store.Keep(build, part, files, func(query target.SourceQuery) (string, bool, error) {
			_ = pace.Wait(ctx) // the call sees the end of ctx
			return s.find(ctx, query)
		})
	}
	if err := keepPart(builds.OwnSource, list.Own); err != nil {
		return err
	}
	return keepPart(builds.LibrarySource, list.Libraries)
}

func askForSource(ctx context.Context, process hosts.Resident, query target.SourceQuery) (string, error) {
	return hosts.Ask(ctx, hostapi.FindSource, process, hostapi.FindSourceRequest{Incarnation: process.Incarnation, Query: query})
}

// prune lets a build's source go with its binary.
func (c *Service) prune() {
	census := c.Recovery.Census()
	c.Store.Prune(func(build target.BuildID) bool {
		if c.Readers.Has(string(build)) || census.Running[build] != nil || census.Needed(build) {
			return true
		}
		c.begun.Delete(string(build))
		c.late.Delete(string(build))
		return false
	})
}

func (c *Service) GetSource(ctx context.Context, request readerapi.KeptSource) (string, error) {
	c.Blobs.FetchBuild(ctx, request.Build)
	return c.Store.Get(request.Build, request.File)
}
