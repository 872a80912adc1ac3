package members

import (
	"slices"
	"time"

	"lull.example/lull/internal/target"
)

// sourceLife is how long a process's source is still looked for after it has left the list.
// That is enough to copy it, and the files are likelier to have been edited as time goes by.
const sourceLife = 2 * time.Minute

func (t *Table) noteEnded(before, after []*Member) {
	stays := make(map[*Member]bool, len(after))
	for _, m := range after {
		stays[m] = true
	}
	for _, m := range before {
		if incarnation := m.Incarnation; !stays[m] && m.Local != nil {
			t.surroundings.Store(incarnation, m.Local.Leaves)
			time.AfterFunc(sourceLife, func() { t.surroundings.Delete(incarnation) })
		}
	}
}

// SurroundingsOf returns where the source of a process that has just ended may be, or nil.
func (t *Table) SurroundingsOf(incarnation uint64) *target.Surroundings {
	all := t.All()
	if i := slices.IndexFunc(all, func(m *Member) bool { return m.Incarnation == incarnation && m.Local != nil }); i >= 0 {
		return all[i].Local.Leaves
	}
	found, _ := t.surroundings.Load(incarnation)
	left, _ := found.(*target.Surroundings)
	return left
}
