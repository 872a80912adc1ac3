package inspect

import (
	"reflect"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
)

// A request's context, its message and its receivers are handed from frame to frame.
// Within one memory the same words lead to the same value, so each is described once.
type sightings map[sighting]description

type sighting struct {
	typ   godwarf.Type
	words [3 * wordSize]byte // enough for a slice
	expr  string
	extent
}

type description struct {
	api.Variable
	listed int // how much of its renderer's budget it took
}

func (seen sightings) describe(r *renderer, at located, expr string, e extent) api.Variable {
	key, small := sighting{typ: at.typ, expr: expr, extent: e}, false
	if size := at.frame.symbols.factsOf(at.typ).size; at.holes == nil && size > 0 && size <= int64(len(key.words)) {
		_, err := r.mem.ReadMemory(key.words[:size], at.addr)
		small = err == nil
	}
	if known, ok := seen[key]; ok && small && known.listed < r.budget {
		r.budget -= known.listed
		return known.Variable
	}
	v, before := at.read(r.mem, e), r.budget
	reusable := small && !showsOwnAddress(v)
	described := r.variable(v, expr, e.depth, 0)
	if reusable && r.budget > 0 {
		seen[key] = description{described, before - r.budget}
	}
	return described
}

// showsOwnAddress reports whether the text of a value may say where its variable is.
func showsOwnAddress(v *proc.Variable) bool {
	if v.Kind != reflect.Interface || len(v.Children) != 1 {
		return v.Kind == reflect.Struct || v.Kind == reflect.Array
	}
	data := &v.Children[0]
	if data.Kind == reflect.Pointer {
		return len(data.Children) > 0 && data.Children[0].OnlyAddr
	}
	return data.OnlyAddr || data.Addr == v.Addr+wordSize
}
