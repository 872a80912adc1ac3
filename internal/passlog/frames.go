package passlog

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"lull.example/lull/internal/hitlog"
)

// The log is a sequence of frames, which is only appended to. A frame gives one Record to some passes of one process:
//
//	uvarint  the length of the payload
//	4 bytes  its CRC-32C, little-endian
//	payload  uvarints: incarnation, breakpoint, state, marks, and the write's run, first and last;
//	         then a varint for each pass: the step from the ring number before, or from 0
//
// A frame depends on no other, and the last one for a Key wins. In a flood a pass takes one byte for each change.

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A framer packs writes that follow each other into frames.
type framer struct {
	done []byte

	payload []byte // of the frame that is open
	last    Key
	record  Record
}

func (f *framer) add(key Key, r Record) {
	if len(f.payload) == 0 || key.Incarnation != f.last.Incarnation || r != f.record {
		f.close()
		for _, field := range []uint64{key.Incarnation, uint64(r.Breakpoint), uint64(r.State), uint64(r.Marks), uint64(r.Write.Run), r.Write.First, r.Write.Last} {
			f.payload = binary.AppendUvarint(f.payload, field)
		}
		f.last.Number, f.record = 0, r
	}
	f.payload, f.last = binary.AppendVarint(f.payload, int64(key.Number-f.last.Number)), key
}

func (f *framer) close() {
	if len(f.payload) > 0 {
		f.done = binary.AppendUvarint(f.done, uint64(len(f.payload)))
		f.done = binary.LittleEndian.AppendUint32(f.done, crc32.Checksum(f.payload, castagnoli))
		f.done, f.payload = append(f.done, f.payload...), f.payload[:0]
	}
}

func (f *framer) take() (frames []byte) {
	f.close()
	frames, f.done = f.done, nil
	return frames
}

// Unwritten returns the frames of the changes since it was last called. If they cannot be appended whole, store Compacted instead.
func (l *Log) Unwritten() []byte { return l.frames.take() }

// Compacted returns frames that can replace all earlier ones.
func (l *Log) Compacted() []byte {
	keys := sortedKeys(l.records)
	slices.SortStableFunc(keys, func(a, b Key) int { return cmp.Compare(l.records[a].Breakpoint, l.records[b].Breakpoint) })
	var all framer
	for _, key := range keys {
		all.add(key, l.records[key])
	}
	return all.take()
}

func sortedKeys[V any](byKey map[Key]V) []Key {
	return slices.SortedFunc(maps.Keys(byKey), func(a, b Key) int {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Number, b.Number))
	})
}

// Replay reads frames, up to the first that a kill has cut short. Nothing may be appended after such a frame, so begin by storing Compacted.
func Replay(frames []byte) *Log {
	l := newLog()
	for {
		length, size := binary.Uvarint(frames)
		if size <= 0 || len(frames) < size+crc32.Size || length > uint64(len(frames)-size-crc32.Size) {
			return l
		}
		payload := frames[size+crc32.Size:][:length]
		if crc32.Checksum(payload, castagnoli) != binary.LittleEndian.Uint32(frames[size:]) {
			return l
		}
		l.replay(payload)
		frames = frames[size+crc32.Size+len(payload):]
	}
}

func (l *Log) replay(payload []byte) {
	var fields [7]uint64
	for i := range fields {
		field, size := binary.Uvarint(payload)
		if size <= 0 {
			return
		}
		fields[i], payload = field, payload[size:]
	}
	key := Key{Incarnation: fields[0]}
	r := Record{int(fields[1]), State(fields[2]), Marks(fields[3]), Write{hitlog.Run(fields[4]), fields[5], fields[6]}}
	for step, size := binary.Varint(payload); size > 0; step, size = binary.Varint(payload) {
		key.Number, payload = key.Number+uint64(step), payload[size:]
		l.set(key, r)
	}
}
