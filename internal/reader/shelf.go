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
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

// idleLife is how long a build that nothing runs stays loaded after its last use.
const idleLife = 5 * time.Minute

// A shelf has the builds that are in use.
type shelf struct {
	ctx         context.Context
	coordinator *rpc.Client
	dir         string // where the coordinator's builds are, if it has this home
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

func newShelf(ctx context.Context, coordinator *rpc.Client, dir string) *shelf {
	s := &shelf{ctx: ctx, coordinator: coordinator, dir: dir, cache: inspect.NewCache(proc.Memory() / 2), builds: map[target.BuildID]*shelved{}}
	go func() {
		for ; ctx.Err() == nil; notify.Sleep(ctx, idleLife/5) {
			s.dropIdle()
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
	if file, err := os.Open(filepath.Join(s.dir, filepath.Base(path))); err == nil && path != "" {
		return file, nil
	}
	file, err := proc.MemoryFile(string(id))
	if err != nil {
		return nil, err
	}
	return file, builds.Fetch(s.ctx, id, file, func(ctx context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
		return readerapi.GetBuild.Call(ctx, s.coordinator, request)
	})
}

// keep names the builds that run. Once one of them is loaded, it stays.
func (s *shelf) keep(running []target.BuildID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = running
}

func (s *shelf) dropIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, entry := range s.builds {
		select {
		case <-entry.opened:
			if time.Since(entry.used) > idleLife && !slices.Contains(s.running, id) {
				entry.Unload()
				delete(s.builds, id)
			}
		default:
		}
	}
}
