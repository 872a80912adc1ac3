package copier

import (
	"encoding/binary"
	"reflect"
	"strings"
	"sync/atomic"
)

// Offsets in the runtime's type descriptors.
const (
	typePointerBytes, typeFlags, typeKind, typeName, typeEnd = 8, 20, 23, 40, 48

	elemType, arrayLength, mapGroupType = 48, 64, 64
	structFields, structFieldCount      = 56, 64
	fieldType, fieldOffset, fieldSize   = 8, 16, 24
	itabType, itabSize                  = 8, 32

	kindMask      = 1<<5 - 1
	directBit     = 1 << 5 // of the kind until Go 1.25, and of the flags since
	extraStarFlag = 1 << 1
)

// Offsets in the runtime's maps.
const (
	mapDirectory, mapDirectoryLength, mapSize = 16, 24, 48
	tableGroups, tableGroupMask, tableSize    = 16, 24, 32
)

// A shape says where values of one type have pointers.
type shape struct {
	size     uint64
	pointers []pointer
	// locked types have a lock, so they are shared by requests, and so is what they point to.
	locked bool
	// ofRequest types are what explains a request, even behind a lock: frameworks keep them in contexts that have one.
	ofRequest bool
	// direct types lie in an interface's own second word.
	direct bool
}

type pointerKind uint8

const (
	toValue     pointerKind = iota
	toUnknown               // a function, a channel or an unsafe.Pointer
	toElements              // the word after it is their number
	toGroups                // the word after it is their number less one
	toDirectory             // of a map, or straight to its only group
	toMethods               // the first word of an interface
	toContext               // the same, of a context's parent
)

type pointer struct {
	offset uint64
	kind   pointerKind
	to     *pointee
}

// A pointee is decoded only when a pointer to it is met.
type pointee struct {
	typ   uint64 // its address in the file
	shape atomic.Pointer[shape]
}

func pointeeOf(s *shape) *pointee {
	t := new(pointee)
	t.shape.Store(s)
	return t
}

var oneByte = pointeeOf(&shape{size: 1})

func (c *copying) resolve(t *pointee) *shape {
	s := t.shape.Load()
	if s == nil {
		if s = c.shapeOf(t.typ + c.bias); !c.tables.failed {
			t.shape.Store(s)
		}
	}
	return s
}

func (c *copying) isType(addr uint64) bool {
	addr -= c.bias
	if addr < c.types || addr+typeEnd > c.typesEnd || addr%wordSize != 0 {
		return false
	}
	addr += c.bias
	kind, size := c.kindOf(addr), c.tables.word(addr)
	return kind > reflect.Invalid && kind <= reflect.UnsafePointer && size < 1<<32 && c.tables.word(addr+typePointerBytes) <= size &&
		c.tables.u32(addr+typeName) < c.typesEnd-c.types
}

func (c *copying) kindOf(typ uint64) reflect.Kind {
	return reflect.Kind(c.tables.number(typ+typeKind, 1) & kindMask)
}

// nameAt decodes the name of a type or a field.
func (c *copying) nameAt(addr uint64) string {
	length, n := binary.Uvarint(c.tables.view(addr+1, binary.MaxVarintLen16))
	return string(c.tables.view(addr+1+uint64(max(n, 0)), length))
}

func (c *copying) nameOf(typ uint64) string {
	name := c.nameAt(c.types + c.bias + c.tables.u32(typ+typeName))
	if c.tables.number(typ+typeFlags, 1)&extraStarFlag != 0 {
		return strings.TrimPrefix(name, "*")
	}
	return name
}

func (c *copying) shapeAt(offset uint32) *shape { return c.shapeOf(c.types + c.bias + uint64(offset)) }

func (c *copying) shapeOf(typ uint64) *shape {
	if known, ok := c.learnt.shapes.Load(typ - c.bias); ok {
		return known.(*shape)
	}
	s := new(shape)
	if c.isType(typ) {
		s.size = c.tables.word(typ)
		s.direct = (c.tables.number(typ+typeFlags, 1)|c.tables.number(typ+typeKind, 1))&directBit != 0
		s.ofRequest = c.nameOf(typ) == "http.Request"
		c.addPointers(s, typ, 0, 0)
	}
	if !c.tables.failed {
		c.learnt.shapes.Store(typ-c.bias, s)
	}
	return s
}

