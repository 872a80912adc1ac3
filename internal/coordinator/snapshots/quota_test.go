package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
)

func TestALoweredQuotaHoldsFromTheStart(t *testing.T) {
	dir := t.TempDir()
	open := func(bytes int64) *Store {
		return Open(dir, Limits{Bytes: bytes}, nil, tellNobody, func(_, _, _ string) {})
	}
	s := open(4_000_000)
	for _, hit := range []string{"a1", "a2", "b1", "c1", "d1", "e1"} {
		size := map[string]int{"a1": 60_000, "a2": 60_000, "b1": 98_000}[hit]
		if size == 0 {
			size = 90_000
		}
		must.Succeed(t, put(s, hit[:1], hit, size))
		at := time.Now().Add(time.Duration(len(s.List())-10) * time.Minute) // files' times are too coarse to order them
		must.Succeed(t, os.Chtimes(filepath.Join(dir, s.Find(hit).Name), at, at))
	}
	if got := fmt.Sprint(listed(open(400_000))); got != "[a2 c1 d1 e1]" {
		t.Errorf("the store has %s", got)
	}
}

func TestAFreshSnapshotOutlastsOlderOnesOfLighterUsers(t *testing.T) {
	s := Open(t.TempDir(), Limits{Bytes: 400_000}, nil, tellNobody, quietly)
	must.Succeed(t, put(s, "a", "a1", 50_000))
	s.Find("a1").finished = time.Now().Add(-shortestLife)
	for _, hit := range []string{"b1", "c1", "d1", "e1"} {
		must.Succeed(t, put(s, hit[:1], hit, 95_000))
	}
	if got := fmt.Sprint(listed(s)); got != "[b1 c1 d1 e1]" {
		t.Errorf("the store has %s", got)
	}
}

func TestTheDefaultQuotaFollowsTheDisk(t *testing.T) {
	for room, want := range map[int64]int64{0: 10, 18: 10, 60: 30, 900: 40} {
		if got := defaultQuota(room << 30); got != want<<30 {
			t.Errorf("with room for %d GiB, it is %d bytes", room, got)
		}
	}
	if freeBytes(filepath.Join(t.TempDir(), "snapshots")) == 0 {
		t.Error("a new home's disk has no room")
	}
}
