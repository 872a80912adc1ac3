package image

import (
	"cmp"
	"slices"
	"sort"
)

// A Range is Size bytes of a process's addresses.
type Range struct {
	_    struct{} `cbor:",toarray"`
	Addr uint64
	Size uint64
}

// End returns the address after the range.
func (r Range) End() uint64 { return r.Addr + r.Size }

// Contains reports whether an address is in the range.
func (r Range) Contains(addr uint64) bool { return addr-r.Addr < r.Size }

// Merge sorts ranges, and joins those that touch.
func Merge(ranges []Range) []Range {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Addr, b.Addr) })
	merged := ranges[:0]
	for _, r := range ranges {
		if last := len(merged) - 1; last >= 0 && r.Addr <= merged[last].End() {
			merged[last].Size = max(merged[last].End(), r.End()) - merged[last].Addr
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// Find returns the one of some ordered ranges that has an address.
func Find(ranges []Range, addr uint64) (Range, bool) {
	if i, found := search(ranges, addr); found {
		return ranges[i], true
	}
	return Range{}, false
}

// search returns the index of the first of some ordered ranges that ends after an address, and whether it has that address.
func search(ranges []Range, addr uint64) (i int, found bool) {
	i = sort.Search(len(ranges), func(i int) bool { return ranges[i].End() > addr })
	return i, i < len(ranges) && ranges[i].Addr <= addr
}

// SizeOf adds up ranges.
func SizeOf(ranges []Range) (size uint64) {
	for _, r := range ranges {
		size += r.Size
	}
	return size
}

// areOrdered reports whether each list is in order, and has no address twice.
func areOrdered(lists ...[]Range) bool {
	for _, ranges := range lists {
		var end uint64
		for _, r := range ranges {
			if r.Addr < end || r.End() < r.Addr {
				return false
			}
			end = r.End()
		}
	}
	return true
}
