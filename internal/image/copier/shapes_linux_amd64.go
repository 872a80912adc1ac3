package copier

import (
	"encoding/binary"
	"reflect"
	"strings"
	"sync/atomic"

	"lull.example/lull/internal/base/goruntime"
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
	// isLearnt says that it is kept for later copies.
	isLearnt bool
}

type pointerKind uint8

const (
	toValue     pointerKind = iota
	toUnknown               // a function, a channel or an unsafe.Pointer
	toElements              // the word after it is their number
	toGroups                // the word after it is their number less one
	toDirectory             // of a map, or straight to its only group
	toMethods               // the first word of an interface
	toContext               // the same, of a context's parent or of why it ended
)

type pointer struct {
	offset uint64
	kind   pointerKind
	to     *pointee
}

// pointerBytes is about the memory that a pointer takes, with its pointee.
const pointerBytes = 64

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

// channelHeader covers the runtime's record of a channel, which says whether that is closed and how much it holds.
var channelHeader = pointeeOf(&shape{size: 112})

func (c *copying) resolve(t *pointee) *shape {
	s := t.shape.Load()
	if s == nil {
		if s = c.shapeOf(t.typ + c.bias); s.isLearnt {
			t.shape.Store(s)
		}
	}
	return s
}

func (c *copying) isType(addr uint64) bool {
	addr -= c.bias
	if addr < c.types || addr >= c.typesEnd || c.typesEnd-addr < goruntime.TypeSize || addr%wordSize != 0 {
		return false
	}
	addr += c.bias
	kind, size := c.kindOf(addr), c.tables.word(addr)
	return kind > reflect.Invalid && kind <= reflect.UnsafePointer && size < 1<<32 && c.tables.word(addr+goruntime.TypePointerBytes) <= size &&
		c.tables.u32(addr+goruntime.TypeName) < c.typesEnd-c.types
}

func (c *copying) kindOf(typ uint64) reflect.Kind {
	return reflect.Kind(c.tables.number(typ+goruntime.TypeKind, 1) & goruntime.KindMask)
}

// nameAt decodes the name of a type or a field.
func (c *copying) nameAt(addr uint64) string {
	const longEnough = 64 // to tell the few names that matter
	length, n := binary.Uvarint(c.tables.view(addr+1, binary.MaxVarintLen16))
	return string(c.tables.view(addr+1+uint64(max(n, 0)), min(length, longEnough)))
}

func (c *copying) nameOf(typ uint64) string {
	name := c.nameAt(c.types + c.bias + c.tables.u32(typ+goruntime.TypeName))
	if c.tables.number(typ+goruntime.TypeFlags, 1)&goruntime.ExtraStarFlag != 0 {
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
		s.direct = (c.tables.number(typ+goruntime.TypeFlags, 1)|c.tables.number(typ+goruntime.TypeKind, 1))&goruntime.DirectBit != 0
		s.ofRequest = c.nameOf(typ) == "http.Request"
		c.addPointers(s, typ, 0, 0)
	}
	if s.isLearnt = c.mayLearn(pointerBytes * len(s.pointers)); s.isLearnt {
		c.learnt.shapes.Store(typ-c.bias, s)
	}
	return s
}

