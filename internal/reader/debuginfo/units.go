package debuginfo

import (
	"debug/dwarf"
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/op"
)

// A Unit is one compile unit. Its methods are safe for concurrent use.
type Unit struct {
	// Entry is the unit's own.
	Entry *dwarf.Entry
	// End is the offset that follows its last entry.
	End dwarf.Offset
	// Version is that of its DWARF. One binary can have several.
	Version int

	sections Sections
	data     *dwarf.Data
	table    abbreviations // nil unless it is written as Go writes them
}

// A Summary is what an index needs of an entry.
type Summary struct {
	Offset dwarf.Offset
	Tag    dwarf.Tag
	// Caller is the innermost inlined call that the entry is in, or zero.
	Caller dwarf.Offset
	// Name shares the memory of its section.
	Name         string
	Origin, Type dwarf.Offset
	// Start and End are a function's addresses. Start is also a global's.
	Start, End uint64
	// Value is a constant's, the offset of a type's runtime descriptor, or the line on which an inlined call is written.
	Value             int64
	Abstract, Wrapper bool
}

// ErrDamaged says that the DWARF makes no sense.
var ErrDamaged = errors.New("the DWARF is damaged")

// Catch is deferred to turn a panic into ErrDamaged. Readers of DWARF do not check every offset.
func Catch(err *error) {
	if r := recover(); r != nil {
		*err = fmt.Errorf("%w: %v", ErrDamaged, r)
	}
}

// Units reads the first entry of each compile unit. Package dwarf notes a unit's base
// offsets when it first reads from it, so only after this is data safe for concurrent use.
func (s Sections) Units(data *dwarf.Data) (units []*Unit, err error) {
	defer Catch(&err)
	info, tables, reader := s["info"], map[uint32]abbreviations{}, data.Reader()
	for c := (cursor{data: info}); c.at < len(info); {
		const dwarf64 = 0xffffffff
		length := uint64(binary.LittleEndian.Uint32(c.next(4)))
		isLarge := length == dwarf64
		if isLarge {
			length = binary.LittleEndian.Uint64(c.next(8))
		}
		header := cursor{data: info[:c.at+int(length)], at: c.at}
		c.next(int(length))
		if length == 0 {
			continue
		}
		unit := &Unit{End: dwarf.Offset(c.at), sections: s, data: data}
		unit.Version = int(binary.LittleEndian.Uint16(header.next(2)))
		tableAt := unitHeader(&header, unit.Version)
		if isLarge || tableAt == nil { // a kind of unit that has no Go, such as a C compiler's type unit
			continue
		}
		reader.Seek(dwarf.Offset(header.at))
		if unit.Entry, err = reader.Next(); err != nil {
			return nil, err
		}
		offset := binary.LittleEndian.Uint32(tableAt)
		if _, known := tables[offset]; !known {
			tables[offset] = readAbbreviations(s["abbrev"][offset:])
		}
		if unit.table = tables[offset]; unit.Entry != nil && unit.Entry.Tag == dwarf.TagCompileUnit {
			units = append(units, unit)
		}
	}
	return units, nil
}

// unitHeader reads what follows a unit's version, and returns the bytes that locate its
// abbreviations. It returns nil unless the unit is an ordinary one, of a 64-bit program.
func unitHeader(c *cursor, version int) (tableAt []byte) {
	const compileUnit, addressSize = 1, 8
	switch version {
	case 2, 3, 4:
		if header := c.next(5); header[4] == addressSize {
			return header[:4]
		}
	case 5:
		if header := c.next(6); header[0] == compileUnit && header[1] == addressSize {
			return header[2:]
		}
	}
	return nil
}

// isIndexed reports whether Scan visits an entry.
func isIndexed(tag dwarf.Tag, depth int) bool {
	return depth == 1 || tag == dwarf.TagSubprogram || tag == dwarf.TagInlinedSubroutine
}

// A nesting has, for each entry that a scan is inside, the innermost inlined call at or around that.
type nesting []dwarf.Offset

func (n nesting) caller() dwarf.Offset {
	if len(n) == 0 {
		return 0
	}
	return n[len(n)-1]
}

func (n nesting) enter(tag dwarf.Tag, offset dwarf.Offset) nesting {
	if tag != dwarf.TagInlinedSubroutine {
		offset = n.caller()
	}
	return append(n, offset)
}

func (n nesting) leave() nesting { return n[:max(len(n)-1, 0)] }

// Scan visits the unit's children, and its functions and inlined calls at any depth.
// The summary is good only during the visit.
func (u *Unit) Scan(visit func(*Summary)) (err error) {
	defer Catch(&err)
	if u.table == nil {
		return u.scanAny(visit)
	}
	addrBase, _ := u.Entry.Val(dwarf.AttrAddrBase).(int64)
	addresses := u.sections["addr"][addrBase:]
	c, summary := &cursor{data: u.sections["info"][:u.End], at: int(u.Entry.Offset)}, new(Summary)
	for inside := nesting(nil); c.at < len(c.data); {
		offset := dwarf.Offset(c.at)
		code := c.varint()
		if code == 0 {
			inside = inside.leave()
			continue
		}
		shape := &u.table[code-1]
		if isIndexed(shape.tag, len(inside)) {
			*summary = Summary{Offset: offset, Tag: shape.tag, Caller: inside.caller()}
			summary.read(c, shape, addresses)
			visit(summary)
		} else {
			for _, a := range shape.attributes {
				c.attribute(a.form)
			}
		}
		if shape.hasChildren {
			inside = inside.enter(shape.tag, offset)
		}
	}
	return nil
}

