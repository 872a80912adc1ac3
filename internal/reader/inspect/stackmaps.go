package inspect

import (
	"cmp"
	"errors"

	"lull.example/lull/internal/image/functab"
	"lull.example/lull/internal/reader/expr"
)

// A stackMap is what the collector knows of a frame during one call.
type stackMap struct {
	live    []functab.Slot
	objects []functab.Object
}

var errNoStackMap = errors.New("the build has no stack map for the frame")

// stackMapAt takes an address inside a call, as the symbols and the process have it.
func (s *tables) stackMapAt(im *expr.Image, pc, inProcess uint64) (*stackMap, error) {
	if m, ok := s.stackMaps.Load(pc); ok {
		return m, nil
	}
	module, err := im.Global("runtime.firstmoduledata")
	member := func(name string) (word uint64) {
		var v expr.Value
		if err == nil {
			v, err = module.Member(name)
		}
		if err == nil {
			word, err = v.Word(0)
		}
		return word
	}
	for err == nil && (inProcess < member("minpc") || inProcess >= member("maxpc")) {
		module.Addr = member("next")
	}
	table := functab.Table{Header: member("pcHeader"), Text: member("text"), FuncData: member("gofunc"), View: func(addr, size uint64) []byte {
		data := make([]byte, size)
		err = cmp.Or(err, im.Read(data, addr))
		return data
	}}
	fn, found := table.Find(inProcess)
	if !found {
		return nil, cmp.Or(err, errNoStackMap)
	}
	m := &stackMap{fn.LiveSlots(inProcess), fn.Objects()}
	if err != nil {
		return nil, err
	}
	return s.stackMaps.Store(pc, m), nil
}
