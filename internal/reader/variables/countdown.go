package variables

import (
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/machine"
)

// If a loop's body does not use its counter, the compiler may count from the end down to
// the start, and the DWARF gives that count the counter's name. So a value that
// counts down is believed only where the source subtracts.

// countsDown reports whether a value comes round a loop less a constant, or is what comes round.
func (t *trail) countsDown(v datum) bool {
	if v.kind == merged && t.StartsLoop(t.Of[v.at]) {
		return slices.ContainsFunc(t.returning(v), func(next datum) bool { return t.isLowered(next, map[datum]bool{v: true}) })
	}
	if v.kind != produced || !t.code[v.at].Lowers {
		return false
	}
	return slices.ContainsFunc(t.Order, func(block int) bool {
		return t.StartsLoop(block) && slices.ContainsFunc(t.starts[block], func(top datum) bool {
			return top.kind == merged && t.Of[top.at] == block && slices.Contains(t.returning(top), v) && t.isUsed(top)
		})
	})
}

// returning lists what a loop's turns bring back to a value at its top.
func (t *trail) returning(top datum) (values []datum) {
	block := t.Of[top.at]
	for _, from := range t.Previous[block] {
		if t.LoopsBack(from, block) {
			values = append(values, t.ends[from][top.place])
		}
	}
	return values
}

// isLowered reports whether a value may come from taking away a constant.
func (t *trail) isLowered(v datum, seen map[datum]bool) bool {
	if seen[v] {
		return false
	}
	seen[v] = true
	if v.kind != produced {
		return slices.ContainsFunc(t.choices(v), func(choice datum) bool { return t.isLowered(choice, seen) })
	}
	if spill := t.code[v.at].From; spill.Kind == machine.Slot { // one that is not followed
		for i := range t.code {
			if store := &t.code[i]; store.To == spill && store.From.Kind == machine.Register && t.isLowered(t.before(i)[store.From.At], seen) {
				return true
			}
		}
	}
	return t.code[v.at].Lowers
}

// mayCount leaves out the types whose lengths fall as they are sliced.
func mayCount(typ godwarf.Type) bool {
	switch underlying(typ).(type) {
	case *godwarf.StringType, *godwarf.SliceType:
		return false
	}
	return true
}
