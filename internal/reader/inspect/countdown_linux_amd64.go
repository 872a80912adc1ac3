package inspect

import (
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/inject/x86"
)

// If a loop's body does not use its counter, the compiler may count from the end down to
// the start, and the DWARF gives that count the counter's name. So a value that
// counts down is believed only where the source subtracts.

// countsDown reports whether a value comes round a loop less a constant, or is what comes round.
func (t *trail) countsDown(v datum) bool {
	if v.kind == merged && t.startsLoop(t.blocks[v.at]) {
		return slices.ContainsFunc(t.returning(v), func(next datum) bool { return t.isLowered(next, map[datum]bool{v: true}) })
	}
	if v.kind != produced || !t.code[v.at].lowers {
		return false
	}
	return slices.ContainsFunc(t.order, func(block int) bool {
		return t.startsLoop(block) && slices.ContainsFunc(t.starts[block], func(top datum) bool {
			return top.kind == merged && t.blocks[top.at] == block && slices.Contains(t.returning(top), v) && t.isUsed(top)
		})
	})
}

// returning lists what a loop's turns bring back to a value at its top.
func (t *trail) returning(top datum) (values []datum) {
	block := t.blocks[top.at]
	for _, from := range t.previous[block] {
		if t.loopsBack(from, block) {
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
	if spill := t.code[v.at].from; spill.kind == slot { // one that is not followed
		for i := range t.code {
			if store := &t.code[i]; store.to == spill && store.from.kind == register && t.isLowered(t.before(i)[store.from.at], seen) {
				return true
			}
		}
	}
	return t.code[v.at].lowers
}

// mayCount leaves out the types whose lengths fall as they are sliced.
func mayCount(typ godwarf.Type) bool {
	switch godwarf.ResolveTypedef(typ).(type) {
	case *godwarf.StringType, *godwarf.SliceType:
		return false
	}
	return true
}

func lowers(inst x86.Inst) bool {
	amount, _ := inst.Args[1].(x86asm.Imm)
	sum, _ := inst.Args[1].(x86asm.Mem)
	switch inst.Op {
	case x86asm.ADD:
		return int32(amount) < 0
	case x86asm.SUB:
		return int32(amount) > 0
	case x86asm.LEA:
		return sum.Index == 0 && sum.Base != x86asm.RIP && int32(sum.Disp) < 0
	}
	return inst.Op == x86asm.DEC
}
