package stacks

import (
	"slices"
	"strconv"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/snapshot"
)

// A live `set` changes a process in a way that its earlier snapshots cannot know of. So no private step from those has happened for certain.

// lastSets has the fleet time of the latest live `set` in each process, by its incarnation.
var lastSets = store.Table[time.Time]("last-sets")

func setKey(incarnation uint64) string { return strconv.FormatUint(incarnation, 16) }

// noteSet must return before the process is changed.
func (c *Service) noteSet(incarnation uint64) error {
	const clockError = time.Second // far more than a host's clock differs from the coordinator's idea of it
	return lastSets.Save(c.DB, setKey(incarnation), c.fleetTime().Add(clockError))
}

// longestStretch is more fleet time than a request needs to run all that its private steps can call certain.
// Those are at most 400 million instructions, with no wait among them.
const longestStretch = time.Second

// DoubtOf returns the edge at which all private steps from a moment begin, or "" if they can be said to have happened.
// They cannot once a live `set` has changed one of its processes or its checkpoints', nor while the real request is held where one still could.
func (c *Service) DoubtOf(moment *snapshot.Moment, checkpoints snapshot.Checkpoints) (string, error) {
	if c.SavedDoubt != "" {
		return c.SavedDoubt, nil
	}
	// The holds come first. A `set` is noted before its hold ends, so it is seen one way or the other.
	_, stops := c.parkedHits()
	isHeld := len(c.Floor.State().Holds) > 0 && c.fleetTime().Sub(moment.Hit.Time) < checkpoints.Lasted+longestStretch || slices.ContainsFunc(stops, func(stop *Stop) bool {
		return stop.At.Incarnation == moment.Incarnation && stop.Goroutine == moment.Hit.Goroutine
	})
	members := slices.Clone(moment.Members)
	for _, each := range checkpoints.List {
		members = append(members, each.Member)
	}
	for _, member := range members {
		last, err := lastSets.Load(c.DB, setKey(member.Process.Incarnation))
		if err != nil || !last.IsZero() && !last.Before(moment.Hit.Time) {
			return "may have met a later `set` in its process", err
		}
	}
	if isHeld {
		return "is held by a live stop, at which a `set` could still change it", nil
	}
	return "", nil
}

func (c *Service) fleetTime() time.Time { return time.Now().Add(-c.Clock.Status().Lag) }
