package hitlog

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

// This file stores bundles as the sixth release did, for the tests of those that are still on disks.

const bundleHits, bundleShapes, hitsLikeShape, hitsPerShape, bundledMessageBytes = 1024, 256, 128, 3, 1024

func (l *Log) addInBundles(tx *store.Tx, records ...Record) (added []Record) {
	change := l.begin(tx)
	for len(records) > 0 {
		bundle, taken := packFirst(records)
		if bundle != nil {
			change.putBundle(bundle, "", change.nextWrites("", l.Run, taken))
		} else {
			for _, record := range records[:taken] {
				change.add("", l.Run, record)
			}
		}
		records = records[taken:]
	}
	return change.finish()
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

// putBundle stores a bundle. The stamp is that of its last.
func (c *change) putBundle(b *Bundle, host string, last Stamp) {
	byNumber := func(x, y member) int { return cmp.Compare(b.record(x).ID, b.record(y).ID) }
	isSame := func(x, y member) bool { return byNumber(x, y) == 0 }
	isKnown := func(m member) bool { return c.ids.indexOf(b.record(m).ID) != 0 }
	members, places := b.members()
	before := last.Number - places
	if len(slices.CompactFunc(slices.SortedFunc(slices.Values(members), byNumber), isSame)) < len(members) || slices.ContainsFunc(members, isKnown) {
		for _, m := range members {
			at := Stamp{last.Run, before + 1 + m.place}
			c.put(b.record(m), host, at, at)
		}
		return
	}
	s := &span{entry{Bundle: b, Writes: []write{{host, last}}}, c.last + 1, c.last + places, members}
	c.last = s.last
	for _, m := range members {
		c.added = append(c.added, b.record(m))
		c.ids.setBundled(b.Shapes[m.shape].ID, m.number, s.first+m.place)
	}
	for shape, hits := range b.countShapes(members) {
		c.tally(shape, hits)
		c.countHits(shape, hits)
	}
	for _, term := range b.termsOf(members) {
		postings.Put(c.tx, term, s.last, nil)
	}
	writes.Put(c.tx, last.Run.on(host), last.Number, s.last)
	entries.Put(c.tx, s.last, s.entry)
}
