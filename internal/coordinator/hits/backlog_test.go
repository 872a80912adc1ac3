package hits

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
)

func TestOneHostsBacklogAtATimeWaitsForTheDisk(t *testing.T) {
	file := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer file.Close()
	const hosts = 4
	var commits atomic.Int32
	s := New(file.Through(func(change func(*store.Tx)) error {
		commits.Add(1)
		return file.Update(change)
	}), nil)
	var sending sync.WaitGroup
	for host := range hosts {
		part := hitlog.Part{Run: 1, Through: queuedHits}
		for n := range uint64(queuedHits) {
			part.Items = append(part.Items, hitlog.Item{Number: n + 1, Record: hitlog.Record{Hit: api.Hit{ID: fmt.Sprint(host, "-", n)}}})
		}
		sending.Go(func() { must.Get(s.Exchange(fmt.Sprint(host), hitlog.Message{Parts: []hitlog.Part{part}})) })
	}
	sending.Wait()
	if commits.Load() != hosts || s.Added() != hosts*queuedHits {
		t.Errorf("%d hits came in %d commits", s.Added(), commits.Load())
	}
}

func TestCapturesThatAreSentAheadPassABacklogInTurn(t *testing.T) {
	file := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer file.Close()
	const hosts = 8
	var commits atomic.Int32
	s := New(file.Through(func(change func(*store.Tx)) error {
		commits.Add(1)
		return file.Update(change)
	}), nil)
	defer s.room.enter(queuedHits)()
	var sending sync.WaitGroup
	for host := range hosts {
		large := hitlog.Record{Hit: api.Hit{ID: fmt.Sprint(host)}, Stack: make([]byte, queuedUnlogged*stackBytesPerHit)}
		sending.Go(func() { must.Succeed(t, s.KeepInTurn(fmt.Sprint(host), []hitlog.Record{large})) })
	}
	sending.Wait()
	if commits.Load() != hosts || s.Added() != hosts {
		t.Errorf("%d hits came in %d commits", s.Added(), commits.Load())
	}
}

func TestASnapshotsHitWaitsForNoTurn(t *testing.T) {
	file := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer file.Close()
	s := New(file, nil)
	defer s.room.enter(queuedHits)()
	defer s.unloggedRoom.enter(queuedUnlogged)()
	must.Succeed(t, s.KeepInTurn("h", []hitlog.Record{{Hit: api.Hit{ID: "1", Kind: api.HitSnapshot}}}))
	if s.Added() != 1 {
		t.Error("it is not listed")
	}
}
