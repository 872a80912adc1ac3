package expr

import (
	"errors"
	"fmt"
	"go/types"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/goruntime"
)

// A MapLayout gives the offsets in one type of Swiss map.
type MapLayout struct {
	// In the map. With a DirLen of zero, DirPtr leads to one group.
	Used, Seed, DirPtr, DirLen, GlobalShift, Writing uint64
	// In a table.
	TableUsed, Groups, LengthMask uint64
	// In a group, which starts with a control byte for each of its slots.
	GroupSize, Keys, KeyStride, Elems, ElemStride uint64
	// A slot holds a pointer to a key or an element that is large.
	IndirectKey, IndirectElem bool
}

// GroupSlots is how many entries a group has room for.
const GroupSlots = goruntime.GroupSlots

// A control byte is one of these, or the low bits of a key's hash.
const (
	controlEmpty = goruntime.EmptySlot
	hashBits     = 7
)

// MapLayout takes a map type.
func (p *Program) MapLayout(typ types.Type) (*MapLayout, error) {
	typ = typ.Underlying()
	if layout, ok := p.types.layouts.Load(typ); ok {
		return layout, nil
	}
	entry, ok := godwarf.ResolveTypedef(p.Entry(typ)).(*godwarf.MapType)
	if !ok {
		return nil, fmt.Errorf("the build has no %s", TypeName(typ))
	}
	var err error
	field := func(owner godwarf.Type, name string) (godwarf.Type, uint64) {
		if found := entryField(owner, name); found != nil {
			return found.Type, uint64(found.ByteOffset)
		}
		err = fmt.Errorf("this build's maps have no %s, so they cannot be read", name)
		return &godwarf.VoidType{}, 0
	}
	offset := func(owner godwarf.Type, name string) uint64 {
		_, at := field(owner, name)
		return at
	}
	const maxInSlot = 128
	l := &MapLayout{
		Used: offset(entry.Type, "used"), Seed: offset(entry.Type, "seed"), DirLen: offset(entry.Type, "dirLen"),
		GlobalShift: offset(entry.Type, "globalShift"), Writing: offset(entry.Type, "writing"), DirPtr: offset(entry.Type, "dirPtr"),
		IndirectKey: entry.KeyType.Size() > maxInSlot, IndirectElem: entry.ElemType.Size() > maxInSlot,
	}
	table, _ := field(entry.Type, "dirPtr")
	groups, at := field(table, "groups")
	l.TableUsed = offset(table, "used")
	l.Groups, l.LengthMask = at+offset(groups, "data"), at+offset(groups, "lengthMask")
	group, _ := field(groups, "data")
	if pointer, ok := group.(*godwarf.PtrType); ok {
		l.GroupSize = uint64(pointer.Type.Size())
	}
	if entryField(group, "keys") != nil {
		keys, keysAt := field(group, "keys")
		elems, elemsAt := field(group, "elems")
		l.Keys, l.KeyStride, l.Elems, l.ElemStride = keysAt, uint64(keys.Size())/GroupSlots, elemsAt, uint64(elems.Size())/GroupSlots
	} else if slots, at := field(group, "slots"); is[*godwarf.ArrayType](godwarf.ResolveTypedef(slots)) {
		slot := godwarf.ResolveTypedef(slots).(*godwarf.ArrayType).Type
		l.Keys, l.Elems = at+offset(slot, "key"), at+offset(slot, "elem")
		l.KeyStride, l.ElemStride = uint64(slot.Size()), uint64(slot.Size())
	}
	if err != nil {
		return nil, err
	}
	return p.types.layouts.Store(typ, l), nil
}

var (
	errMapInUse   = errors.New("the map is being written")
	errMapDamaged = errors.New("the map's tables make no sense")
	errOtherHash  = errors.New("this build hashes its keys in a way that lull does not know")
)

// Lookup finds a key, of the map's key type, by its hash. A missing one gives an Absent zero.
func (v Value) Lookup(key Value) (Value, error) {
	im := v.Image
	found, err := v.find(key)
	if err != nil || found != 0 {
		return im.At(elem(v.Type), found), err
	}
	zero, err := im.zero(elem(v.Type))
	zero.Absent = true
	return zero, err
}

// A search is for one key in one map.
type search struct {
	reading
	*MapLayout
	key    Value
	hasher *hasher // nil in a map of one group, which is searched without it
	seed   uint64
	hash   uint64
}

