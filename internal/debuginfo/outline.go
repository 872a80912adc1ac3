package debuginfo

import (
	"debug/dwarf"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// An Outline is the DWARF without the insides of its functions and types. Each
// inside is covered by one entry that a reader passes in a step, so all other
// entries keep their offsets, and an index of the outline is one of the whole.
type Outline struct {
	Sections
	// Calls are the inlined calls that were covered, by offset.
	Calls []InlinedCall
	// Functions counts those that are covered, a compiled and an abstract one as one.
	Functions int
}

// An InlinedCall is enough of one to choose it by. Its entry has the rest.
type InlinedCall struct {
	Entry  dwarf.Offset
	Callee dwarf.Offset // the abstract function
	Within dwarf.Offset // the compiled function
	Line   uint32       // on which the call is written
}

// A dialect is a table of abbreviations, and its copy that also has the cover's.
type dialect struct {
	table  abbreviations
	copyAt uint32
	cover  []byte // the code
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
	dialects := map[uint32]*dialect{}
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
		if dialects[offset] == nil {
			dialects[offset] = o.addDialect(s["abbrev"][offset:])
		}
		if d := dialects[offset]; d.table != nil {
			binary.LittleEndian.PutUint32(tableAt, d.copyAt)
			o.coverUnit(&unit, d)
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

func (o *Outline) addDialect(data []byte) *dialect {
	table, length := readAbbreviations(data)
	d := &dialect{table: table, copyAt: uint32(len(o.Sections["abbrev"])), cover: binary.AppendUvarint(nil, uint64(len(table)+1))}
	if table != nil {
		const noChildren = 0
		cover := []byte{byte(dwarf.TagDwarfProcedure), noChildren, byte(dwarf.AttrLocation), formBlock4, 0, 0}
		o.Sections["abbrev"] = slices.Concat(o.Sections["abbrev"], data[:length], d.cover, cover, []byte{0})
	}
	return d
}

// coverUnit covers the children of each function and type in a unit.
func (o *Outline) coverUnit(c *cursor, d *dialect) {
	for c.at < len(c.data) {
		entry := dwarf.Offset(c.at)
		shape, refers := d.table.entry(c)
		if shape != nil && shape.tag == dwarf.TagSubprogram && refers.Callee == 0 {
			o.Functions++
		}
		if shape == nil || !shape.hasChildren {
			continue
		}
		switch shape.tag {
		case dwarf.TagSubprogram, dwarf.TagStructType, dwarf.TagSubroutineType, dwarf.TagArrayType:
			first := c.at
			o.passChildren(c, d.table, entry)
			inside := c.data[first : c.at-1] // the zero that ends them stays
			if rest := len(inside) - len(d.cover) - 4; rest >= 0 {
				binary.LittleEndian.PutUint32(inside[copy(inside, d.cover):], uint32(rest))
			}
		}
	}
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
