package snapshots

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/snapshot"
)

func put(s *Store, owner, hit string, size int) error {
	k := must.Get(s.Begin(owner))
	k.Moments = []snapshot.Moment{{Hit: api.Hit{ID: hit}}}
	_, err := s.Append(k, make([]byte, size))
	if err == nil {
		err = s.Finish(k)
	}
	if err != nil {
		s.Remove(k, "", "")
	}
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
	open := func() *Store { return Open(dir, Limits{Bytes: 400_000}, func(_, _, _ string) { audited++ }) }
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
	if s.Expire(time.Now().Add(defaultLife + time.Minute)); len(must.Get(os.ReadDir(dir))) != 0 || len(s.used) != 0 || audited != 8 {
		t.Fatalf("after their time %v are left, and %d removals were audited", listed(s), audited)
	}
}

func TestADamagedFileCostsOnlyItself(t *testing.T) {
	dir := t.TempDir()
	s := Open(dir, Limits{}, nil)
	for _, hit := range []string{"cut", "whole"} {
		if err := put(s, "ada", hit, 100); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.Truncate(filepath.Join(dir, s.Find("cut").Name), 120); err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(listed(Open(dir, Limits{}, nil))); got != "[whole]" {
		t.Errorf("the store has %s", got)
	}
}

func TestTheDiskIsNotFilled(t *testing.T) {
	if err := checkRoom(t.TempDir(), 1<<60); err == nil || !strings.Contains(err.Error(), "snapshots leave it") {
		t.Errorf("got %v", err)
	}
}
