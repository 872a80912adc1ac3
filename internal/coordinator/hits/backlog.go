package hits

import (
	"context"

	"lull.example/lull/internal/hitlog"
)

// queuedHits is how many hits may wait for the disk at a time, which takes about 0.1 s to store them. After an outage every
// host has a backlog. The rest of those wait here, so that a user's command or a stop does not queue behind them all.
const queuedHits = 2000

// stackBytesPerHit is how many bytes of a stack take as long to store as one hit.
const stackBytesPerHit = 2 << 10

// awaitRoom waits for a message's turn. One that is larger than the queue goes alone.
func (s *Store) awaitRoom(message hitlog.Message) (done func()) {
	var weight int64
	for _, part := range message.Parts {
		for _, item := range part.Items {
			weight += 1 + int64(len(item.Record.Stack)+len(item.Record.Message))/stackBytesPerHit
		}
	}
	weight = min(weight, queuedHits)
	_ = s.room.Acquire(context.Background(), weight) // it fails only with its context
	return func() { s.room.Release(weight) }
}
