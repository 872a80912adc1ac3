package status

import (
	"time"

	"lull.example/lull/internal/base/store"
)

// stallLimit is far longer than a write takes on a busy disk.
const stallLimit = 5 * time.Second

// diskProblem says what is wrong with the coordinator's disk, if anything is. One of several gives up the lead if its disk stalls.
func diskProblem(db *store.DB, isAlone bool) string {
	if isAlone && db.HasStalled(stallLimit) {
		return "it has stalled, so commands that need it wait"
	}
	return db.Problem()
}
