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
