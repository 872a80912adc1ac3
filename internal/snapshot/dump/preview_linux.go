package dump

import (
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
)

// A Preview reads, straight from a fork, what a copy of that fork will have. So nobody has to wait for the copy.
// It still has the garbage that the copy leaves out.
type Preview struct {
	image.Image
	glance *Glance
}

// Preview returns nil for a glance that must be copied at once: it has no fork that is sure to last, or only a part of it fits in the buffer.
func (b *Buffer) Preview(g *Glance, still target.Standstill) *Preview {
	if g.fork == nil || g.from.Roots != nil {
		return nil
	}
	l, err := g.listed()
	if err != nil || image.SizeOf(l.wanted) > uint64(b.size()) { // the copy meets any error again
		return nil
	}
	p := &Preview{l.image(Source{Still: still, isBesideServices: true}), g}
	p.Memory.Ranges = l.wanted
	return p
}

// ReadAt is as a Copy's. What it gives can be trusted only if CheckFork then succeeds.
func (p *Preview) ReadAt(buf []byte, addr int64) (int, error) {
	pages, found := image.Find(p.Memory.Ranges, uint64(addr))
	if !found {
		return 0, target.ErrNotCaptured
	}
	n, _ := p.glance.ReadAt(buf[:min(uint64(len(buf)), pages.End()-uint64(addr))], addr)
	if n < len(buf) {
		return n, target.ErrNotCaptured
	}
	return n, nil
}

// CheckFork fails if the fork has lost its memory.
func (p *Preview) CheckFork() error {
	if !p.glance.fork.isWhole() {
		return ErrForkGone
	}
	return nil
}
