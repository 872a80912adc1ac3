package cond

import endian "encoding/binary"

// A note is the bytes that a logpoint's code reads for its message. The code adds to the note as it runs, and
// nothing takes those bytes back: after a fault inside a Try, the note still has them.

// MaxNoteBytes bounds a note. Code that adds more fails with TooLong.
const MaxNoteBytes = 1528

// NoteWord adds eight bytes to the note. Its value is zero.
func NoteWord(x *Expr) *Expr { return node(OpNoteWord, 0, x) }

// NoteBytes adds a string's bytes to the note, and then zeros to fill a word. Its value is zero.
func NoteBytes(s String) *Expr { return node(OpNoteBytes, 0, s.Data, s.Len) }

// InOrder evaluates expressions whose values are zero, one after another. Its own value is zero.
func InOrder(steps ...*Expr) *Expr {
	if len(steps) == 0 {
		return Const(0)
	}
	all := steps[0]
	for _, step := range steps[1:] {
		all = Add(all, step)
	}
	return all
}

// Min is the lesser of an unsigned x and a limit.
func Min(x *Expr, limit uint64) *Expr {
	return Let(x, func(x *Expr) *Expr { return If(Less(x, Const(limit), false), x, Const(limit)) })
}

func (v *evaluation) noteWord(x uint64) (uint64, error) {
	if len(v.Note)+8 > MaxNoteBytes {
		return 0, TooLong
	}
	v.Note = endian.LittleEndian.AppendUint64(v.Note, x)
	return 0, nil
}

func (v *evaluation) noteBytes(addr, size uint64) (uint64, error) {
	if size > uint64(MaxNoteBytes-len(v.Note)) {
		return 0, TooLong
	}
	data := make([]byte, (size+7)&^7)
	for i := range size {
		b, err := v.read(addr+i, 1)
		if err != nil {
			return 0, err
		}
		data[i] = byte(b)
	}
	v.Note = append(v.Note, data...)
	return 0, nil
}
