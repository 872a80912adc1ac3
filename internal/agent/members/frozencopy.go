package members

import (
	"sync"
	"time"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/token"
)

// frozenCopyLife is longer than lies between a stop's reading of a caller and its storing.
const frozenCopyLife = 250 * time.Millisecond

// A frozenCopy is the latest image of one of a member's callers, and what it was made from.
type frozenCopy struct {
	frozenCopyKey
	get func() (*image.Image, error)
}

type frozenCopyKey struct {
	link     token.Link
	moment   uint64
	size     int
	hasRoots bool
}

// CopyCaller is the copier's Link. A stop needs each caller's image twice, to read it and to store it,
// so that of a frozen member is shared, and must not be changed.
func (m *Member) CopyCaller(link token.Link, options copier.Options) (*image.Image, error) {
	p, err := m.Copier()
	if err != nil {
		return nil, err
	}
	copyNow := func() (*image.Image, error) { return p.Link(link, options) }
	if !options.Frozen {
		return copyNow()
	}
	moment, isFrozen := m.Local.Moment()
	if !isFrozen {
		return copyNow()
	}
	made := &frozenCopy{frozenCopyKey{link, moment, options.Size, p.HasRoots()}, sync.OnceValues(copyNow)}
	for {
		last := m.frozenCopy.Load()
		if last != nil && last.frozenCopyKey == made.frozenCopyKey {
			return last.get()
		}
		if m.frozenCopy.CompareAndSwap(last, made) {
			time.AfterFunc(frozenCopyLife, func() { m.frozenCopy.CompareAndSwap(made, nil) })
			return made.get()
		}
	}
}
