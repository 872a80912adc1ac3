package status

import (
	"path/filepath"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
)

func TestANewLeaderSaysThatItLacksTheListOfOutsiders(t *testing.T) {
	db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
	defer db.Close()
	for leader, want := range []int{0, 1} { // the first has never had a platform
		c := &Service{DB: db}
		before := c.outside.list(time.Now(), c.hasPlatform())
		must.Get(c.ReportOutside(t.Context(), api.OutsideReport{}))
		if after := c.outside.list(time.Now(), c.hasPlatform()); len(before) != want || len(after) != 0 {
			t.Errorf("leader %d lists %v, and after an empty report %v", leader, before, after)
		}
	}
}
