// Package store is Fernhill's transactional store. A client locks a slot, does
// its work, and commits a write. A lock held past LockLimit aborts its transaction.
package store

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lull.example/fernhill/internal/message"
)

// LockLimit is the longest that a transaction may hold its lock.
const LockLimit = 200 * time.Millisecond

// ErrAborted is the answer to a commit that came too late.
var ErrAborted = status.Errorf(codes.Aborted, "the transaction held its lock for more than %v", LockLimit)

// A Store is safe for concurrent use.
type Store interface {
	// Lock waits until the slot is free, and begins a transaction that holds it.
	Lock(context.Context, message.Slot) (message.Transaction, error)
	// Commit returns once the write is durable, and frees the lock.
	Commit(context.Context, message.Commit) (message.Done, error)
	// List returns the orders that are saved in a span.
	List(context.Context, message.Span) ([]uint64, error)
}
