package hits

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
)

// MarkStoring marks the hits whose stacks need a build that unstored returns.
func (s *Store) MarkStoring(hits []api.Hit, unstored func(builds []string) []string) error {
	if len(hits) == 0 {
		return nil
	}
	needed, err := s.Builds()
	if len(needed) == 0 {
		return err
	}
	awaited := unstored(needed)
	if len(awaited) == 0 {
		return nil
	}
	isAwaited := func(build string) bool { return slices.Contains(awaited, build) }
	return s.db.View(func(tx *store.Tx) {
		for i, hit := range hits {
			hits[i].Storing = hit.Storing || hit.Kind != api.HitLog && slices.ContainsFunc(hitlog.BuildsOf(tx, hit.ID), isAwaited)
		}
	})
}
