package debuginfo

import (
	"bytes"
	"debug/dwarf"
	"encoding/binary"
)

// The forms of attribute that Go writes (DWARF 5, section 7.5.6). C compilers use
// others too, so package dwarf reads their units.
const (
	formAddr      = 0x01
	formData2     = 0x05
	formData4     = 0x06
	formData8     = 0x07
	formString    = 0x08
	formBlock     = 0x09
	formBlock1    = 0x0a
	formData1     = 0x0b
	formFlag      = 0x0c
	formSdata     = 0x0d
	formUdata     = 0x0f
	formRefAddr   = 0x10
	formSecOffset = 0x17
	formAddrx     = 0x1b
)

// A cursor reads through DWARF. It panics at the end of its data.
type cursor struct {
	data []byte
	at   int
}

func (c *cursor) next(n int) []byte {
	c.at += n
	return c.data[c.at-n : c.at : len(c.data)]
}

func (c *cursor) varint() (value uint64) {
	for shift := uint(0); ; shift += 7 {
		b := c.data[c.at]
		c.at++
		value |= uint64(b&0x7f) << shift
		if b < 0x80 {
			return value
		}
	}
}

// attribute passes one value, and returns it if it is an unsigned number. It reports
// false for a form that Go does not write.
func (c *cursor) attribute(form uint64) (value uint64, known bool) {
	switch form {
	case formData1, formFlag:
		value = uint64(c.next(1)[0])
	case formData2:
		value = uint64(binary.LittleEndian.Uint16(c.next(2)))
	case formData4, formRefAddr, formSecOffset:
		value = uint64(binary.LittleEndian.Uint32(c.next(4)))
	case formData8, formAddr:
		value = binary.LittleEndian.Uint64(c.next(8))
	case formUdata, formSdata, formAddrx:
		value = c.varint()
	case formString:
		c.next(bytes.IndexByte(c.data[c.at:], 0) + 1)
	case formBlock1:
		c.next(int(c.next(1)[0]))
	case formBlock:
		c.next(int(uint32(c.varint())))
	default:
		return 0, false
	}
	return value, true
}

// An abbreviation is the shape of a kind of entry.
type abbreviation struct {
	tag         dwarf.Tag
	hasChildren bool
	attributes  []attribute
}

type attribute struct {
	name dwarf.Attr
	form uint64
}

// An abbreviations is a table of them, by code less one. Go numbers them in order.
type abbreviations []abbreviation

// readAbbreviations returns the table that begins data, or nil unless it is like Go's.
func readAbbreviations(data []byte) (table abbreviations) {
	c, sample := cursor{data: data}, make([]byte, 8)
	for {
		switch code := c.varint(); code {
		case 0:
			return table
		case uint64(len(table) + 1):
		default:
			return nil
		}
		a := abbreviation{tag: dwarf.Tag(c.varint()), hasChildren: c.next(1)[0] != 0}
		for {
			name, form := dwarf.Attr(c.varint()), c.varint()
			if name == 0 && form == 0 {
				break
			}
			if _, known := (&cursor{data: sample}).attribute(form); !known {
				return nil
			}
			a.attributes = append(a.attributes, attribute{name, form})
		}
		table = append(table, a)
	}
}
