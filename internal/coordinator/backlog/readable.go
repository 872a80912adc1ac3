package backlog

import (
	"context"
	"sync"

	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
)

// A Readable snapshot has all its copies, though some may still be on their hosts.
type Readable struct {
	// Draft is its unfinished file. Only its Name, Owner and Readers may be used.
	Draft  *snapshots.Kept
	Moment snapshot.Moment
	// Stack is stored with its hit meanwhile. It is nil if the hit's own process gave no image.
	Stack image.Stack
	// StackStored lets the first reading of the stack wait for that.
	StackStored sync.Once
	// Locate says where one of its processes is now. A copy leaves its host only once this gives the file.
	Locate func(incarnation uint64) (readerapi.Kept, error)
	// Checkpoints returns those of its request so far. It waits a little for a request that has not ended.
	Checkpoints func(context.Context) snapshot.Checkpoints
}

// Show lets a snapshot be read, until hide is called.
func (b *Backlog) Show(r *Readable) (hide func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.readable == nil {
		b.readable = map[string]*Readable{}
	}
	b.readable[r.Moment.Hit.ID] = r
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.readable, r.Moment.Hit.ID)
	}
}

// Find returns the readable snapshot of a hit, or nil if it has none or that has been stored.
func (b *Backlog) Find(hit string) *Readable {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.readable[hit]
}

// Shown returns the ids of the hits that Find finds.
func (b *Backlog) Shown() (hits []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for hit := range b.readable {
		hits = append(hits, hit)
	}
	return hits
}
