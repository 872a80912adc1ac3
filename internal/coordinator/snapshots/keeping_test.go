package snapshots

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
)

func TestOlderSnapshotsGoOnlyForOneThatIsSafe(t *testing.T) {
	s := open(t, Limits{Bytes: 400_000})
	must.Succeed(t, put(s, "ann", "old", 45_000))
	must.Succeed(t, put(s, "ann", "stop", 10_000))
	s.fake().unsafe = true
	first, second := s.Find("stop"), must.Get(finish(s, "ann", "stop", written(60_000), written(0)))
	s.Confirm()
	must.Succeed(t, s.Remove(second, "", ""))
	if got := fmt.Sprint(listed(s)); got != "[old stop]" || s.Find("stop").entry != first.entry {
		t.Fatalf("after one that was never safe, the store has %s", got)
	}
	s.fake().unsafe = false
	must.Succeed(t, put(s, "ann", "stop", 60_000))
	if got := fmt.Sprint(listed(s)); got != "[stop]" || s.Find("stop").entry == first.entry {
		t.Errorf("after one that is safe, the store has %s", got)
	}
}

func TestAReplacementGoesOnAfterARestart(t *testing.T) {
	s := open(t, Limits{})
	must.Succeed(t, put(s, "ann", "stop", 10))
	newer := must.Get(finish(s, "ann", "stop", written(10), written(0)))
	s = s.restart(Limits{})
	if s.Confirm(); len(s.List()) != 1 || s.Find("stop").Name != newer.Name {
		t.Errorf("the store has %s, or finds the older one", listed(s))
	}
}

func TestAFileKeepsItsSizeAndAge(t *testing.T) {
	s := open(t, Limits{})
	path := putFile(t, s, "hit", 1<<20+1000, 1<<20)
	want := s.Describe(s.Find("hit"))
	must.Succeed(t, os.Chtimes(path, time.Time{}, time.Now().Add(time.Hour)))
	copied := s.restart(Limits{})
	if got := copied.Describe(copied.Find("hit")); got.Bytes != want.Bytes || got.Bytes > 2000 || !got.Expires.Equal(want.Expires) {
		t.Errorf("it has %d bytes until %v, and had %d until %v", got.Bytes, got.Expires, want.Bytes, want.Expires)
	}
}

// withHeaps lists the snapshots that can be read whole.
func withHeaps(s *Store) (hits []string) {
	for _, k := range s.List() {
		if s.Moment(k, 0).Members[0].Whole.Exists() {
			hits = append(hits, k.ID())
		}
	}
	return hits
}

func putHeap(s *Store, hit string, heap snapshot.Stored) *Kept {
	defer s.Confirm()
	return must.Get(finish(s, hit[:1], hit, heap, written(1000)))
}

func TestOnlyHeapsThatWereReadOutlastAnHour(t *testing.T) {
	s, base := open(t, Limits{}), written(50_000)
	putHeap(s, "base", base)
	s.NoteRead(putHeap(s, "read", written(2000, base)))
	putHeap(s, "unread", written(2000, base))
	s = s.restart(Limits{})
	if s.Expire(time.Now().Add(defaultHeapLife - time.Minute)); len(withHeaps(s)) != 3 {
		t.Fatalf("within the hour, only %s have their heaps", withHeaps(s))
	}
	s.Expire(time.Now().Add(defaultLife - time.Minute))
	s = s.restart(Limits{})
	if _, used := s.fake().Room(); fmt.Sprint(listed(s), withHeaps(s)) != "[base read unread] [read]" || used != 3*1000+2000+50_000 {
		t.Errorf("the store has %s, and the heaps of %s, in %d bytes", listed(s), withHeaps(s), used)
	}
	if now := s.Moment(s.Find("unread"), 0); !strings.Contains(now.Hit.Note, "heaps expired") || now.Members[0].Lacks == "" || now.Members[0].Image() != now.Members[0].Own.Image {
		t.Errorf("the unread one is %+v", now)
	}
}

func TestUnreadHeapsMakeRoomFirst(t *testing.T) {
	for name, limits := range map[string]Limits{"the quota": {Bytes: 400_000}, "the disks": {}} {
		s := open(t, limits)
		if limits.Bytes == 0 {
			s.fake().capacity = 400_000 / 3 * 4
		}
		s.NoteRead(putHeap(s, "a1", written(95_000)))
		for _, hit := range []string{"b1", "c1", "d1", "e1"} {
			putHeap(s, hit, written(90_000))
		}
		s.Expire(time.Now())
		if got := fmt.Sprint(listed(s), withHeaps(s)); got != "[a1 b1 c1 d1 e1] [a1 c1 d1 e1]" || !strings.Contains(s.Describe(s.Find("b1")).Hit.Note, "made room") {
			t.Errorf("when %s had no more room, the snapshots and those with heaps were %s", name, got)
		}
	}
}

func TestReadHeapsGoForTheirBasesButNotBecauseHostsLeft(t *testing.T) {
	s, now := open(t, Limits{}), time.Now()
	s.fake().capacity = 20 << 30
	s.Expire(now)
	expect := func(after, want string) {
		now = now.Add(2 * defaultHeapLife)
		if s.Expire(now); fmt.Sprint(withHeaps(s)) != want {
			t.Errorf("after %s, the snapshots with heaps are %s", after, withHeaps(s))
		}
	}
	putOnBase := func(hit string, size int64) { s.NoteRead(putHeap(s, hit, written(2<<30, written(size)))) }
	putOnBase("a", 6<<30)
	putOnBase("b", 6<<30)
	s.fake().capacity = 1 << 30
	expect("hosts left", "[a b]")
	s.fake().capacity = 20 << 30
	putOnBase("c", 1<<30)
	expect("the disks filled", "[b c]")
}

func TestAHitSaysWhatHasBeenLost(t *testing.T) {
	s := open(t, Limits{})
	k := putHeap(s, "hit", written(10))
	heap, own := k.Moments[0].Members[0].Whole.Image, k.Moments[0].Members[0].Own.Image
	for _, c := range []struct {
		ofHeap, ofOwn error
		gap           api.Gap
		says          string
	}{
		{nil, segment.ErrLost, "", ""},
		{segment.ErrLost, nil, "", "p: only its request's own pages can be read, and not its heap: every copy of it is lost"},
		{segment.ErrLost, segment.ErrLost, api.GapNotKept, "p: its copy cannot be read: every copy of it is lost"},
		{segment.ErrLost, segment.ErrUnreachable, api.GapUnreachable, "p: its copy cannot be read: no machine that has it answers"},
		{segment.ErrDamaged, nil, "", "p: each copy of it is damaged somewhere, so a part may not be readable"},
	} {
		s.fake().problems = map[segment.ID]error{heap.Segment: c.ofHeap, own.Segment: c.ofOwn}
		if now := s.Moment(k, 0); now.Hit.Note != c.says || now.Members[0].Gap != c.gap {
			t.Errorf("with %v and %v, it says %q, with the gap %q", c.ofHeap, c.ofOwn, now.Hit.Note, now.Members[0].Gap)
		}
	}
}
