package store

import (
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
)

func TestAStoredWriteDoesNotWaitForLaterOnes(t *testing.T) {
	db := must.Get(Open(filepath.Join(t.TempDir(), "db"), Migration{}))
	defer db.Close()
	begun, release, releaseLater := make(chan struct{}), make(chan struct{}), make(chan struct{})
	defer close(releaseLater)
	db.Post(func(*Tx) { close(begun); <-release }, func(error) {})
	<-begun

	// These share the second transaction. A later write comes during it, and stalls the third.
	const callers = 5
	var stored sync.WaitGroup
	for range callers {
		stored.Go(func() {
			err := db.Update(func(*Tx) { db.Post(func(*Tx) { <-releaseLater }, func(error) {}) })
			if err != nil {
				t.Error(err)
			}
		})
	}
	for queued := 0; queued < 1+callers; runtime.Gosched() {
		db.mu.Lock()
		queued = len(db.waiting)
		db.mu.Unlock()
	}
	close(release)

	returned := make(chan struct{})
	go func() { stored.Wait(); close(returned) }()
	select {
	case <-returned:
	case <-time.After(time.Minute):
		t.Error("the callers still wait")
	}
}
