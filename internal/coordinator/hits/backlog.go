package hits

import (
	"context"

	"golang.org/x/sync/semaphore"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitlog"
)

// queuedHits is how many hits may wait for the disk at a time, which takes about 0.1 s to store them. After an outage every
// host has a backlog. The rest of those wait here, so that a user's command or a stop does not queue behind them all.
const queuedHits = 2000

// stackBytesPerHit is how many bytes of a stack take as long to store as one hit.
const stackBytesPerHit = 2 << 10

// queuedUnlogged is queuedHits for the hits that come outside their hosts' logs. They have a queue of their own, so that
// they pass a backlog. It is short, or with many hosts they would take the disk from the backlog and from commands.
const queuedUnlogged = queuedHits / 10

func weightOf(record hitlog.Record) int64 {
	return 1 + int64(len(record.Stack)+len(record.Message)+record.Batch.Bytes())/stackBytesPerHit
}

// awaitRoom waits for a message's turn.
func (s *Store) awaitRoom(message hitlog.Message) (done func()) {
	var weight int64
	for _, part := range message.Parts {
		for _, item := range part.Items {
			weight += weightOf(item.Record)
		}
	}
	return s.room.enter(weight)
}

// KeepInTurn is Keep for the hits that a host sends outside its log. A snapshot's hit is small and its user waits for it, so it needs no turn.
func (s *Store) KeepInTurn(host string, records []hitlog.Record) error {
	if len(records) == 1 && records[0].Kind == api.HitSnapshot {
		return s.Keep(host, records...)
	}
	var weight int64
	for _, record := range records {
		if err := s.secure(host, &record); err != nil {
			return err
		}
		weight += weightOf(record)
	}
	defer s.unloggedRoom.enter(weight)()
	return s.Keep(host, records...)
}

// A room is a share of the disk's queue.
type room struct {
	free *semaphore.Weighted
	size int64
}

func newRoom(size int64) room { return room{semaphore.NewWeighted(size), size} }

// enter waits for some hits' turn. If they are more than the room takes, they go alone.
func (r room) enter(weight int64) (leave func()) {
	weight = min(weight, r.size)
	_ = r.free.Acquire(context.Background(), weight) // it fails only with its context
	return func() { r.free.Release(weight) }
}
