package reader

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/spill"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

const (
	// idleLife is how long a build that nothing runs stays loaded after its last use.
	idleLife = 5 * time.Minute
	// In a reader with many builds, only the keptRetired most recently used of those stay that long. The others go after retiredLife.
	keptRetired = 3
	retiredLife = 5 * time.Second
	// trimPeriod is how often builds are dropped, and the pages that readings have mapped are given back.
	trimPeriod = time.Second
)

// A shelf has the builds that are in use.
type shelf struct {
	ctx         context.Context
	coordinator *rpc.Client
	home        home.Home // which has the coordinator's builds, if the two share it
	cache       *inspect.Cache

	mu      sync.Mutex
	builds  map[target.BuildID]*shelved
	running []target.BuildID
}

type shelved struct {
	opened chan struct{} // closed once Build or err is set
	*inspect.Build
	err       error
	preparing sync.Once // see prepareForHits
	used      time.Time // guarded by shelf.mu
}

func newShelf(ctx context.Context, coordinator *rpc.Client, h home.Home) *shelf {
	s := &shelf{ctx: ctx, coordinator: coordinator, home: h, cache: inspect.NewCache(proc.Memory() / 2), builds: map[target.BuildID]*shelved{}}
	s.cache.SpillTo(h.Path("."))
	go func() {
		for ; ctx.Err() == nil; notify.Sleep(ctx, trimPeriod) {
			s.dropIdle()
			s.cache.Trim()
		}
	}()
	return s
}

// get returns a build, and fetches it if it must.
func (s *shelf) get(ctx context.Context, id target.BuildID) (*shelved, error) {
	s.mu.Lock()
	entry := s.builds[id]
	if entry == nil {
		entry = &shelved{opened: make(chan struct{})}
		s.builds[id] = entry
		go s.open(id, entry)
	}
	entry.used = time.Now()
	s.mu.Unlock()
	if err := notify.Await(ctx, entry.opened); err != nil {
		return nil, err
	}
	return entry, entry.err
}

func (s *shelf) open(id target.BuildID, entry *shelved) {
	defer close(entry.opened)
	file, err := s.fetch(id)
	if err == nil {
		entry.Build, err = s.cache.Open(file)
	}
	if rpc.CodeOf(err) == rpc.Unavailable { // that code would say that this reader is
		err = rpc.Errorf(rpc.Failed, "fetching the binary: %v", err)
	}
	if entry.err = err; err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.builds, id)
	}
}

func (s *shelf) fetch(id target.BuildID) (*os.File, error) {
	path, err := readerapi.FindBuild.Call(s.ctx, s.coordinator, id)
	if err != nil {
		return nil, err
	}
	if file, err := os.Open(filepath.Join(s.home.Builds(), filepath.Base(path))); err == nil && path != "" {
		return file, nil
	}
	if s.cache.Spills() {
		const usualSize = 256 << 20
		if file, err := spill.NewFile(s.home.Path("."), usualSize); err == nil && s.fetchInto(file, id) == nil {
			return file, nil
		}
	}
	file, err := proc.MemoryFile(string(id))
	if err != nil {
		return nil, err
	}
	return file, s.fetchInto(file, id)
}

// fetchInto closes the file if it fails.
func (s *shelf) fetchInto(file *os.File, id target.BuildID) error {
	err := builds.Fetch(s.ctx, id, file, func(ctx context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
		return readerapi.GetBuild.Call(ctx, s.coordinator, request)
	})
	if err != nil {
		file.Close()
	}
	return err
}

// keep names the builds that run. Once one of them is loaded, it stays.
func (s *shelf) keep(running []target.BuildID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = running
}

// dropIdle unloads builds that run no more, so that redeploys do not add up.
func (s *shelf) dropIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	var retired []target.BuildID
	for id, entry := range s.builds {
		select {
		case <-entry.opened:
			if !slices.Contains(s.running, id) {
				retired = append(retired, id)
			}
		default:
		}
	}
	slices.SortFunc(retired, func(a, b target.BuildID) int { return s.builds[b].used.Compare(s.builds[a].used) })
	for i, id := range retired {
		if idle := time.Since(s.builds[id].used); idle > idleLife || i >= keptRetired && idle > retiredLife && s.cache.Spills() {
			s.builds[id].Unload()
			delete(s.builds, id)
		}
	}
}
