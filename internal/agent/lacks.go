package agent

import (
	"slices"
	"sync"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
)

// A call in a condition or a message may read memory that no plan can foresee, such as a library's
// tables. A reader says what it lacked, and later copies for that breakpoint bring it along.
type lacks struct {
	known memo.Map[lackKey, *lacking]
}

type lackKey struct {
	incarnation uint64
	breakpoint  uint32
}

type lacking struct {
	mu    sync.Mutex // guards pages
	pages []image.Range
}

// maxLacked bounds the pages of one breakpoint in one process. The oldest go first.
const maxLacked = 128

func (v *visit) lackKey() lackKey { return lackKey{v.Member.Incarnation, v.Breakpoint} }

// of returns what a visit's copy should hold besides.
func (l *lacks) of(v *visit) []image.Range {
	found, ok := l.known.Load(v.lackKey())
	if !ok {
		return nil
	}
	found.mu.Lock()
	defer found.mu.Unlock()
	return slices.Clone(found.pages)
}

// note remembers what a reading lacked, with its neighbours.
func (l *lacks) note(v *visit, reading hostapi.Reading) {
	const pageSize, together = 4096, 2
	if len(reading.Lacked) == 0 {
		return
	}
	found := l.known.Get(v.lackKey(), func() *lacking { return &lacking{} })
	found.mu.Lock()
	defer found.mu.Unlock()
	for _, r := range reading.Lacked[:min(len(reading.Lacked), maxLacked)] {
		first := r.Addr &^ (together*pageSize - 1)
		for i := uint64(0); i < together || i < maxLacked/2 && first+i*pageSize < r.End(); i++ {
			if page := (image.Range{Addr: first + i*pageSize, Size: pageSize}); !slices.Contains(found.pages, page) {
				found.pages = append(found.pages, page)
			}
		}
	}
	found.pages = found.pages[max(len(found.pages)-maxLacked, 0):]
}
