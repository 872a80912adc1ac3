package snapshots

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
)

func TestOnlyALostSnapshotIsRestored(t *testing.T) {
	open := func(dir string, limits Limits) *Store { return Open(dir, limits, nil, func(_, _, _ string) {}) }
	first := open(t.TempDir(), Limits{})
	must.Succeed(t, put(first, "ada", "old", 200_000))
	kept := first.Find("old")
	var saved bytes.Buffer
	must.Succeed(t, first.Save(kept, &saved))
	expect := func(s *Store, want string) {
		t.Helper()
		must.Succeed(t, s.Restore(bufio.NewReader(bytes.NewReader(saved.Bytes()))))
		if got := fmt.Sprint(listed(s)); got != want {
			t.Errorf("the store has %s, not %s", got, want)
		}
	}

	dir := t.TempDir()
	expect(open(dir, Limits{}), "[old]")
	oldDisk := open(dir, Limits{})
	if got := oldDisk.Find("old"); got == nil || got.finished.Sub(kept.finished).Abs() > time.Second || got.end != kept.end {
		t.Fatalf("after a restart it is %+v", got)
	}
	expect(open(t.TempDir(), Limits{Life: time.Nanosecond}), "[]")

	crowded := open(t.TempDir(), Limits{Bytes: 400_000})
	must.Succeed(t, put(crowded, "ada", "new", 99_000))
	expect(crowded, "[new]")

	first.Remove(kept, "ada", "discard snapshot")
	expect(first, "[]")
	oldDisk.Forget(first.Removed())
	expect(oldDisk, "[]")
}
