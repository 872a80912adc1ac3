package snapshots

import (
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
)

func TestNoMoreReadHeapsGoThanTheDisksNeed(t *testing.T) {
	s := open(t, Limits{})
	s.fake().capacity = 20 << 30
	s.Expire(time.Now())
	for _, hit := range []string{"a", "b", "c", "d", "e"} {
		s.NoteRead(putHeap(s, hit, written(1<<20, written(4<<30))))
	}
	s = s.restart(Limits{})
	if s.Expire(time.Now().Add(time.Minute)); fmt.Sprint(withHeaps(s)) != "[b c d e]" {
		t.Errorf("the disks lacked room for one heap, and those that stay are %s", withHeaps(s))
	}
}

func TestAChosenQuotaCountsBasesThatOutliveTheirSnapshots(t *testing.T) {
	limits := Limits{Bytes: 400_000}
	s := open(t, limits)
	for i := range 10 {
		base := written(30_000)
		putHeap(s, fmt.Sprint("a-base", i), base)
		s.NoteRead(putHeap(s, fmt.Sprint("a-delta", i), written(100, base)))
		if _, used := s.fake().Room(); used != s.total() || used > limits.Bytes/userShare {
			t.Fatalf("after %d processes, a user has %d bytes on the disks, and is charged for %d", i+1, used, s.total())
		}
		if i%3 == 0 {
			s = s.restart(limits)
		}
	}
	for _, k := range s.List() {
		must.Succeed(t, s.Remove(k, "", ""))
		if _, used := s.fake().Room(); used != s.total() {
			t.Fatalf("without %s, the disks have %d bytes, and the quota counts %d", k.ID(), used, s.total())
		}
	}
	if len(s.sharers) != 0 {
		t.Errorf("an empty store knows of %d heaps", len(s.sharers))
	}
}
