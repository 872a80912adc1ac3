package blobs

import (
	"context"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/target"
)

// BuildOf returns the build of a binary, or of a part of its source.
func BuildOf(name string) target.BuildID {
	id, _, _ := strings.Cut(path.Base(name), ".")
	return target.BuildID(id)
}

// FetchBuild gets a binary and its source from another coordinator, if they are stored and this disk lacks them.
func (s *Store) FetchBuild(ctx context.Context, build target.BuildID) {
	s.Fetch(ctx, Builds+string(build))
	s.Fetch(ctx, Sources+string(build))
}

// AwaitBuild stores a binary that is on this disk.
func (s *Store) AwaitBuild(ctx context.Context, build target.BuildID) error {
	if s.isAlone() {
		return nil
	}
	return s.Await(ctx, slices.DeleteFunc(s.mirror.list(Builds), func(name string) bool { return BuildOf(name) != build })...)
}

// HasStored reports whether a snapshot's file and its binaries are all stored.
func (s *Store) HasStored(snapshot string, builds []string) bool {
	if s.isAlone() {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for name := range s.copying {
		if strings.HasPrefix(name, Builds) && slices.Contains(builds, string(BuildOf(name))) {
			return false
		}
	}
	return s.entries[Snapshots+snapshot].isStored()
}