// addPointers adds to a shape those of the type that lies at an offset in it.
func (c *copying) addPointers(s *shape, typ, offset uint64, depth int) {
	const maxPointers, maxDepth = 4096, 16
	if len(s.pointers) >= maxPointers || depth > maxDepth || !c.isType(typ) {
		return
	}
	if size := c.tables.word(typ); size == 0 || offset > s.size || size > s.size-offset {
		return
	}
	add := func(kind pointerKind, to *pointee) {
		if s.size-offset >= wordSize && c.limit.Hold(pointerBytes) {
			s.pointers = append(s.pointers, pointer{offset, kind, to})
		}
	}
	linked := func(field uint64) *pointee { return &pointee{typ: c.tables.word(typ+field) - c.bias} }
	switch c.kindOf(typ) {
	case reflect.Pointer:
		add(toValue, linked(goruntime.ElemType))
	case reflect.String:
		add(toElements, oneByte)
	case reflect.Slice:
		add(toElements, linked(goruntime.ElemType))
	case reflect.Map:
		add(toValue, mapOf(linked(goruntime.MapGroupType)))
	case reflect.Chan:
		add(toValue, channelHeader)
		add(toUnknown, nil) // for its buffer
	case reflect.Func, reflect.UnsafePointer:
		add(toUnknown, nil)
	case reflect.Interface:
		if offset == 0 && depth > 0 && c.nameOf(typ) == contextName {
			add(toContext, nil)
		} else {
			add(toMethods, nil)
		}
	case reflect.Array:
		elem := c.tables.word(typ + goruntime.ElemType)
		for i := uint64(0); c.tables.word(typ+goruntime.TypePointerBytes) > 0 && i < min(c.tables.word(typ+goruntime.ArrayLength), maxPointers); i++ {
			c.addPointers(s, elem, offset+i*c.tables.word(elem), depth+1)
		}
	case reflect.Struct:
		switch c.nameOf(typ) {
		case "sync.Mutex", "sync.RWMutex", "runtime.mutex":
			s.locked = true
		case "impl.MessageState": // every protobuf message points to its descriptors
			s.ofRequest = s.ofRequest || depth == 1
		default:
			fields, first := c.tables.word(typ+goruntime.StructFields), len(s.pointers)
			for i := range min(c.tables.word(typ+goruntime.StructFieldCount), maxPointers) {
				field := fields + i*goruntime.FieldSize
				c.addPointers(s, c.tables.word(field+goruntime.FieldType), offset+c.tables.word(field+goruntime.FieldOffset), depth+1)
			}
			if c.nameOf(typ) == "context.cancelCtx" {
				markAsOwn(s.pointers[first:])
			}
		}
	default:
	}
}

// markAsOwn is for the pointers of a context that can be cancelled. Its channel, its error and
// its cause say why a request ended, so they are as much the request's own as its parent is.
func markAsOwn(pointers []pointer) {
	for i := range pointers {
		if pointers[i].kind == toMethods {
			pointers[i].kind = toContext
		}
	}
}

// mapOf returns the header of a map. Its second pointer is followed in place of the first if the map is small.
func mapOf(group *pointee) *pointee {
	table := pointeeOf(&shape{size: goruntime.TableSize, pointers: []pointer{{goruntime.TableGroups, toGroups, group}}})
	entry := pointeeOf(&shape{size: wordSize, pointers: []pointer{{0, toValue, table}}})
	return pointeeOf(&shape{size: goruntime.MapSize, pointers: []pointer{{goruntime.MapDirectory, toElements, entry}, {goruntime.MapDirectory, toDirectory, group}}})
}

const contextName = "context.Context"

// A dynamicType is what the first word of an interface says of the second.
type dynamicType struct {
	shape     *shape // nil if the word is not that of an interface
	isContext bool
}

// dynamicTypeOf decodes a word that is a type, or a table of methods, or neither.
func (c *copying) dynamicTypeOf(word uint64) (d dynamicType) {
	if word%wordSize != 0 || word < pageSize || word>>goruntime.AddressBits != 0 {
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
	if _, err := c.limit.Reader(c.now()).ReadAt(head[:], int64(word)); err != nil {
		return d
	}
	if inter, typ := wordOf(head[:], 0), wordOf(head[:], goruntime.ItabType); c.isType(inter) && c.kindOf(inter) == reflect.Interface && c.isType(typ) {
		d = dynamicType{c.shapeOf(typ), c.nameOf(inter) == contextName}
	} else if c.isType(word) {
		d.shape = c.shapeOf(word)
	}
	if (d.shape == nil && constant || d.shape != nil && d.shape.isLearnt) && c.mayLearn(0) {
		known.Store(key, d)
	}
	return d
}
