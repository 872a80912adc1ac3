package inspect

import (
	"debug/dwarf"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/op"
)

// A layout says where one build's runtime keeps what this package reads without
// Delve. It comes from the DWARF, so a runtime that has changed is refused.
type layout struct {
	allGs, allGsLength, moduleData, statusNames, waitNames uint64 // addresses of globals

	heap           heapLayout
	gSize, panicSP uint64
	g              struct {
		lo, hi, m, status, id, waitReason, waitSince, startPC, panic uint64
		parent                                                       uint64
		pc, sp, bp                                                   uint64
		syscallPC, syscallSP, syscallBP                              uint64
	}
	m struct{ signalG, systemG, currentG, vdsoPC, vdsoSP uint64 }
}

// A layoutReader keeps the first error, so that lookups read as a table.
type layoutReader struct {
	symbols *symbols
	globals map[string]dwarf.Offset
	err     error
}

type global struct {
	addr uint64
	typ  godwarf.Type
}

// global does not ask Delve, which would search all of the program's for each.
func (r *layoutReader) global(name string) global {
	entry := r.symbols.entryAt(r.globals[name])
	location, _ := entry.Val(dwarf.AttrLocation).([]byte)
	typeAt, _ := entry.Val(dwarf.AttrType).(dwarf.Offset)
	if len(location) != 1+wordSize || op.Opcode(location[0]) != op.DW_OP_addr {
		r.err = fmt.Errorf("there is no %s", name)
		return global{typ: &godwarf.VoidType{}}
	}
	return global{binary.LittleEndian.Uint64(location[1:]) + r.symbols.exe.bias, r.check(r.symbols.image.Type(typeAt))}
}

func (r *layoutReader) check(typ godwarf.Type, err error) godwarf.Type {
	if err != nil {
		r.err = err
		return &godwarf.VoidType{}
	}
	return typ
}

// offset returns the offset of a field, or of a dotted path of fields.
func (r *layoutReader) offset(typ godwarf.Type, path string) (offset uint64) {
	for name := range strings.SplitSeq(path, ".") {
		field := fieldOf(typ, name)
		if field == nil {
			r.err = fmt.Errorf("%s has no field %s", typ.Common().Name, name)
			return 0
		}
		typ, offset = field.Type, offset+uint64(field.ByteOffset)
	}
	return offset
}

func fieldOf(typ godwarf.Type, name string) *godwarf.StructField {
	if s, ok := godwarf.ResolveTypedef(typ).(*godwarf.StructType); ok {
		for _, field := range s.Field {
			if field.Name == name {
				return field
			}
		}
	}
	return nil
}

func (s *symbols) readLayout() (*layout, error) {
	r := &layoutReader{symbols: s, globals: globalsOf(s.info, "runtime.")}
	l := &layout{allGs: r.global("runtime.allgs").addr, moduleData: r.global("runtime.firstmoduledata").addr}
	l.allGsLength = r.global("runtime.allglen").addr
	l.statusNames, l.waitNames = r.global("runtime.gStatusStrings").addr, r.global("runtime.waitReasonStrings").addr

	g := r.global("runtime.g0").typ
	l.gSize = uint64(g.Size())
	l.g.lo, l.g.hi, l.g.m = r.offset(g, "stack.lo"), r.offset(g, "stack.hi"), r.offset(g, "m")
	l.g.status, l.g.id = r.offset(g, "atomicstatus"), r.offset(g, "goid")
	l.g.waitReason, l.g.startPC = r.offset(g, "waitreason"), r.offset(g, "startpc")
	if unwinding := fieldOf(g, "_panic"); unwinding != nil {
		l.g.panic, l.panicSP = uint64(unwinding.ByteOffset), r.offset(godwarf.ResolveTypedef(unwinding.Type).(*godwarf.PtrType).Type, "sp")
	}
	l.g.waitSince = r.offset(g, "waitsince")
	if parent := fieldOf(g, "parentGoid"); parent != nil {
		l.g.parent = uint64(parent.ByteOffset)
	}
	l.g.pc, l.g.sp, l.g.bp = r.offset(g, "sched.pc"), r.offset(g, "sched.sp"), r.offset(g, "sched.bp")
	l.g.syscallPC, l.g.syscallSP, l.g.syscallBP = r.offset(g, "syscallpc"), r.offset(g, "syscallsp"), r.offset(g, "syscallbp")

	m := r.global("runtime.m0").typ
	l.m.signalG, l.m.systemG, l.m.currentG = r.offset(m, "gsignal"), r.offset(m, "g0"), r.offset(m, "curg")
	l.m.vdsoPC, l.m.vdsoSP = r.offset(m, "vdsoPC"), r.offset(m, "vdsoSP")
	l.heap = r.heapLayout()
	return l, r.err
}
