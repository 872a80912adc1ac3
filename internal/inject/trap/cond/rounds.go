package cond

import (
	endian "encoding/binary"
	"slices"
)

// A round has the names that describe one area.
type round struct {
	last  *Expr // the address of its last byte
	reach *Expr // its size, less one
	fit   *Expr // the size of a Load that may have all of it, or zero
}

// inRounds evaluates e once for each area, and has the last value. The stub has no subroutines, so
// this is how the code comes to grow with the reads plus the areas, and not with their product.
func (a avoider) inRounds(e *Expr) *Expr {
	const rowBytes = 3 * 8
	var table []byte
	var base *Expr
	groups := byBase(a.areas)
	count := func() *Expr { return Const(uint64(len(table) / rowBytes)) }
	return Find(Const(uint64(len(slices.Concat(groups...)))), func(i *Expr) *Expr {
		for _, group := range groups {
			if base == nil {
				base = group[0].base
			} else {
				base = If(Less(i, count(), false), base, group[0].base)
			}
			for _, area := range group {
				size := area.end - area.start
				for _, value := range []int64{area.end - 1, size - 1, size * int64(word(area.fitsOne))} {
					table = endian.LittleEndian.AppendUint64(table, uint64(value))
				}
			}
		}
		value := Let(Add(Literal(string(table)).Data, Mul(i, Const(rowBytes))), func(row *Expr) *Expr {
			return Let(Add(base, Load(row, 8)), func(last *Expr) *Expr {
				return Let(Load(Offset(row, 8), 8), func(reach *Expr) *Expr {
					return Let(Load(Offset(row, 16), 8), func(fit *Expr) *Expr {
						a.round, a.done = &round{last, reach, fit}, map[*Expr]*Expr{}
						return a.guarded(e)
					})
				})
			})
		})
		return Mul(value, Equal(Offset(i, 1), count()))
	})
}

// byBase groups areas. It joins the nearest of each base until the rounds are few, or no more can be joined.
func byBase(areas []area) (groups [][]area) {
	const maxRounds, anyGap = 64, 1 << 48
	areas = slices.Clone(areas)
	bases := map[string]*Expr{}
	for i := range areas {
		a := &areas[i]
		if a.base.op == OpGlobal { // those of one file move together
			at := a.base.arg % PluginStride
			a.base, a.start, a.end = Global(a.base.arg-at), a.start+int64(at), a.end+int64(at)
		}
		if code, err := a.base.MarshalBinary(); err == nil { // a pointer may be loaded again for each store
			if bases[string(code)] == nil {
				bases[string(code)] = a.base
			}
			a.base = bases[string(code)]
		}
	}
	for gap := int64(0); gap == 0 || len(areas) > maxRounds && gap < anyGap; gap = 2*gap + 8 {
		areas = join(areas, func(a, b area) bool { return a.start <= b.end+gap && b.start <= a.end+gap })
	}
	for _, a := range areas {
		if i := slices.IndexFunc(groups, func(group []area) bool { return group[0].base == a.base }); i >= 0 {
			groups[i] = append(groups[i], a)
		} else {
			groups = append(groups, []area{a})
		}
	}
	return groups
}
