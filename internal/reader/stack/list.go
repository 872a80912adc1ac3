package stack

import (
	"encoding/binary"
	"slices"

	"lull.example/lull/internal/target"
)

// A Group is some goroutines that are in the same state and the same calls.
type Group struct {
	// First is the one that Frames are of. There are none if it could not be located.
	First  Goroutine
	Frames []Frame
	IDs    []int64
	Since  []int64 // when each began to wait, or zero
	// Lacking is set in a last group, with nothing else, if a partial copy of the process lacks that many.
	Lacking int
}

// MaxGroups is the most different stacks that are told apart. Further goroutines are grouped by state alone, with one Missing frame.
const MaxGroups = 1 << 14

// Groups sorts the live goroutines by their innermost frames, up to limit. It takes time in
// proportion to their number.
func (r *Reader) Groups(limit int) (groups []*Group, err error) {
	byKey := map[string]*Group{}
	var key []byte
	var frames []Frame
	lacking, err := r.eachBatch(func(batch []Goroutine) (bool, error) {
		r.prefetchStacks(batch)
		for _, g := range batch {
			frames = frames[:0]
			if at, err := r.Locate(g); err == nil {
				if unwound, err := r.unwindInto(frames, g, at, limit); err == nil {
					frames = unwound.Frames[:min(len(unwound.Frames), limit)]
				} else {
					frames = append(frames, Frame{Missing: true})
				}
			}
			key = binary.LittleEndian.AppendUint64(append(key[:0], byte(g.Status), g.WaitReason), g.StartPC)
			for i := range frames {
				key = binary.LittleEndian.AppendUint64(key, frames[i].At)
			}
			if byKey[string(key)] == nil && len(groups) >= MaxGroups {
				key, frames, g.StartPC = key[:2], append(frames[:0], Frame{Missing: true}), 0
			}
			group := byKey[string(key)]
			if group == nil {
				group = &Group{First: g, Frames: slices.Clone(frames)}
				byKey[string(key)], groups = group, append(groups, group)
			}
			group.IDs, group.Since = append(group.IDs, g.ID), append(group.Since, int64(g.WaitSince))
		}
		return true, nil
	})
	if lacking > 0 {
		groups = append(groups, &Group{Lacking: lacking})
	}
	return groups, err
}

func (r *Reader) prefetchStacks(batch []Goroutine) {
	const usualStack = 8 << 10
	var tops []target.Range
	for _, g := range batch {
		if g.Stack.Contains(g.SP) {
			tops = append(tops, target.Range{Addr: g.SP, Size: min(g.Stack.End-g.SP, usualStack)})
		}
	}
	r.Memory.Prefetch(tops)
}
