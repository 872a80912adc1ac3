package trap

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
)

// A logpoint's thread need not park if the stub can read the values of its message. The stub copies those to a
// ring of notes, and the hit's entry has the note's offset in place of a park. If the stub cannot read them,
// or that ring is full, the thread parks as it does for any capture.

const (
	// notesAt is a word in the header's padding, which is zero in the file of a stub that takes no notes.
	// It is otherwise noNotesYet, or the offset of the noteRing.
	notesAt    = unsafe.Offsetof(header{}.head) - 56
	noNotesYet = 1

	noteRingBytes = 16 << 20
	// lightNoteBytes of those are kept for the breakpoints that have not filled the ring. See lightBacklog.
	lightNoteBytes = 1 << 20 //nolint:unused // the stub uses it
	// A note begins with a word that has its size in the high bits. The stub adds its hit's number last.
	noteHeadBytes, noteSizeAt = 8, 48
	// notesPerPass is how many traps count as one in Passes, if all that they did was take notes.
	notesPerPass = 4 //nolint:unused // the stub uses it

	// A condition that is true has one of these bits if it has made a note. A spare note lacks a value or
	// a trace id that a copy of the thread might show. It is used only if the thread may not park.
	verdictNoted, verdictSpareNote = 2, 4
)

// A noteRing has bytes by their positions, which only rise: freed <= done <= head. Its memory is a hole that fills as it
// is written. It has a page more than noteRingBytes, so that no note needs to wrap round.
type noteRing struct {
	head  atomic.Uint64 // where the next note goes
	freed atomic.Uint64 // the pages before this have been given back, and read as zeros
	done  uint64        // the first note whose hit is not acknowledged
	at    uint32        // the offset of its memory in the file
}

func (m *mapping) notesWord() *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Add(unsafe.Pointer(&m.header), notesAt))
}

// noteRing returns nil if the process has none.
func (m *mapping) noteRing() *noteRing { return inHeap[noteRing](m, m.notesWord().Load()) }

// TakesNotes reports false for a process whose stub is of an earlier release. Its logpoints' threads park.
func (p *Process) TakesNotes() bool {
	if !p.use() {
		return false
	}
	defer p.done()
	return p.notesWord().Load() != 0
}

func (m *mapping) makeNoteRing() error {
	if m.noteRing() != nil {
		return nil
	}
	ring, err := m.grow(uint32(unsafe.Sizeof(noteRing{})))
	if err != nil {
		return err
	}
	if inHeap[noteRing](m, ring).at, err = m.growHole(noteRingBytes + pageBytes); err == nil {
		m.notesWord().Store(ring)
	}
	return err
}

// keepFormat returns the offset of a format's length, which its text follows. Hits outlive their breakpoints, so it stays for good.
func (p *Process) keepFormat(format string) (uint32, error) {
	if at, found := p.formats[format]; found {
		return at, nil
	}
	data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(format))), format...)
	at, err := p.grow(uint32(len(data)))
	if err == nil {
		copy(p.bytes[at:], data)
		p.formats[format] = at
	}
	return at, err
}

// A Note has what the stub has read for a logpoint's message.
type Note struct {
	// Format is for Process.Format.
	Format uint32
	Trace  token.TraceID
	// Values is what the Code of the place's Message has noted.
	Values []byte
}

// hasTraceBit is in a note's first word, above its Format. The trace id then follows.
const hasTraceBit = 1 << 32

// AppendNote returns the note of a hit that has not been acknowledged. It appends its Values to buf.
func (p *Process) AppendNote(buf []byte, hit Hit) (note Note, ok bool) {
	if !p.use() {
		return note, false
	}
	defer p.done()
	head := inHeap[uint64](p.mapping, hit.Note)
	if head == nil {
		return note, false
	}
	start, end := uint64(hit.Note)+noteHeadBytes, uint64(hit.Note)+*head>>noteSizeAt
	if end < start+wordBytes || end > min(start+cond.MaxNoteBytes, uint64(p.size.Load())) {
		return note, false
	}
	first, data := binary.LittleEndian.Uint64(p.bytes[start:]), p.bytes[start+wordBytes:end]
	if note.Format = uint32(first); first&hasTraceBit != 0 && len(data) >= 2*wordBytes {
		note.Trace, data = token.TraceID{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[wordBytes:])}, data[2*wordBytes:]
	}
	note.Values = append(buf, data...)
	return note, true
}

// Format returns the Format of the Message that made a note, or "" if the process has damaged that.
func (p *Process) Format(at uint32) string {
	if !p.use() {
		return ""
	}
	defer p.done()
	length := inHeap[uint32](p.mapping, at)
	if length == nil {
		return ""
	}
	start, end := uint64(at)+4, uint64(at)+4+uint64(*length)
	if end > uint64(p.size.Load()) {
		return ""
	}
	return string(p.bytes[start:end])
}

// freeNotes gives back the pages whose notes are all of hits that have been acknowledged.
func (m *mapping) freeNotes() {
	r := m.noteRing()
	if r == nil {
		return
	}
	offsetOf := func(position uint64) uint32 { return r.at + uint32(position%noteRingBytes) }
	acked, done := m.header.acked.Load(), r.done
	for head := min(r.head.Load(), done+noteRingBytes); done < head; {
		word := inHeap[atomic.Uint64](m, offsetOf(done))
		if word == nil {
			break
		}
		size, seq := word.Load()>>noteSizeAt, word.Load()%(1<<noteSizeAt)
		if size == 0 || seq == 0 || seq > acked {
			break
		}
		done += uint64(roundUp(uint32(size), wordBytes))
	}
	r.done = done
	for freed, end := r.freed.Load(), done&^(pageBytes-1); freed < end && end-freed <= noteRingBytes; {
		size := min(end-freed, noteRingBytes-freed%noteRingBytes)
		if m.punchHole(offsetOf(freed), size) != nil {
			if at := uint64(offsetOf(freed)); at+size <= uint64(m.size.Load()) {
				clear(m.bytes[at : at+size])
			}
		}
		freed += size
		r.freed.Store(freed)
	}
}