// find returns the address of a key's element, or zero.
func (v Value) find(key Value) (uint64, error) {
	if err := checkHashable(key, 0); err != nil {
		return 0, err
	}
	if count, err := v.Len(); count == 0 || err != nil {
		return 0, err
	}
	layout, err := v.Image.MapLayout(v.Type)
	if err != nil {
		return 0, err
	}
	s := search{reading: reading{im: v.Image}, MapLayout: layout, key: key}
	header := s.word(v.Addr)
	if s.number(header+s.Writing, 1) != 0 {
		return 0, errMapInUse
	}
	directory, tables := s.word(header+s.DirPtr), s.word(header+s.DirLen)
	if s.err != nil {
		return 0, s.err
	}
	if tables == 0 {
		if found, _ := s.inGroup(directory); !errors.Is(s.err, ErrNotCaptured) {
			return found, s.err
		}
		s.err = nil // the copy may have only the keys that the hash leads to
	}
	if s.hasher, err = v.Image.newHasher(); err != nil {
		return 0, err
	}
	s.seed = s.word(header + s.Seed)
	if s.hash, err = s.hasher.key(key, s.seed); err != nil {
		return 0, err
	}
	if tables == 0 {
		found, _ := s.inGroup(directory)
		return found, s.err
	}
	if tables > 1 {
		directory += s.hash >> (s.number(header+s.GlobalShift, 1) % 64) * wordSize
	}
	found := s.inTable(s.word(directory))
	return found, s.err
}

func (s *search) inTable(table uint64) uint64 {
	const maxGroups = 1024 / GroupSlots
	groups, mask := s.word(table+s.Groups), s.word(table+s.LengthMask)
	for i, step := s.hash>>hashBits, uint64(1); step <= min(mask+1, maxGroups); i, step = i+step, step+1 {
		group := groups + i&mask*s.GroupSize
		found, more := s.inGroup(group)
		if found == 0 && !more && s.err == nil {
			s.err = s.checkHash(group)
		}
		if !more {
			return found
		}
	}
	s.err = firstError(s.err, errMapDamaged)
	return 0
}

// inGroup also reports whether the key may be in a later group.
func (s *search) inGroup(group uint64) (found uint64, more bool) {
	controls := s.word(group)
	more = true
	for i := uint64(0); i < GroupSlots && s.err == nil; i++ {
		control := controls >> (8 * i) & 0xff
		more = more && control != controlEmpty
		if control >= controlEmpty || s.hasher != nil && control != s.hash%controlEmpty {
			continue
		}
		var same bool
		if key := s.keyAt(group, i); s.err == nil {
			same, s.err = equal(s.key, key, 0)
		}
		if same {
			if found = group + s.Elems + i*s.ElemStride; s.IndirectElem {
				found = s.word(found)
			}
			return found, false
		}
	}
	return 0, more && s.err == nil
}

func (s *search) keyAt(group, i uint64) Value {
	addr := group + s.Keys + i*s.KeyStride
	if s.IndirectKey {
		addr = s.word(addr)
	}
	return s.im.At(s.key.Type, addr)
}

// checkHash tries the hash on the keys of a group before one is called missing, since a
// wrong hash would find nothing. A key that cannot be read, or is NaN, proves nothing.
func (s search) checkHash(group uint64) error {
	controls := s.word(group)
	for i := range uint64(GroupSlots) {
		control := controls >> (8 * i) & 0xff
		if control >= controlEmpty {
			continue
		}
		key := s.keyAt(group, i)
		if checkHashable(key, 0) != nil {
			continue
		}
		hash, errHash := s.hasher.key(key, s.seed)
		if same, err := equal(key, key, 0); same && firstError(s.err, errHash, err) == nil && hash%controlEmpty != control {
			return errOtherHash
		}
	}
	return nil
}

// checkHashable panics as Go does if a key holds an interface with a map, slice or function.
func checkHashable(key Value, depth int) error {
	if err := key.Image.descend(depth); err != nil {
		return err
	}
	switch typ := key.Type.Underlying().(type) {
	case *types.Interface:
		inner, err := key.Dynamic()
		if err != nil || inner.Type == nil {
			return err
		}
		if !types.Comparable(inner.Type) {
			return panics("hash of unhashable type %s", TypeName(inner.Type))
		}
		return checkHashable(inner, depth+1)
	case *types.Struct, *types.Array:
		if !key.Image.isPlain(typ) {
			for part := range key.parts {
				if err := checkHashable(part, depth+1); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// parts yields an array's elements, or the fields of a struct that have names.
func (v Value) parts(yield func(Value) bool) {
	if v.Size() == 0 { // it may have any number, which are all alike
		return
	}
	switch typ := v.Type.Underlying().(type) {
	case *types.Array:
		for i := range typ.Len() {
			if !yield(v.As(typ.Elem()).Next(i)) {
				return
			}
		}
	case *types.Struct:
		for i := range typ.NumFields() {
			if typ.Field(i).Name() != "_" && !yield(v.Field(i)) {
				return
			}
		}
	}
}

// isPlain reports whether values of a type are equal just when all their bytes are.
func (p *Program) isPlain(typ types.Type) bool {
	switch typ := typ.Underlying().(type) {
	case *types.Array:
		return typ.Len() == 0 || p.isPlain(typ.Elem())
	case *types.Struct:
		var size uint64
		for field := range typ.Fields() {
			if size += p.Size(field.Type()); field.Name() == "_" || !p.isPlain(field.Type()) {
				return false
			}
		}
		return size == p.Size(typ)
	case *types.Chan:
		return true
	}
	return isPointer(typ) || has(typ, types.IsInteger|types.IsBoolean)
}