// addPointers adds to a shape those of the type that lies at an offset in it.
func (c *copying) addPointers(s *shape, typ, offset uint64, depth int) {
	const maxPointers, maxDepth = 4096, 16
	if !c.isType(typ) || c.tables.word(typ) == 0 || len(s.pointers) >= maxPointers || depth > maxDepth {
		return
	}
	add := func(kind pointerKind, to *pointee) { s.pointers = append(s.pointers, pointer{offset, kind, to}) }
	linked := func(field uint64) *pointee { return &pointee{typ: c.tables.word(typ+field) - c.bias} }
	switch c.kindOf(typ) {
	case reflect.Pointer:
		add(toValue, linked(elemType))
	case reflect.String:
		add(toElements, oneByte)
	case reflect.Slice:
		add(toElements, linked(elemType))
	case reflect.Map:
		add(toValue, mapOf(linked(mapGroupType)))
	case reflect.Func, reflect.Chan, reflect.UnsafePointer:
		add(toUnknown, nil)
	case reflect.Interface:
		if offset == 0 && depth > 0 && c.nameOf(typ) == contextName {
			add(toContext, nil)
		} else {
			add(toMethods, nil)
		}
	case reflect.Array:
		elem := c.tables.word(typ + elemType)
		for i := uint64(0); c.tables.word(typ+typePointerBytes) > 0 && i < min(c.tables.word(typ+arrayLength), maxPointers); i++ {
			c.addPointers(s, elem, offset+i*c.tables.word(elem), depth+1)
		}
	case reflect.Struct:
		switch c.nameOf(typ) {
		case "sync.Mutex", "sync.RWMutex", "runtime.mutex":
			s.locked = true
		case "impl.MessageState": // every protobuf message points to its descriptors
			s.ofRequest = s.ofRequest || depth == 1
		default:
			fields := c.tables.word(typ + structFields)
			for i := range min(c.tables.word(typ+structFieldCount), maxPointers) {
				field := fields + i*fieldSize
				c.addPointers(s, c.tables.word(field+fieldType), offset+c.tables.word(field+fieldOffset), depth+1)
			}
		}
	default:
	}
}

// mapOf returns the header of a map. Its second pointer is followed in place of the first if the map is small.
func mapOf(group *pointee) *pointee {
	table := pointeeOf(&shape{size: tableSize, pointers: []pointer{{tableGroups, toGroups, group}}})
	entry := pointeeOf(&shape{size: wordSize, pointers: []pointer{{0, toValue, table}}})
	return pointeeOf(&shape{size: mapSize, pointers: []pointer{{mapDirectory, toElements, entry}, {mapDirectory, toDirectory, group}}})
}

const contextName = "context.Context"

// A dynamicType is what the first word of an interface says of the second.
type dynamicType struct {
	shape     *shape // nil if the word is not that of an interface
	isContext bool
}

// dynamicTypeOf decodes a word that is a type, or a table of methods, or neither.
func (c *copying) dynamicTypeOf(word uint64) (d dynamicType) {
	if word%wordSize != 0 || word < pageSize || word>>addressBits != 0 {
		return d
	}
	// The runtime makes some tables of methods as it runs, so those are one process's alone.
	known, key := &c.learnt.interfaces, word-c.bias
	constant := c.isConstant(word)
	if !constant {
		known, key = &c.madeMethods, word
	}
	if found, ok := known.Load(key); ok {
		return found.(dynamicType)
	}
	var head [2 * wordSize]byte
	if _, err := c.mem.ReadAt(head[:], int64(word)); err != nil {
		return d
	}
	if inter, typ := wordOf(head[:], 0), wordOf(head[:], itabType); c.isType(inter) && c.kindOf(inter) == reflect.Interface && c.isType(typ) {
		d = dynamicType{c.shapeOf(typ), c.nameOf(inter) == contextName}
	} else if c.isType(word) {
		d.shape = c.shapeOf(word)
	}
	if !c.tables.failed && (constant || d.shape != nil) {
		known.Store(key, d)
	}
	return d
}
