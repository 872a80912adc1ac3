package reader

import (
	"slices"
	"sync"

	"lull.example/lull/internal/target"
)

// Habits are the globals that readings of one build have had to ask for, such as the
// collector's counters. The next reading will want them too, so they are sent ahead.
// Its zero value is ready.
type habits struct {
	mu      sync.Mutex
	offsets []uint64 // of blocks, from the entry point; the newest last
}

func (h *habits) note(p target.Identity, addr uint64) {
	const most, farthestGlobal = 16, 1 << 30
	offset := addr&^(target.BlockSize-1) - p.Entry
	h.mu.Lock()
	defer h.mu.Unlock()
	if offset < farthestGlobal && !slices.Contains(h.offsets, offset) {
		h.offsets = append(h.offsets[max(0, len(h.offsets)+1-most):], offset)
	}
}

func (h *habits) list() []uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.offsets)
}
