package snapshots

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// index stands for the fleet's segments.
type index struct {
	Segments
	lengths  map[segment.ID]int64
	unsafe   bool
	problems map[segment.ID]error
	capacity int64
}

func (x *index) Add(_ string, receipts ...segment.Receipt) {
	for _, r := range receipts {
		x.lengths[r.ID] = r.Length
	}
}

func (x *index) Remove(ids ...segment.ID) {
	for _, id := range ids {
		delete(x.lengths, id)
	}
}

func (x *index) Room() (capacity, used int64) {
	for _, length := range x.lengths {
		used += length
	}
	return cmp.Or(x.capacity, 4*used), used
}

func (*index) AwaitListed(context.Context, ...segment.ID) error { return nil }
func (x *index) IsSafe(segment.ID, int64) bool                  { return !x.unsafe }
func (x *index) Problem(id segment.ID, _ int64) error           { return x.problems[id] }

func open(t testing.TB, limits Limits) *Store {
	return must.Get(Open(Config{
		Limits: limits, DB: storetest.Open(t), Segments: &index{lengths: map[segment.ID]int64{}}, Dir: t.TempDir(), Audit: func(_, _, _ string) {},
		SyncBuild: func(target.BuildID) error { return nil }, HasStored: func(string, []string) bool { return true }, Removing: func(string) error { return nil },
	}))
}

func (s *Store) fake() *index { return s.config.Segments.(*index) }

// restart opens what a store has committed.
func (s *Store) restart(limits Limits) *Store {
	config := s.config
	config.Limits = limits
	config.DB.Settle()
	return must.Get(Open(config))
}

// written is an image in a segment of its own, which also needs some bases.
func written(size int64, bases ...snapshot.Stored) snapshot.Stored {
	if size == 0 {
		return snapshot.Stored{}
	}
	id := segment.ID(rand.Uint64())
	stored := snapshot.Stored{Image: image.Chunk{Segment: id, Size: size}, Segments: []segment.Receipt{{ID: id, Length: size}}, Bytes: size}
	for _, base := range bases {
		stored.Segments = append(stored.Segments, base.Segments...)
	}
	return stored
}

// finish leaves a snapshot unconfirmed.
func finish(s *Store, owner, hit string, whole, own snapshot.Stored) (*Kept, error) {
	k := s.Begin(owner)
	k.Moments = []snapshot.Moment{{Hit: api.Hit{ID: hit}, Members: []snapshot.Member{{Process: api.Process{Name: "p", Build: "b"}, Whole: whole.Part(), Own: own.Part()}}}}
	err := s.Hold(k, "host", whole, own)
	if err == nil {
		err = s.Finish(context.Background(), k, []byte("source"))
	}
	if err != nil {
		_ = s.Remove(k, "", "") // a draft's never fails
	}
	return k, err
}

func put(s *Store, owner, hit string, size int64) error {
	defer s.Confirm()
	_, err := finish(s, owner, hit, written(size), written(0))
	return err
}

// putFile adds a snapshot as earlier releases stored it.
func putFile(t *testing.T, s *Store, hit string, size int, dropped int64) (path string) {
	m := snapshot.Manifest{Owner: "ada", Moments: []snapshot.Moment{{Hit: api.Hit{ID: hit}}}, Finished: time.Now().Truncate(time.Microsecond), Dropped: dropped}
	must.Succeed(t, os.WriteFile(s.path(hit+Extension), append(make([]byte, size), m.Ending()...), 0o600))
	s.TakeArrivals(s.arrivals + 1)
	return s.path(hit + Extension)
}

func listed(s *Store) (hits []string) {
	for _, k := range s.List() {
		hits = append(hits, k.ID())
	}
	return hits
}

