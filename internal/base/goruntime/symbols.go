package goruntime

import (
	"fmt"
	"strings"
)

// Symbols is a build's debug information. A nil Type means that there is no such thing.
type Symbols interface {
	Global(name string) (addr uint64, typ Type)
	Type(name string) Type
}

// A Type is one of a build's.
type Type interface {
	Name() string
	Size() uint64
	// Field looks in a struct, or in the one that a pointer leads to.
	Field(name string) (offset uint64, typ Type)
}

// A lookup keeps its first error, so that a description reads as a table.
type lookup struct {
	symbols Symbols
	err     error
}

func (l *lookup) fail(format string, args ...any) {
	if l.err == nil {
		l.err = fmt.Errorf(format, args...)
	}
}

func (l *lookup) global(name string) (uint64, Type) {
	addr, typ := l.symbols.Global(name)
	if typ == nil {
		l.fail("there is no %s", name)
	}
	return addr, typ
}

func (l *lookup) addr(name string) uint64 {
	addr, _ := l.global(name)
	return addr
}

// member returns the address of a global's field.
func (l *lookup) member(name, path string) uint64 {
	addr, typ := l.global(name)
	return addr + l.offset(typ, path)
}

// field follows a dotted path. A nil owner has already been reported.
func (l *lookup) field(owner Type, path string) (offset uint64, typ Type) {
	typ = owner
	for name := range strings.SplitSeq(path, ".") {
		if typ == nil {
			return 0, nil
		}
		at, inner := typ.Field(name)
		if inner == nil {
			l.fail("%s has no field %s", typ.Name(), name)
		}
		offset, typ = offset+at, inner
	}
	return offset, typ
}

func (l *lookup) offset(owner Type, path string) uint64 {
	offset, _ := l.field(owner, path)
	return offset
}

func sizeOf(typ Type) uint64 {
	if typ == nil {
		return 0
	}
	return typ.Size()
}
