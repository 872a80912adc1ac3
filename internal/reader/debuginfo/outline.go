package debuginfo

import (
	"debug/dwarf"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// An Outline is the DWARF without the insides of its functions and types. Each
// inside has become one attribute that a reader passes in a step, so all other
// entries keep their offsets, and an index of the outline is one of the whole.
type Outline struct {
	Sections
	// Calls are the inlined calls that were covered, by offset.
	Calls []InlinedCall
	// Functions and Types say about how large an index will be.
	Functions, Types int
}

// An InlinedCall is enough of one to choose it by. Its entry has the rest.
type InlinedCall struct {
	Entry  dwarf.Offset
	Callee dwarf.Offset // the abstract function
	Within dwarf.Offset // the compiled function
	Line   uint32       // on which the call is written
}

// A dialect is a table of abbreviations, and where the outline has its copy.
type dialect struct {
	table  abbreviations
	copyAt uint32
}

// Outline leaves the sections as they are. A unit that is not like Go's stays whole.
func (s Sections) Outline() (o *Outline, err error) {
	defer func() {
		if r := recover(); r != nil {
			o, err = nil, fmt.Errorf("the DWARF is damaged: %v", r)
		}
	}()
	o = &Outline{Sections: maps.Clone(s)}
	info := slices.Clone(s["info"])
	o.Sections["info"], o.Sections["abbrev"] = info, slices.Clip(s["abbrev"])
	dialects := map[uint32]dialect{}
	for c := (cursor{data: info}); c.at < len(info); {
		const dwarf64 = 0xffffffff
		length := int(binary.LittleEndian.Uint32(c.next(4)))
		if length == dwarf64 {
			break
		}
		unit := cursor{data: info[:c.at+length], at: c.at}
		c.next(length)
		tableAt := unitHeader(&unit)
		if tableAt == nil {
			continue
		}
		offset := binary.LittleEndian.Uint32(tableAt)
		d, known := dialects[offset]
		if !known {
			d = dialect{readAbbreviations(s["abbrev"][offset:]), uint32(len(o.Sections["abbrev"]))}
			dialects[offset], o.Sections["abbrev"] = d, d.table.appendOutlined(o.Sections["abbrev"])
		}
		if d.table != nil {
			binary.LittleEndian.PutUint32(tableAt, d.copyAt)
			o.coverUnit(&unit, d.table)
		}
	}
	return o, nil
}

// unitHeader reads what follows a unit's length, and returns the bytes that locate its
// abbreviations. It returns nil unless the unit is an ordinary one, of a 64-bit program.
func unitHeader(c *cursor) (tableAt []byte) {
	const compileUnit, addressSize = 1, 8
	if c.at == len(c.data) {
		return nil
	}
	switch binary.LittleEndian.Uint16(c.next(2)) {
	case 4:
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

// coverUnit covers the children of each function and type in a unit.
func (o *Outline) coverUnit(c *cursor, table abbreviations) {
	for c.at < len(c.data) {
		shape, entry := table.entry(c)
		if shape == nil {
			continue
		}
		switch shape.tag {
		case dwarf.TagSubprogram:
			if entry.Callee == 0 { // or else it is the compiled form of an abstract one
				o.Functions++
			}
		case dwarf.TagStructType, dwarf.TagPointerType, dwarf.TagTypedef:
			o.Types++
		}
		if shape.isCovered() {
			first := c.at
			o.passChildren(c, table, entry.Entry)
			makeBlock(c.data[first:c.at])
		}
	}
}

// makeBlock writes at the start of data the length of the rest. It pads the number, which
// has to count itself out.
func makeBlock(data []byte) {
	digits := min(len(data), binary.MaxVarintLen32)
	rest := len(data) - digits
	for i := range digits {
		data[i] = byte(rest>>(7*i)) | 0x80
	}
	data[digits-1] &^= 0x80
}

// passChildren moves past the children of an entry, and notes the inlined calls.
func (o *Outline) passChildren(c *cursor, table abbreviations, parent dwarf.Offset) {
	for depth := 1; depth > 0; {
		shape, call := table.entry(c)
		if shape == nil {
			depth--
			continue
		}
		if shape.hasChildren {
			depth++
		}
		if shape.tag == dwarf.TagInlinedSubroutine {
			call.Within = parent
			o.Calls = append(o.Calls, call)
		}
	}
}

// entry passes one entry. Its shape is nil if it is the zero that ends a list.
func (table abbreviations) entry(c *cursor) (shape *abbreviation, call InlinedCall) {
	call.Entry = dwarf.Offset(c.at)
	code := c.varint()
	if code == 0 {
		return nil, call
	}
	shape = &table[code-1]
	for _, a := range shape.attributes {
		switch value, _ := c.attribute(a.form); a.name {
		case dwarf.AttrAbstractOrigin:
			call.Callee = dwarf.Offset(value)
		case dwarf.AttrCallLine:
			call.Line = uint32(value)
		}
	}
	return shape, call
}
