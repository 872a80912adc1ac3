package recovery

import (
	"context"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/target"
)

// Census says what the fleet runs and needs.
func (s *Service) Census() readers.Census {
	census := s.Hosts.Census()
	census.Whole = s.HasEveryHit()
	census.Needed = func(build target.BuildID) bool { return s.isNeeded(build) && !s.Archive.Has(build) }
	return census
}

func (s *Service) isNeeded(build target.BuildID) bool {
	needed, err := s.Hits.Builds()
	return err != nil || slices.Contains(needed, string(build)) || s.Snapshots.Needs(string(build))
}

// ArchiveBuilds has the hosts take the binaries for which the coordinators have no room. It then rests, since it looks at them all.
func (s *Service) ArchiveBuilds(ctx context.Context) {
	const rest = 5 * time.Second
	if census := s.Census(); census.Whole {
		s.Archive.Tidy(ctx, func(build target.BuildID) bool { return census.Running[build] != nil }, s.isNeeded)
	}
	notify.SleepToBeat(ctx, rest)
}

// KeepBlobs has the other coordinators keep the snapshots, and the binaries and source that are needed or running.
// A running build goes ahead of its first hit, so that no stop waits for it.
func (s *Service) KeepBlobs(context.Context) {
	census := s.Census()
	s.Snapshots.TakeArrivals(s.Blobs.Arrivals())
	listed := map[string]bool{}
	for _, kept := range s.Snapshots.Files() {
		listed[blobs.Snapshots+kept.Name] = true
	}
	s.Blobs.Keep(func(name string) bool {
		if strings.HasPrefix(name, blobs.Snapshots) {
			return listed[name]
		}
		build := blobs.BuildOf(name)
		return census.Running[build] != nil || census.Needed(build) || strings.HasPrefix(name, blobs.Sources) && s.isNeeded(build)
	}, census.Whole)
}

// AwaitSnapshots waits a little for those that this coordinator has yet to get.
func (s *Service) AwaitSnapshots(ctx context.Context) {
	s.awaitImport(ctx, ofNotes, ofBuilds, ofSnapshots)
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	s.Blobs.Fetch(ctx, blobs.Snapshots)
}

// MissingSnapshots says why some may be lacking. Those that it does not speak for can be found once it has returned.
func (s *Service) MissingSnapshots() string {
	defer func() { s.Snapshots.TakeArrivals(s.Blobs.Arrivals()) }()
	if s.Blobs.Lacks(blobs.Snapshots) {
		return "snapshots" + onOthers
	}
	awaited := hostsOf(s.unread(ofNotes, ofSnapshots))
	if len(awaited) > 0 {
		awaited = append(awaited, s.unheard()...)
	}
	return notGiven("snapshots", awaited)
}

const onOthers = " may be missing, since this coordinator has yet to fetch some from the others; try again, and see `lull status`"

// MissingBuilds waits a little for the binaries that hosts have in backups, and says why some may be lacking.
func (s *Service) MissingBuilds(ctx context.Context) string {
	s.awaitImport(ctx, ofBuilds)
	if s.Blobs.Lacks(blobs.Builds) {
		return "binaries" + onOthers
	}
	return notGiven("binaries", hostsOf(s.unread(ofBuilds)))
}
