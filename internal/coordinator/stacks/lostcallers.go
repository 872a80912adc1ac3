package stacks

import (
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/token"
)

// A caller's host may be lost while a snapshot is being stored. The snapshot then has only that caller's part of the stack.

// lostCaller returns the part of such a caller that waits on a link.
func (s Scene) lostCaller(link token.Link) (image.Part, bool) {
	return s.findLostPart(uint64(link.Incarnation), func(part image.Part) bool { return part.Link == link })
}

// lostCallerAt returns the part of such a caller that has a frame.
func (s Scene) lostCallerAt(place api.Place) (image.Part, bool) {
	return s.findLostPart(place.Incarnation, func(part image.Part) bool {
		copied, err := part.Image.Unpack()
		return err == nil && slices.Contains(copied.Stacks, place.G)
	})
}

func (s Scene) findLostPart(incarnation uint64, matches func(image.Part) bool) (image.Part, bool) {
	if s.Kept == nil {
		return image.Part{}, false
	}
	parts := s.Moment.Member(incarnation).Stack
	if i := slices.IndexFunc(parts, matches); i >= 0 {
		return parts[i], true
	}
	return image.Part{}, false
}
