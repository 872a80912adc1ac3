package hitlog

import (
	"iter"
	"slices"
)

// Added is the new hits of one change, with those that came in bundles still packed.
type Added []Item

// Records returns one for each hit.
func (a Added) Records() (records []Record) {
	for i := range a {
		bundle := a[i].Bundle
		if bundle == nil {
			records = append(records, a[i].Record)
			continue
		}
		members, _ := bundle.members()
		records = slices.Grow(records, len(members))
		for _, m := range members {
			records = append(records, bundle.record(m))
		}
	}
	return records
}

// Alike is much cheaper than Records. It returns records with how many hits each stands for, which differ only in their ids and times.
func (a Added) Alike() iter.Seq2[*Record, int] {
	return func(yield func(*Record, int) bool) {
		for i := range a {
			bundle := a[i].Bundle
			if bundle == nil {
				for record, hits := range a[i].Record.Each() {
					if !yield(record, hits) {
						return
					}
				}
				continue
			}
			members, _ := bundle.members()
			for shape, hits := range bundle.countShapes(members) {
				if !yield(shape, hits) {
					return
				}
			}
		}
	}
}
