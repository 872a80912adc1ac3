package hitlog

import (
	"encoding/binary"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// hole stands in place of a shape, for hits that have been dropped.
	hole = -1
	// maxHole is the most hits that a bundle ever had.
	maxHole = 1 << 15
)

// A Bundle is how format 4 stored unread hits that were written one after another. None is made any more: see Batch.
// Each hit in a bundle has its own write and its own index in the list, and is sent as a record of its own.
type Bundle struct {
	// Shapes are records with no time, and with ids that lack their numbers.
	Shapes []Record `json:"shapes"`
	// Hits has three varints for each hit: its shape, and the steps to its number and its time from those of the hit before.
	// Hits that have been dropped leave a hole, which has their count in place of the first step.
	Hits []byte `json:"hits"`
}

// A member is one hit of a bundle.
type member struct {
	shape  int
	number uint64
	time   int64
	place  uint64 // among the bundle's writes and indexes, from 0
}

// splitID returns the start of an id, which names a process, and the number that it ends in.
func splitID(id string) (stem string, number uint64, ok bool) {
	end := strings.LastIndexByte(id, '-') + 1
	number, err := strconv.ParseUint(id[end:], 10, 63)
	return id[:end], number, err == nil && id[end] != '0' && !strings.Contains(id, "\x00")
}

// pack leaves holes in those of so many places that no member has, and leaves out the shapes that none has.
func pack(shapes []Record, members []member, places uint64) *Bundle {
	b, before, next := new(Bundle), member{}, uint64(0)
	write := func(shape int, numberStep uint64, timeStep int64) {
		b.Hits = binary.AppendVarint(b.Hits, int64(shape))
		b.Hits = binary.AppendVarint(b.Hits, int64(numberStep))
		b.Hits = binary.AppendVarint(b.Hits, timeStep)
	}
	packedAs := slices.Repeat([]int{hole}, len(shapes))
	for _, m := range members {
		if m.place > next {
			write(hole, m.place-next, 0)
		}
		if packedAs[m.shape] == hole {
			packedAs[m.shape] = len(b.Shapes)
			b.Shapes = append(b.Shapes, shapes[m.shape])
		}
		write(packedAs[m.shape], m.number-before.number, m.time-before.time)
		before, next = m, m.place+1
	}
	if places > next {
		write(hole, places-next, 0)
	}
	return b
}

// members ends at the first hit that is malformed. The places include holes.
func (b *Bundle) members() (members []member, places uint64) {
	var m member
	members = make([]member, 0, len(b.Hits)/3)
	for data := b.Hits; ; {
		var fields [3]int64
		for i := range fields {
			value, size := binary.Varint(data)
			if size <= 0 {
				return members, places
			}
			fields[i], data = value, data[size:]
		}
		switch {
		case fields[0] == hole && 0 < fields[1] && fields[1] <= maxHole:
			places += uint64(fields[1])
		case 0 <= fields[0] && fields[0] < int64(len(b.Shapes)):
			m = member{int(fields[0]), m.number + uint64(fields[1]), m.time + fields[2], places}
			members = append(members, m)
			places++
		default:
			return members, places
		}
	}
}

func (b *Bundle) record(m member) Record {
	record := b.Shapes[m.shape]
	record.ID += strconv.FormatUint(m.number, 10)
	record.Time = time.Unix(0, m.time).UTC()
	return record
}

// unbundled yields items, with one for each hit in place of a bundle.
func unbundled(items ...Item) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for _, item := range items {
			if item.Bundle == nil {
				if !yield(item) {
					return
				}
				continue
			}
			members, places := item.Bundle.members()
			for _, m := range members {
				if !yield(Item{Number: item.Number - places + 1 + m.place, Record: item.Bundle.record(m)}) {
					return
				}
			}
		}
	}
}
