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
	first := open(t, Limits{})
	path := putFile(t, first, "old", 200_000, 0)
	kept := first.Find("old")
	saved := slices.Concat(must.Get(json.Marshal(heading{kept.Name, kept.finished, kept.fileSize})), []byte("\n"), must.Get(os.ReadFile(path)))
	var wasRemoved bool
	expect := func(s *Store, want string) {
		t.Helper()
		must.Succeed(t, s.Import(bufio.NewReader(bytes.NewReader(saved)), func(string) bool { return wasRemoved }))
		if got := fmt.Sprint(listed(s)); got != want {
			t.Errorf("the store has %s, not %s", got, want)
		}
	}

	second := open(t, Limits{})
	expect(second, "[old]")
	if got := second.restart(Limits{}).Find("old"); got == nil || !got.finished.Equal(kept.finished) || got.fileSize != kept.fileSize {
		t.Fatalf("after a restart it is %+v", got)
	}
	expect(open(t, Limits{Life: time.Nanosecond}), "[]")

	crowded := open(t, Limits{Bytes: 400_000})
	must.Succeed(t, put(crowded, "ada", "new", 99_000))
	expect(crowded, "[new]")

	must.Succeed(t, first.Remove(kept, "ada", "discard snapshot"))
	expect(first, "[]")
	wasRemoved = true
	expect(open(t, Limits{}), "[]")
}
