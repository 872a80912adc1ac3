package hitlog

import (
	"encoding/binary"
	"reflect"
	"strconv"
	"strings"
	"time"

	"lull.example/lull/internal/api"
)

const (
	// A bundle is decoded whole to read any hit in it, so it stays small.
	bundleHits, bundleShapes = 1024, 32
	// hitsPerShape is how many hits a bundle needs for each shape to be worth making.
	hitsPerShape = 3
)

// A Bundle packs unread hits that were written one after another. Most hits of a hot line are unread, and differ only in
// their ids and times. Each hit in a bundle still has its own write and its own index in the list, so a bundle changes
// only how they are stored and sent.
type Bundle struct {
	// Shapes are records with no time, and with ids that lack their numbers.
	Shapes []Record `json:"shapes"`
	// Hits has three varints for each hit: its shape, and the steps to its number and its time from those of the hit before.
	Hits []byte `json:"hits"`
}

// A member is one hit of a bundle.
type member struct {
	shape  int
	number uint64
	time   int64
}

// splitID returns the start of an id, which names a process, and the number that it ends in.
func splitID(id string) (stem string, number uint64, ok bool) {
	end := strings.LastIndexByte(id, '-') + 1
	number, err := strconv.ParseUint(id[end:], 10, 63)
	return id[:end], number, err == nil && id[end] != '0' && !strings.Contains(id, "\x00")
}

func mayBundle(r *Record) bool {
	return r.Skipped && (r.Kind == api.HitCapture || r.Kind == api.HitLog) && len(r.Stack) == 0 && r.Judgement == Judgement{} &&
		r.Time.Location() == time.UTC && time.Unix(0, r.Time.UnixNano()).Equal(r.Time)
}

// packFirst looks at the first records, and returns how many. If those are worth a bundle, it returns that too.
func packFirst(records []Record) (_ *Bundle, taken int) {
	var (
		shapes  []Record
		members []member
		shape   Record
	)
	for i := range records[:min(len(records), bundleHits)] {
		stem, number, ok := splitID(records[i].ID)
		if !ok || !mayBundle(&records[i]) {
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
		members = append(members, member{at, number, records[i].Time.UnixNano()})
	}
	if len(members) < hitsPerShape*max(1, len(shapes)) {
		return nil, max(1, len(members))
	}
	return pack(shapes, members), len(members)
}

// indexOfShape returns len(shapes) for a new shape.
func indexOfShape(shapes []Record, shape *Record) int {
	for i := range shapes {
		if known := &shapes[i]; known.Breakpoint == shape.Breakpoint && known.ID == shape.ID && reflect.DeepEqual(known, shape) {
			return i
		}
	}
	return len(shapes)
}

func pack(shapes []Record, members []member) *Bundle {
	b, before := &Bundle{Shapes: shapes}, member{}
	for _, m := range members {
		b.Hits = binary.AppendVarint(b.Hits, int64(m.shape))
		b.Hits = binary.AppendVarint(b.Hits, int64(m.number-before.number))
		b.Hits = binary.AppendVarint(b.Hits, m.time-before.time)
		before = m
	}
	return b
}

// members ends at the first hit that is malformed.
func (b *Bundle) members() (members []member) {
	var m member
	for data := b.Hits; ; {
		var fields [3]int64
		for i := range fields {
			value, size := binary.Varint(data)
			if size <= 0 {
				return members
			}
			fields[i], data = value, data[size:]
		}
		if fields[0] < 0 || fields[0] >= int64(len(b.Shapes)) {
			return members
		}
		m = member{int(fields[0]), m.number + uint64(fields[1]), m.time + fields[2]}
		members = append(members, m)
	}
}

func (b *Bundle) record(m member) Record {
	record := b.Shapes[m.shape]
	record.ID += strconv.FormatUint(m.number, 10)
	record.Time = time.Unix(0, m.time).UTC()
	return record
}
