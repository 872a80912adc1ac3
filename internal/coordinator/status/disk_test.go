package status

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
)

func TestALoneCoordinatorNamesItsStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db, mended := storetest.Open(t), make(chan struct{})
		db.Post(func(*store.Tx) { <-mended }, func(error) {})
		time.Sleep(2 * store.StallLimit)
		during := diskProblem(db, true)
		close(mended)
		db.Settle()
		if after := diskProblem(db, true); !strings.Contains(during, "stalled") || after != "" {
			t.Errorf("it says %q, and then %q", during, after)
		}
	})
}
