package replica

import "lull.example/lull/internal/base/store"

// A streak is a run of terms with no restore among them, and no leader of the fifth release, which leaves newer tables as they are.
// A fact that holds only until somebody erases it can be trusted only within the streak that stored it.

var streaks = store.Table[uint64]("streak") // the ids of its first and last terms

// Streak names the present streak. It is 0 from the end of one until the next commit.
func Streak(tx *store.Tx) uint64 {
	if streaks.At(tx, "last") != lastTerm.At(tx, "id") {
		return 0
	}
	return streaks.At(tx, "first")
}

// EndStreak is for a state that may have missed some changes.
func EndStreak(tx *store.Tx) { streaks.Drop(tx) }

// noteTerm is part of a term's first commit.
func noteTerm(tx *store.Tx, id uint64) {
	if Streak(tx) == 0 {
		streaks.Put(tx, "first", id)
	}
	streaks.Put(tx, "last", id)
	lastTerm.Put(tx, "id", id)
}
