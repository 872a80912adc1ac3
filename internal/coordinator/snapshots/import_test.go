package snapshots

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
)

func TestOnlyALostSnapshotIsImported(t *testing.T) {
	open := func(dir string, limits Limits) *Store { return Open(dir, limits, nil, tellNobody, quietly) }
	first := open(t.TempDir(), Limits{})
	must.Succeed(t, put(first, "ada", "old", 200_000))
	kept := first.Find("old")
	saved := slices.Concat(must.Get(json.Marshal(heading{kept.Name, kept.finished, kept.end})), []byte("\n"), must.Get(os.ReadFile(first.path(kept))))
	var wasRemoved bool
	expect := func(s *Store, want string) {
		t.Helper()
		must.Succeed(t, s.Import(bufio.NewReader(bytes.NewReader(saved)), func(string) bool { return wasRemoved }))
		if got := fmt.Sprint(listed(s)); got != want {
			t.Errorf("the store has %s, not %s", got, want)
		}
	}

	dir := t.TempDir()
	expect(open(dir, Limits{}), "[old]")
	if got := open(dir, Limits{}).Find("old"); got == nil || !got.finished.Equal(kept.finished) || got.end != kept.end {
		t.Fatalf("after a restart it is %+v", got)
	}
	expect(open(t.TempDir(), Limits{Life: time.Nanosecond}), "[]")

	crowded := open(t.TempDir(), Limits{Bytes: 400_000})
	must.Succeed(t, put(crowded, "ada", "new", 99_000))
	expect(crowded, "[new]")

	must.Succeed(t, first.Remove(kept, "ada", "discard snapshot"))
	expect(first, "[]")
	wasRemoved = true
	expect(open(t.TempDir(), Limits{}), "[]")
}
