package replica

import (
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
)

func TestATermOfTheFifthReleaseOrARestoreEndsAStreak(t *testing.T) {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "state"), store.Migration{}))
	defer db.Close()
	must.Succeed(t, db.Update(func(tx *store.Tx) {
		for i, step := range []struct {
			take func()
			want uint64
		}{
			{func() { noteTerm(tx, 1) }, 1}, {func() { noteTerm(tx, 2) }, 1},
			{func() { lastTerm.Put(tx, "id", 3) }, 0}, {func() { noteTerm(tx, 4) }, 4},
			{func() { EndStreak(tx) }, 0}, {func() { noteTerm(tx, 5) }, 5},
		} {
			if step.take(); Streak(tx) != step.want {
				t.Errorf("after step %d the streak is %d, and not %d", i, Streak(tx), step.want)
			}
		}
	}))
}
