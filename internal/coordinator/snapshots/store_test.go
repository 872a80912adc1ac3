package snapshots

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

func put(s *Store, owner, hit string, size int) error {
	k := must.Get(s.Begin(owner))
	k.Moments = []snapshot.Moment{{Hit: api.Hit{ID: hit}}}
	_, err := s.Append(k, make([]byte, size))
	if err == nil {
		err = s.Finish(k)
	}
	if err != nil {
		_ = s.Remove(k, "", "") // a draft's never fails
	}
	s.Confirm(func(*Kept) bool { return true })
	return err
}

func listed(s *Store) (hits []string) {
	for _, k := range s.List() {
		hits = append(hits, k.ID())
	}
	return hits
}

func TestQuotas(t *testing.T) {
	dir, audited := t.TempDir(), 0
	open := func() *Store {
		return Open(dir, Limits{Bytes: 400_000}, nil, tellNobody, func(_, _, _ string) { audited++ })
	}
	s := open()
	for _, step := range []struct {
		hit  string // its owner's initial, and a number
		size int
		want string
	}{
		{"a1", 40_000, "[a1]"},
		{"a2", 40_000, "[a1 a2]"},
		{"a3", 40_000, "[a2 a3]"}, // over a's quarter
		{"b1", 49_000, "[a2 a3 b1]"},
		{"b2", 49_000, "[a2 a3 b1 b2]"},
		{"c1", 90_000, "[a2 a3 b1 b2 c1]"},
		{"d1", 90_000, "[a2 a3 b1 b2 c1 d1]"},
		{"e1", 60_000, "[a2 a3 b2 c1 d1 e1]"},  // over the whole, and b has the most
		{"e2", 100_001, "[a2 a3 b2 c1 d1 e1]"}, // too large alone
	} {
		err := put(s, step.hit[:1], step.hit, step.size)
		if got := fmt.Sprint(listed(s)); got != step.want || (err != nil) != (step.hit == "e2") {
			t.Fatalf("after %s the store has %s (%v), want %s", step.hit, got, err, step.want)
		}
	}
	must.Get(s.Begin("f")) // as if the coordinator died now
	if s = open(); len(s.List()) != 6 || len(must.Get(os.ReadDir(dir))) != 6 || s.Find("e1") == nil {
		t.Fatalf("after a restart the store has %v", listed(s))
	}
	if s.Expire(time.Now().Add(defaultLife - time.Minute)); len(s.List()) != 6 {
		t.Fatalf("before their time, only %v are left", listed(s))
	}
	if s.Expire(time.Now().Add(defaultLife + time.Minute)); len(must.Get(os.ReadDir(dir))) != 0 || len(s.byName) != 0 || audited != 8 {
		t.Fatalf("after their time %v are left, and %d removals were audited", listed(s), audited)
	}
}

func TestADamagedFileCostsOnlyItself(t *testing.T) {
	dir := t.TempDir()
	s := Open(dir, Limits{}, nil, tellNobody, nil)
	for _, hit := range []string{"cut", "whole"} {
		if err := put(s, "ada", hit, 100); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Truncate(filepath.Join(dir, s.Find("cut").Name), 120); err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(listed(Open(dir, Limits{}, nil, tellNobody, nil))); got != "[whole]" {
		t.Errorf("the store has %s", got)
	}
}

func TestTheDiskIsNotFilled(t *testing.T) {
	if err := checkRoom(t.TempDir(), 1<<60); err == nil || !strings.Contains(err.Error(), "snapshots leave it") {
		t.Errorf("got %v", err)
	}
}

func quietly(_, _, _ string) {}

func TestAKeepThatFailsCostsNoOther(t *testing.T) {
	s := Open(t.TempDir(), Limits{Bytes: 4 << 20}, nil, tellNobody, quietly)
	for _, hit := range []string{"a1", "a2", "a3"} {
		must.Succeed(t, put(s, "a", hit, 200<<10))
	}
	fill := func(k *Kept) (blocks []snapshot.Block) {
		for {
			places, err := s.Append(k, make([]byte, 64<<10))
			if err != nil {
				return blocks
			}
			blocks = append(blocks, places...)
		}
	}
	k := must.Get(s.Begin("a"))
	fill(k)
	must.Succeed(t, s.Remove(k, "", ""))
	if fmt.Sprint(listed(s)) != "[a1 a2 a3]" {
		t.Fatalf("after a snapshot that was too large, the store has %v", listed(s))
	}

	// Nor does a process that did not fit in one that is kept.
	k = must.Get(s.Begin("a"))
	k.Moments = []snapshot.Moment{{Hit: api.Hit{ID: "a4"}}}
	s.Drop(k, fill(k))
	kept := must.Get(s.Append(k, []byte("kept")))[0]
	must.Succeed(t, s.Finish(k))
	s = Open(s.dir, s.limits, nil, tellNobody, quietly)
	must.Succeed(t, put(s, "a", "a5", 200<<10))
	if got := fmt.Sprint(slices.Sorted(slices.Values(listed(s)))); got != "[a1 a2 a3 a4 a5]" || string(must.Get(s.Read(k.Name, kept))) != "kept" {
		t.Fatalf("after a snapshot that lacks a process, the store has %s", got)
	}
}

func TestDraftsTakeAtMostAQuarterMore(t *testing.T) {
	s, total := Open(t.TempDir(), Limits{Bytes: 400_000}, nil, tellNobody, quietly), 0
	for i := range 20 {
		k := must.Get(s.Begin(fmt.Sprint("user", i%10)))
		defer func() { must.Succeed(t, s.Remove(k, "", "")) }()
		if _, err := s.Append(k, make([]byte, 50_000)); err == nil {
			total += 50_000
		}
	}
	if total != 500_000 {
		t.Errorf("the drafts have %d bytes", total)
	}
}

type syncer func(target.BuildID) error

func (s syncer) Sync(id target.BuildID) error { return s(id) }

func TestASnapshotIsListedOnlyAfterItsBuildIsSafe(t *testing.T) {
	for _, fault := range []error{nil, os.ErrNotExist} {
		var s *Store
		synced := false
		s = Open(t.TempDir(), Limits{}, syncer(func(id target.BuildID) error {
			synced = id == "b" && s.Needs("b") && s.Find("hit") == nil && len(must.Get(filepath.Glob(s.dir+"/*"+Extension))) == 0
			return fault
		}), tellNobody, quietly)
		k := must.Get(s.Begin("ada"))
		k.Moments = []snapshot.Moment{{Hit: api.Hit{ID: "hit"}, Members: []snapshot.Member{{Process: api.Process{Build: "b"}}}}}
		if err := s.Finish(k); !synced || !errors.Is(err, fault) || (s.Find("hit") != nil) != (fault == nil) {
			t.Errorf("with the fault %v, it gives %v; its build was synced in time: %t", fault, err, synced)
		}
	}
}

func tellNobody(string) error { return nil }
