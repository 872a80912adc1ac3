package stacks

import (
	"strconv"
	"time"

	"lull.example/lull/internal/base/store"
)

// A live `set` changes a process in a way that its earlier snapshots cannot know of. So no private step from those has happened for certain.

// lastSets has the fleet time of the latest live `set` in each process, by its incarnation.
var lastSets = store.Table[time.Time]("last-sets")

func setKey(incarnation uint64) string { return strconv.FormatUint(incarnation, 16) }

// noteSet must return before the process is changed.
func (c *Service) noteSet(incarnation uint64) error {
	const clockError = time.Second // far more than a host's clock differs from the coordinator's idea of it
	return lastSets.Save(c.DB, setKey(incarnation), time.Now().Add(clockError-c.Clock.Status().Lag))
}

// wasSetSince reports whether a process may have been changed by a live `set` since a fleet time.
func (c *Service) wasSetSince(incarnation uint64, since time.Time) (bool, error) {
	last, err := lastSets.Load(c.DB, setKey(incarnation))
	return !last.IsZero() && !last.Before(since), err
}
