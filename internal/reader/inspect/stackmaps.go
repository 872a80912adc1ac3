package inspect

import (
	"errors"

	"lull.example/lull/internal/image/functab"
)

// A stackMap is what the collector knows of a frame during one call.
type stackMap struct {
	live    []functab.Slot
	objects []functab.Object
}

var errNoStackMap = errors.New("the build has no stack map for the frame")

// stackMapAt takes an address inside a call.
func (s *tables) stackMapAt(pc uint64) (*stackMap, error) {
	if m, ok := s.stackMaps.Load(pc); ok {
		return m, nil
	}
	live, objects, found := s.table.StackMapAt(pc)
	if !found {
		return nil, errNoStackMap
	}
	return s.stackMaps.Store(pc, &stackMap{live, objects}), nil
}
