package snapshots

import (
	"cmp"
	"slices"
)

// A delta needs the segments of earlier heaps, which are its bases. So dropping a heap frees nothing that a later one needs, and dropping
// the last delta frees its bases too. A segment is charged to its first sharer: the snapshot that wrote it, or else the oldest that needs it.

// A sharer is a listed snapshot whose heaps need some segment.
type sharer struct {
	*entry
	baseSize int64 // that segment's; zero if the snapshot wrote it, since its HeapBytes then count it
}

func compareSharers(a, b sharer) int {
	return cmp.Or(cmp.Compare(min(a.baseSize, 1), min(b.baseSize, 1)), compareAges(a.entry, b.entry))
}

// shareHeaps makes a newly listed snapshot a sharer of its heaps' segments. It needs s.mu.
func (s *Store) shareHeaps(e *entry) {
	for i, size := range e.sum.BaseSizes {
		id, added := e.sum.Heaps[i], sharer{e, size}
		sharers := s.sharers[id]
		at, _ := slices.BinarySearchFunc(sharers, added, compareSharers)
		if at == 0 {
			if len(sharers) > 0 {
				s.charge(sharers[0].entry, -sharers[0].baseSize)
			}
			s.charge(e, size)
		}
		s.sharers[id] = slices.Insert(sharers, at, added)
	}
}

// unshareHeaps undoes shareHeaps, and returns how many bytes of the snapshot's heaps no other needs. It needs s.mu.
func (s *Store) unshareHeaps(e *entry) (freed int64) {
	freed = e.sum.HeapBytes
	for _, id := range e.sum.Heaps {
		sharers := s.sharers[id]
		at := slices.IndexFunc(sharers, func(other sharer) bool { return other.entry == e })
		if at == 0 {
			freed += sharers[0].baseSize
			s.charge(e, -sharers[0].baseSize)
			if len(sharers) > 1 {
				freed -= sharers[1].baseSize
				s.charge(sharers[1].entry, sharers[1].baseSize)
			}
		}
		if at >= 0 {
			s.sharers[id] = slices.Delete(sharers, at, at+1)
		}
		if len(s.sharers[id]) == 0 {
			delete(s.sharers, id)
		}
	}
	return max(0, freed)
}

// charge counts some bytes of bases toward a chosen quota. The default one leaves them to relieve, which drops only heaps and not whole snapshots.
func (s *Store) charge(e *entry, size int64) {
	if !s.hasDefaultQuota {
		s.resize(e, e.size+size)
	}
}
