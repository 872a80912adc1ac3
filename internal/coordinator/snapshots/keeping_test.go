package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/snapshot"
)

// finish leaves a snapshot of ann's unconfirmed.
func finish(t *testing.T, s *Store, hit string, size, dropped int) *Kept {
	k := must.Get(s.Begin("ann"))
	k.Moments = []snapshot.Moment{{Hit: api.Hit{ID: hit}}}
	s.Drop(k, must.Get(s.Append(k, make([]byte, dropped))))
	must.Get(s.reserve(k, int64(size))) // which takes no room on the test's disk
	must.Succeed(t, s.Finish(k))
	return k
}

func TestOlderSnapshotsGoOnlyForOneThatIsSafe(t *testing.T) {
	s := Open(t.TempDir(), Limits{Bytes: 400_000}, nil, tellNobody, quietly)
	must.Succeed(t, put(s, "ann", "old", 45_000))
	must.Succeed(t, put(s, "ann", "stop", 10_000))
	first, second := s.Find("stop"), finish(t, s, "stop", 60_000, 0)
	s.Confirm(func(*Kept) bool { return false })
	must.Succeed(t, s.Remove(second, "", ""))
	if got := fmt.Sprint(listed(s)); got != "[old stop]" || s.Find("stop") != first {
		t.Fatalf("after one that was never safe, the store has %s", got)
	}
	must.Succeed(t, put(s, "ann", "stop", 60_000))
	if got := fmt.Sprint(listed(s)); got != "[stop]" || s.Find("stop") == first {
		t.Errorf("after one that is safe, the store has %s", got)
	}
}

func TestAReplacementGoesOnAfterARestart(t *testing.T) {
	s := Open(t.TempDir(), Limits{}, nil, tellNobody, quietly)
	must.Succeed(t, put(s, "ann", "stop", 10))
	newer := finish(t, s, "stop", 10, 0)
	s = Open(s.dir, Limits{}, nil, tellNobody, quietly)
	if s.Confirm(func(*Kept) bool { return true }); len(s.List()) != 1 || s.Find("stop").Name != newer.Name {
		t.Errorf("the store has %s, or finds the older one", listed(s))
	}
}

func TestTheDefaultQuotaNeverFalls(t *testing.T) {
	db := storetest.Open(t)
	s := Open(t.TempDir(), Limits{}, nil, tellNobody, quietly)
	s.limits.Bytes = 100 << 30 // more than any disk gives
	must.Succeed(t, s.RecallQuota(db))
	db.Settle()
	finish(t, s, "a", 7<<30, 0)
	finish(t, s, "b", 7<<30, 0)
	s = Open(s.dir, Limits{}, nil, tellNobody, quietly)
	must.Succeed(t, s.RecallQuota(db))
	must.Succeed(t, put(s, "ann", "c", 10))
	if got := fmt.Sprint(listed(s)); got != "[a b c]" {
		t.Errorf("the store has %s", got)
	}
}

func TestACopiedSnapshotKeepsItsSizeAndAge(t *testing.T) {
	s, dir := Open(t.TempDir(), Limits{}, nil, tellNobody, quietly), t.TempDir()
	k := finish(t, s, "hit", 1000, 1<<20)
	must.Succeed(t, os.WriteFile(filepath.Join(dir, k.Name), must.Get(os.ReadFile(s.path(k))), 0o600))
	copied := Open(dir, Limits{}, nil, tellNobody, quietly)
	if got, want := copied.Describe(copied.Find("hit")), s.Describe(k); got.Bytes != want.Bytes || !got.Expires.Equal(want.Expires) {
		t.Errorf("it has %d bytes until %v, and had %d until %v", got.Bytes, got.Expires, want.Bytes, want.Expires)
	}
}
