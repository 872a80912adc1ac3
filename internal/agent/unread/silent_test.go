package unread

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// moment is how long a pass may stay off the disk.
const moment = 750 * time.Millisecond

type storedAt chan time.Time

func (storedAt) Read(hostapi.Reading) {}
func (s storedAt) Stored(error)       { s <- time.Now() }

// delaysWithSilentReader returns how long each pass takes to reach the disk, if one comes every 100 ms.
func delaysWithSilentReader(t *testing.T, passes int) (delays []time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
		defer db.Close()
		q := must.Get(Open(Config{
			DB: db, Retry: time.Second,
			Read: func(ctx context.Context, _ []hostapi.Pass) ([]hostapi.Reading, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
		}))
		ctx, stop := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer stop()
		go func() { _ = q.Run(ctx) }()
		var added []time.Time
		stored := make(storedAt, passes)
		for range passes {
			added = append(added, time.Now())
			q.Add(Copy{}, stored)
			time.Sleep(100 * time.Millisecond)
		}
		for _, at := range added {
			delays = append(delays, (<-stored).Sub(at))
		}
	})
	return delays
}

func TestPassesReachTheDiskWhileASilentReaderIsAskedAgain(t *testing.T) {
	for i, delay := range delaysWithSilentReader(t, 100) {
		if firstWait := max(0, readTimeout-time.Duration(i)*100*time.Millisecond); delay > firstWait+moment {
			t.Fatalf("pass %d was off the disk for %v", i+1, delay)
		}
	}
}

func TestASilentReadersFirstPassReachesTheDiskInAMoment(t *testing.T) {
	var showed error
	if delay := delaysWithSilentReader(t, 1)[0]; delay > moment {
		showed = fmt.Errorf("it was off the disk for %v", delay)
	}
	knownbug.Expect(t, "silent-reader-keeps-logpoints-off-disk", showed)
}