func TestQuotas(t *testing.T) {
	s, audited := open(t, Limits{Bytes: 400_000}), 0
	s.config.Audit = func(_, _, _ string) { audited++ }
	for _, step := range []struct {
		hit  string // its owner's initial, and a number
		size int64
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
	s.Begin("f") // as if the coordinator died now
	if s = s.restart(s.config.Limits); len(s.List()) != 6 || len(s.fake().lengths) != 6 || s.Find("e1") == nil {
		t.Fatalf("after a restart the store has %v", listed(s))
	}
	if s.Expire(time.Now().Add(defaultLife - time.Minute)); len(s.List()) != 6 {
		t.Fatalf("before their time, only %v are left", listed(s))
	}
	if s.Expire(time.Now().Add(defaultLife + time.Minute)); len(s.fake().lengths) != 0 || len(s.byName)+len(s.texts)+len(s.builds)+len(s.used) != 0 || len(s.restart(Limits{}).byName) != 0 || audited != 8 {
		t.Fatalf("after their time %v are left, and %d removals were audited", listed(s), audited)
	}
}

func TestADamagedFileCostsOnlyItself(t *testing.T) {
	s := open(t, Limits{})
	putFile(t, s, "whole", 100, 0)
	must.Succeed(t, os.Truncate(putFile(t, s, "cut", 100, 0), 120))
	if got := fmt.Sprint(listed(s.restart(Limits{}))); got != "[whole]" {
		t.Errorf("the store has %s", got)
	}
}

func TestAKeepThatFailsCostsNoOther(t *testing.T) {
	s := open(t, Limits{Bytes: 4 << 20})
	for _, hit := range []string{"a1", "a2", "a3"} {
		must.Succeed(t, put(s, "a", hit, 200<<10))
	}
	fill := func(k *Kept) {
		for s.Hold(k, "host", written(64<<10)) == nil {
		}
	}
	k := s.Begin("a")
	fill(k)
	must.Succeed(t, s.Remove(k, "", ""))
	if fmt.Sprint(listed(s)) != "[a1 a2 a3]" || len(s.fake().lengths) != 3 {
		t.Fatalf("after a snapshot that was too large, the store has %v, in %d segments", listed(s), len(s.fake().lengths))
	}

	// Nor does a process that was lost from one that is kept.
	k, kept := s.Begin("a"), written(4)
	k.Moments = []snapshot.Moment{{Hit: api.Hit{ID: "a4"}, Members: []snapshot.Member{{Whole: kept.Part()}}}}
	must.Succeed(t, s.Hold(k, "host", kept))
	fill(k)
	must.Succeed(t, s.Finish(t.Context(), k, nil))
	s = s.restart(s.config.Limits)
	must.Succeed(t, put(s, "a", "a5", 200<<10))
	if got := fmt.Sprint(listed(s)); got != "[a1 a2 a3 a4 a5]" || len(s.fake().lengths) != 5 || s.fake().lengths[kept.Image.Segment] != 4 {
		t.Fatalf("after a snapshot that lacks a process, the store has %s, in %d segments", got, len(s.fake().lengths))
	}
}

func TestDraftsTakeAtMostAQuarterMore(t *testing.T) {
	s, total := open(t, Limits{Bytes: 400_000}), 0
	for i := range 20 {
		if s.Hold(s.Begin(fmt.Sprint("user", i%10)), "host", written(50_000)) == nil {
			total += 50_000
		}
	}
	if total != 500_000 {
		t.Errorf("the drafts have %d bytes", total)
	}
}

func TestASnapshotIsListedOnlyAfterItsBuildIsSafe(t *testing.T) {
	for _, fault := range []error{nil, os.ErrNotExist} {
		s, synced := open(t, Limits{}), false
		s.config.SyncBuild = func(id target.BuildID) error {
			synced = id == "b" && s.Needs("b") && s.Find("hit") == nil && s.restart(Limits{}).Find("hit") == nil
			return fault
		}
		if err := put(s, "ada", "hit", 1); !synced || !errors.Is(err, fault) || (s.Find("hit") != nil) != (fault == nil) {
			t.Errorf("with the fault %v, it gives %v; its build was synced in time: %t", fault, err, synced)
		}
	}
}

func TestSnapshotsShareTheirSources(t *testing.T) {
	s := open(t, Limits{})
	must.Succeed(t, errors.Join(put(s, "a", "first", 1), put(s, "a", "second", 1), s.Remove(s.Find("first"), "a", "")))
	s = s.restart(Limits{})
	if k := s.Find("second"); string(must.Get(s.Read(k.Name, k.Sources))) != "source" {
		t.Error("they went with the first")
	}
	must.Succeed(t, s.Remove(s.Find("second"), "a", ""))
	must.Succeed(t, s.config.DB.View(func(tx *store.Tx) {
		for range sources.From(tx, "") {
			t.Error("they outlast the last")
		}
	}))
}
