package blobs

import (
	"context"
	"maps"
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

// Unstored returns those of some builds whose binary is not stored, or some of whose source is only on this disk.
func (s *Store) Unstored(builds []string) []string {
	onDisk, isAlone := s.mirror.list(Builds, Sources), s.isAlone()
	hasBinary, hasOneCopy := map[target.BuildID]bool{}, map[target.BuildID]bool{}
	builds = s.unarchived(builds)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.AppendSeq(onDisk, maps.Keys(s.lacking)) {
		switch {
		case !isAlone && !s.entries[name].isStored():
			hasOneCopy[BuildOf(name)] = true
		case strings.HasPrefix(name, Builds):
			hasBinary[BuildOf(name)] = true
		}
	}
	return slices.DeleteFunc(builds, func(build string) bool {
		return hasBinary[target.BuildID(build)] && !hasOneCopy[target.BuildID(build)]
	})
}

func (s *Store) unarchived(builds []string) []string {
	return slices.DeleteFunc(slices.Clone(builds), func(build string) bool { return s.IsArchived(target.BuildID(build)) })
}

// Problem says why the last attempt to store one of some binaries has failed, if it has.
func (s *Store) Problem(builds []string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, c := range s.copying {
		isPart := strings.HasPrefix(name, Builds) && slices.Contains(builds, string(BuildOf(name)))
		if isPart && c.problem != nil {
			return c.problem
		}
	}
	return nil
}

// HasStored reports whether a snapshot's file is stored, unless that is "", with those of its binaries that this disk has.
func (s *Store) HasStored(snapshot string, builds []string) bool {
	if s.isAlone() {
		return true
	}
	builds = s.unarchived(builds)
	hasOneCopy := func(name string) bool { return slices.Contains(builds, string(BuildOf(name))) && !s.IsStored(name) }
	return (snapshot == "" || s.IsStored(Snapshots+snapshot)) && !slices.ContainsFunc(s.mirror.list(Builds), hasOneCopy)
}
