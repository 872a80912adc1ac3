package hitlog

import (
	"encoding/binary"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/internal/api"
)

const (
	// A bundle is decoded whole to read any hit in it, so it stays small.
	bundleHits, bundleShapes = 1024, 256
	// A shape costs as much as hitsLikeShape hits, so a bundle with many shapes may have that many for each.
	hitsLikeShape = 128
	// hitsPerShape is how many hits a bundle needs for each shape to be worth making.
	hitsPerShape = 3
	// bundledMessageBytes is the longest message of a logpoint's hit that has been read, and yet does not end a bundle.
	bundledMessageBytes = 1024
	// hole stands in place of a shape, for hits that have been dropped.
	hole = -1
)

// A Bundle packs unread hits that were written one after another. Most hits of a hot line are unread, and differ only in
// their ids and times. Each hit in a bundle still has its own write and its own index in the list, so a bundle changes
// only how they are stored and sent. The few messages that were read among those hits are packed with them.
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

func mayBundle(r *Record) bool {
	isSmall := r.Kind == api.HitCapture && r.Skipped || r.Kind == api.HitLog && len(r.Message) <= bundledMessageBytes
	return isSmall && r.Batch == nil && len(r.Stack) == 0 && r.Judgement == Judgement{} &&
		r.Time.Location() == time.UTC && time.Unix(0, r.Time.UnixNano()).Equal(r.Time)
}

// packFirst looks at the first records, and returns how many. If those are worth a bundle, it returns that too.
func packFirst(records []Record) (_ *Bundle, taken int) {
	var (
		shapes  []Record
		members []member
		shape   Record
	)
	for i := range records {
		stem, number, ok := splitID(records[i].ID)
		if !ok || !mayBundle(&records[i]) || i >= max(bundleHits, hitsLikeShape*len(shapes)) || i == 0 && !records[i].Skipped {
			break
		}
		shape = records[i]
		shape.ID, shape.Time = stem, time.Time{}
		at := indexOfShape(shapes, &shape)
		if at == bundleShapes {
			break
		}
		if at == len(shapes) {
			shapes = append(shapes, shape)
		}
		members = append(members, member{at, number, records[i].Time.UnixNano(), uint64(i)})
	}
	if len(members) < hitsPerShape*max(1, len(shapes)) {
		return nil, max(1, len(members))
	}
	return pack(shapes, members, uint64(len(members))), len(members)
}

// indexOfShape returns len(shapes) for a new shape.
func indexOfShape(shapes []Record, shape *Record) int {
	for i := range shapes {
		if known := &shapes[i]; known.Breakpoint == shape.Breakpoint && known.ID == shape.ID && known.Message == shape.Message && reflect.DeepEqual(known, shape) {
			return i
		}
	}
	return len(shapes)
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
		case fields[0] == hole && 0 < fields[1] && fields[1] <= bundleShapes*hitsLikeShape:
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
