package cond

import "lull.example/lull/internal/base/goruntime"

// Hash calls a map type's Hasher in the process, on a key whose bytes are those
// of some words. hasher is the func value, that is, the address of a closure.
//
// The hasher runs on no goroutine. So the key must hold no float or interface,
// and the hasher must not call a sanitizer.
func Hash(hasher, seed *Expr, key ...*Expr) *Expr {
	return node(OpHash, uint64(len(key)), append([]*Expr{hasher, seed}, key...)...)
}

// A Map is the layout of one type of Go's maps. Offsets are within a group of eight slots.
type Map struct {
	GroupBytes         uint64
	KeyAt, KeyStride   uint64
	ElemAt, ElemStride uint64
	// ChecksAfter makes Lookup fail if the map has grown during the search. That takes more code than some conditions have room for.
	ChecksAfter bool
}

// Lookup is the address of a key's element in map m, or zero if there is none.
// hashOf gives the key's Hash, and equal says whether the key at an address is that one.
func (t Map) Lookup(m *Expr, hashOf func(seed *Expr) *Expr, equal func(addr *Expr) *Expr) *Expr {
	return Let(m, func(m *Expr) *Expr {
		field := func(offset int64, size int) *Expr { return Internal(Offset(m, offset), size) }
		found := Let(hashOf(field(goruntime.MapSeed, 8)), func(hash *Expr) *Expr {
			index := If(field(goruntime.MapDepth, 1), Shr(hash, field(goruntime.MapShift, 1)), Const(0))
			table := If(field(goruntime.MapDirectoryLength, 8), Internal(Add(field(goruntime.MapDirectory, 8), Mul(index, Const(8))), 8), Const(0))
			return Let(table, func(table *Expr) *Expr { // a small map has one group, and no table
				groups := If(table, Internal(Offset(table, goruntime.TableGroups), 8), field(goruntime.MapDirectory, 8))
				return Let(If(table, Internal(Offset(table, goruntime.TableGroupMask), 8), Const(0)), func(mask *Expr) *Expr {
					return t.probe(groups, mask, hash, equal)
				})
			})
		})
		isIdle, length := Not(field(goruntime.MapWriting, 1)), field(goruntime.MapDirectoryLength, 8)
		search := Require(isIdle, MapInUse, found)
		checked := search
		if t.ChecksAfter { // a new directory is longer, and gets its length last
			checked = Let(length, func(before *Expr) *Expr {
				return Let(search, func(elem *Expr) *Expr { return Require(And(isIdle, Equal(length, before)), MapInUse, elem) })
			})
		}
		return If(And(m, field(goruntime.MapUsed, 8)), checked, Const(0))
	})
}

// probe visits groups in the runtime's order, until one has the key or an empty slot.
func (t Map) probe(groups, mask, hash *Expr, equal func(*Expr) *Expr) *Expr {
	absent := Const(1)
	found := Find(Add(mask, Const(1)), func(i *Expr) *Expr {
		number := BitAnd(Add(Shr(hash, Const(7)), Shr(Mul(i, Add(i, Const(1))), Const(1))), mask)
		return Let(Add(groups, Mul(number, Const(t.GroupBytes))), func(group *Expr) *Expr {
			return Let(t.search(group, BitAnd(hash, Const(0x7F)), equal), func(elem *Expr) *Expr {
				return If(elem, elem, hasByte(Internal(group, 8), Const(goruntime.EmptySlot))) // true is absent
			})
		})
	})
	return Let(found, func(elem *Expr) *Expr { return If(Equal(elem, absent), Const(0), elem) })
}

func (t Map) search(group, control *Expr, equal func(*Expr) *Expr) *Expr {
	return Let(control, func(control *Expr) *Expr {
		slots := Mul(hasByte(Internal(group, 8), control), Const(goruntime.GroupSlots))
		return Find(slots, func(slot *Expr) *Expr {
			at := func(first, stride uint64) *Expr { return Add(Offset(group, int64(first)), Mul(slot, Const(stride))) }
			matches := And(Equal(Internal(Add(group, slot), 1), control), Let(at(t.KeyAt, t.KeyStride), equal))
			return If(matches, at(t.ElemAt, t.ElemStride), Const(0))
		})
	})
}

// hasByte says whether some byte of a word is b.
func hasByte(word, b *Expr) *Expr {
	const ones = 0x01010101_01010101
	return Let(BitXor(word, Mul(b, Const(ones))), func(x *Expr) *Expr {
		return truth(BitAnd(BitAnd(Sub(x, Const(ones)), BitXor(x, Const(1<<64-1))), Const(ones<<7)))
	})
}
