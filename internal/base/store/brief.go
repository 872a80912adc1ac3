package store

import "time"

// briefWait is far longer than a write takes on a sound disk.
const briefWait = 500 * time.Millisecond

// StallLimit is far longer than a write takes even on a busy disk.
const StallLimit = 5 * time.Second

// UpdateBriefly is Post, and waits like Update unless the disk has stalled.
func (db *DB) UpdateBriefly(change func(*Tx), done func(error)) {
	over := make(chan struct{})
	db.Post(change, func(err error) {
		done(err)
		close(over)
	})
	db.stall.Await(over, briefWait)
}

// HasStalled reports whether a commit has been under way for over some time.
func (db *DB) HasStalled(limit time.Duration) bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	return !db.began.IsZero() && time.Since(db.began) > limit
}
