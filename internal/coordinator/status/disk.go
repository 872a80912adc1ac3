package status

import "lull.example/lull/internal/base/store"

// diskProblem says what is wrong with the coordinator's disk, if anything is. One of several gives up the lead if its disk stalls.
func diskProblem(db *store.DB, isAlone bool) string {
	if isAlone && db.HasStalled(store.StallLimit) {
		return "it has stalled, so commands that need it wait"
	}
	return db.Problem()
}