func (s *Summary) read(c *cursor, shape *abbreviation, addresses []byte) {
	for _, a := range shape.attributes {
		first := c.at
		value, _ := c.attribute(a.form)
		raw := c.data[first:c.at]
		if a.form == formAddrx {
			value = binary.LittleEndian.Uint64(addresses[8*value:])
		}
		switch a.name {
		case dwarf.AttrName:
			s.Name = unsafe.String(&raw[0], len(raw)-1)
		case dwarf.AttrAbstractOrigin:
			s.Origin = dwarf.Offset(value)
		case dwarf.AttrType:
			s.Type = dwarf.Offset(value)
		case dwarf.AttrLowpc:
			s.Start = value
		case dwarf.AttrHighpc:
			if s.End = value; a.form != formAddr && a.form != formAddrx {
				s.End += s.Start
			}
		case dwarf.AttrLocation:
			s.Start = addressIn(raw[1:])
		case dwarf.AttrConstValue:
			if bits := 7 * len(raw); a.form == formSdata && bits < 64 {
				value = uint64(int64(value<<(64-bits)) >> (64 - bits))
			}
			s.Value = int64(value)
		case godwarf.AttrGoRuntimeType, dwarf.AttrCallLine:
			s.Value = int64(value)
		case dwarf.AttrInline:
			s.Abstract = value != 0
		case dwarf.AttrTrampoline:
			s.Wrapper = value != 0
		}
	}
}

// addressIn returns the address that a location is, or zero.
func addressIn(location []byte) uint64 {
	if len(location) != 9 || op.Opcode(location[0]) != op.DW_OP_addr {
		return 0
	}
	return binary.LittleEndian.Uint64(location[1:])
}

// scanAny is Scan for any compiler's unit. It is about ten times as slow.
func (u *Unit) scanAny(visit func(*Summary)) error {
	reader := u.data.Reader()
	reader.Seek(u.Entry.Offset)
	for inside, begun := nesting(nil), false; len(inside) > 0 || !begun; begun = true {
		entry, err := reader.Next()
		if entry == nil || err != nil {
			return err
		}
		if entry.Tag == 0 {
			inside = inside.leave()
			continue
		}
		if isIndexed(entry.Tag, len(inside)) {
			visit(u.summarise(entry, inside.caller()))
		}
		if entry.Children {
			inside = inside.enter(entry.Tag, entry.Offset)
		}
	}
	return nil
}

func (u *Unit) summarise(entry *dwarf.Entry, caller dwarf.Offset) *Summary {
	s := &Summary{Offset: entry.Offset, Tag: entry.Tag, Caller: caller}
	s.Name, _ = entry.Val(dwarf.AttrName).(string)
	s.Type, _ = entry.Val(dwarf.AttrType).(dwarf.Offset)
	s.Wrapper, _ = entry.Val(dwarf.AttrTrampoline).(bool)
	for _, field := range entry.Field {
		switch value := field.Val.(type) {
		case dwarf.Offset:
			if field.Attr == dwarf.AttrAbstractOrigin || field.Attr == dwarf.AttrSpecification {
				s.Origin = value
			}
		case int64:
			if field.Attr == dwarf.AttrConstValue || field.Attr == dwarf.AttrCallLine {
				s.Value = value
			}
			s.Abstract = s.Abstract || field.Attr == dwarf.AttrInline && value != 0
		case uint64:
			if field.Attr == godwarf.AttrGoRuntimeType {
				s.Value = int64(value)
			}
		case []byte:
			if field.Attr == dwarf.AttrLocation {
				s.Start = addressIn(value)
			}
		}
	}
	if entry.Tag == dwarf.TagSubprogram {
		if ranges, _ := u.data.Ranges(entry); len(ranges) > 0 {
			s.Start, s.End = ranges[0][0], ranges[0][1]
		}
	}
	return s
}

// NameAt returns the name of the entry at an offset in the unit, or of the one that it is a copy of.
func (u *Unit) NameAt(offset dwarf.Offset) string {
	if u.table == nil {
		reader := u.data.Reader()
		reader.Seek(offset)
		entry, _ := reader.Next()
		if entry == nil {
			return ""
		}
		whole, _ := godwarf.LoadAbstractOriginAndSpecification(entry, reader)
		name, _ := whole.Val(dwarf.AttrName).(string)
		return name
	}
	var s Summary
	c := &cursor{data: u.sections["info"][:u.End], at: int(offset)}
	s.read(c, &u.table[c.varint()-1], nil)
	return s.Name
}
