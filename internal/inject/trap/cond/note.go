package cond

import (
	endian "encoding/binary"
	"slices"
)

// A note is the bytes that a logpoint's code reads for its message. The code adds to the note as it runs.

// MaxNoteBytes bounds a note. Code that adds more fails with TooLong.
const MaxNoteBytes = 1528

// NoteWord adds eight bytes to the note. Its value is zero.
func NoteWord(x *Expr) *Expr { return node(OpNoteWord, 8, x) }

// NoteByte adds one.
func NoteByte(x *Expr) *Expr { return node(OpNoteWord, 1, x) }

// NoteBytes adds a string's bytes.
func NoteBytes(s String) *Expr { return node(OpNoteBytes, 0, s.Data, s.Len) }

// TryNoting is Try, but first takes back what x has added to the note if x fails.
func TryNoting(x, fallback *Expr) *Expr {
	return Let(node(OpNoteCut, 0, Const(MaxNoteBytes)), func(length *Expr) *Expr {
		return Try(x, Let(node(OpNoteCut, 0, length), func(*Expr) *Expr { return fallback }))
	})
}

// InOrder evaluates expressions one after another. Its value is the sum of theirs.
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

func (op Op) notes() bool { return OpNoteWord <= op && op <= OpNoteCut }

// note carries out one of the operations that change the note.
func (v *evaluation) note(e *Expr, in []uint64) (uint64, error) {
	room := uint64(MaxNoteBytes - len(v.Note))
	switch {
	case e.op == OpNoteCut:
		v.Note = v.Note[:min(uint64(len(v.Note)), in[0])]
		return uint64(len(v.Note)), nil
	case e.op == OpNoteWord && room >= 8:
		v.Note = endian.LittleEndian.AppendUint64(v.Note, in[0])[:uint64(len(v.Note))+e.arg]
		return 0, nil
	case e.op == OpNoteWord, in[1] > room:
		return 0, TooLong
	}
	data := make([]byte, in[1])
	for i := range data {
		b, err := v.read(in[0]+uint64(i), 1)
		if err != nil {
			return 0, err
		}
		data[i] = byte(b)
	}
	v.Note = append(v.Note, data...)
	return 0, nil
}

// IsStill evaluates x again, and says whether it has the value that it had. It leaves out an x with a literal, whose address differs at each use.
func IsStill(x, had *Expr) *Expr {
	if x.hasLiteral() {
		return Const(1)
	}
	return Equal(x, had)
}

func (e *Expr) hasLiteral() bool {
	return e.op == OpText || slices.ContainsFunc(e.in, (*Expr).hasLiteral)
}
