package dump

import (
	"cmp"
	"slices"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

// add appends a range, or lengthens the last one.
func add(ranges []image.Range, r image.Range) []image.Range {
	if last := len(ranges) - 1; last >= 0 && ranges[last].End() == r.Addr {
		ranges[last].Size += r.Size
		return ranges
	}
	return append(ranges, r)
}

func pageAt(addr uint64) image.Range { return image.Range{Addr: addr, Size: snapshot.PageSize} }

// without returns what some ordered ranges have and others lack.
func without(ranges, others []image.Range) (rest []image.Range) {
	for _, r := range ranges {
		at := r.Addr
		for len(others) > 0 && others[0].Addr < r.End() {
			if others[0].Addr > at {
				rest = append(rest, image.Range{Addr: at, Size: others[0].Addr - at})
			}
			if at = max(at, others[0].End()); at > r.End() { // it reaches into the next
				break
			}
			others = others[1:]
		}
		if at < r.End() {
			rest = append(rest, image.Range{Addr: at, Size: r.End() - at})
		}
	}
	return rest
}

// within returns what two lists of ordered ranges both have.
func within(ranges, others []image.Range) []image.Range {
	return without(ranges, without(ranges, others))
}

// first returns as much of the start of some ranges as there is room for, and takes that from the room.
func first(ranges []image.Range, room *uint64) (taken []image.Range) {
	for _, r := range ranges {
		if r.Size = min(r.Size, *room); r.Size == 0 {
			break
		}
		taken, *room = append(taken, r), *room-r.Size
	}
	return taken
}

func shortestFirst(ranges []image.Range) []image.Range {
	return slices.SortedStableFunc(slices.Values(ranges), func(a, b image.Range) int { return cmp.Compare(a.Size, b.Size) })
}
