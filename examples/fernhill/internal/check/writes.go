package check

import (
	"fmt"
	"slices"

	"lull.example/fernhill/internal/record"
)

// checkWrites compares each audit with the writes acknowledged before it. It
// looks at the whole record: not even shut-down may lose a write.
func (r *Report) checkWrites(processes []*record.Process) {
	type write struct {
		store  string
		number uint64
	}
	example := ""
	for _, p := range processes {
		acked := map[string][]uint64{} // by store, sorted
		lost := map[write]bool{}       // has every write that was read back
		for _, e := range p.Entries {
			if e.Acked != nil {
				numbers := acked[e.Acked.Store]
				for _, number := range e.Acked.Numbers {
					i, _ := slices.BinarySearch(numbers, number)
					numbers = slices.Insert(numbers, i, number)
				}
				acked[e.Acked.Store] = numbers
				r.AckedWrites += len(e.Acked.Numbers)
			}
			if e.Audit == nil {
				continue
			}
			numbers, held := acked[e.Audit.Store], slices.Sorted(slices.Values(e.Audit.Numbers))
			for i, _ := slices.BinarySearch(numbers, e.Audit.From); i < len(numbers) && numbers[i] <= e.Audit.To; i++ {
				w := write{e.Audit.Store, numbers[i]}
				_, found := slices.BinarySearch(held, w.number)
				if !found && !lost[w] {
					r.LostWrites++
					example = fmt.Sprintf("%s's write %d to %s", p.Name, w.number, w.store)
				}
				lost[w] = lost[w] || !found
			}
		}
		r.ReadBack += len(lost)
	}
	if r.LostWrites > 0 {
		r.problem("lost writes: %d, such as %s", r.LostWrites, example)
	}
	if r.ReadBack == 0 {
		r.problem("no write was read back, so a loss would not show")
	}
}
