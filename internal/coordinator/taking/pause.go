package taking

import (
	"context"
	"errors"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
)

// KeepPause stores some processes as they are in a pause by hand, and lists its hit, which is in the first root.
// It fails unless all are whole. One for which its host has no room is still stored in part, which is the most that can be had.
func (c *Service) KeepPause(ctx context.Context, by floor.Holder, stop uint64, hit api.Hit, roots []Root) (api.Hit, error) {
	if !c.Reach.KnowsAllProcesses() {
		return api.Hit{}, errors.New("a host does not answer, so its processes cannot be copied; see `lull status`")
	}
	hit.Kind = api.HitSnapshot
	begun, err := c.Floor.Ask(floor.KeepPause{Stop: stop, Hit: &floor.Hit{Hit: hit, Holder: by, At: roots[0].request().Start, Reading: roots}}, nil)
	if err != nil {
		return api.Hit{}, err
	}
	hit, err = begun.Job.Await(ctx)
	if err == nil && hit.Note != "" {
		err = fmt.Errorf("hit %s has only a part of it (%s); if that will do, continue without --keep", hit.ID, hit.Note)
	}
	return hit, err
}
