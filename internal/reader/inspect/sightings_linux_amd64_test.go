package inspect

import (
	"reflect"
	"testing"

	"lull.example/lull/internal/base/must"
)

// The frames of net/http have many variables that repeat, and much machinery.
func TestShortcutsChangeNoVariable(t *testing.T) {
	t.Parallel()
	x := start(t, woven)
	x.stopAt(mark("work"), "request", 2)
	s := must.Get(x.symbols())
	var repeated, pruned int
	compare := func(st *still, depth int, seen sightings) {
		scope := st.scope(depth)
		quick := renderer{mem: st.mem, budget: maxGrandchildren, width: maxLocalLine}
		plain := quick
		for _, b := range scope.bindings("") {
			at, e, known := scope.locate(b), b.extent(recordedChildren), len(seen)
			v := newVariable(b.name, at.addr, b.typ, s.info, st.mem)
			loadValue(v, e.load)
			if at.holes.mask(v); e.brief {
				dropMachinery(behindPointers(v))
			}
			want, got := plain.variable(v, b.name, e.depth, 0), seen.describe(&quick, at, b.name, e)
			if got.Name = want.Name; !reflect.DeepEqual(got, want) {
				t.Errorf("in %s, got\n%+v\nwant\n%+v", st.frames[depth].Call.Fn.Name, got, want)
			}
			if v.Kind == reflect.Pointer && at.holes == nil && len(seen) == known {
				repeated++
			}
			if at.holes == nil && s.factsOf(b.typ).plain != nil {
				pruned++
			}
		}
	}
	must.Succeed(t, s.layout.eachGoroutine(x.newMemory(), func(g goroutine) bool {
		st, seen := must.Get(x.stillOf(s, g.addr, g.id)), sightings{}
		must.Succeed(t, st.readFrames(MaxFrames, func() error {
			for depth, f := range st.frames {
				if f.Err == nil && f.Call.Fn != nil {
					compare(st, depth, seen)
				}
			}
			return nil
		}))
		return true
	}))
	if repeated < 10 || pruned < 10 {
		t.Errorf("only %d variables were repeated, and %d pruned", repeated, pruned)
	}
}
