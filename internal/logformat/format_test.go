package logformat

import (
	"encoding/binary"
	"errors"
	"testing"
)

// noteOf makes a word of each int, and takes each string as it is.
func noteOf(parts ...any) (note []byte) {
	for _, part := range parts {
		if text, isText := part.(string); isText {
			note = append(note, text...)
		} else {
			note = binary.LittleEndian.AppendUint64(note, uint64(part.(int)))
		}
	}
	return note
}

var sample = Format{Parts: []Part{
	{Text: "for ", Source: "o.Name", Failures: []string{"(nil)"}, Value: []Piece{{Kind: String, Limit: 4}}},
	{Text: ": ", Source: "o.Sizes", Value: []Piece{{Kind: List, Limit: 2, Cases: [][]Piece{{{Kind: Signed}}}}}},
}}

func TestANoteIsWrittenOnlyIfItFitsItsFormat(t *testing.T) {
	whole := noteOf(9, "\x00", 6, "abcd", "\x00", 3, -1, 2)
	if m, goroutine, err := sample.Write(whole); m.Text() != "for abcd...+2 more: [-1,2,...+1 more]" || goroutine != 9 || err != nil {
		t.Errorf("got %q of goroutine %d: %v", m.Text(), goroutine, err)
	}
	if m, _, err := sample.Write(noteOf(9, "\x01", "\x00", 0)); m.Text() != "for (nil): []" || err != nil {
		t.Errorf("got %q: %v", m.Text(), err)
	}
	for _, note := range [][]byte{nil, whole[:len(whole)-8], whole[:len(whole)-1], append(whole, 0), noteOf(9, "\x02", 0, "\x00", 0)} {
		if m, _, err := sample.Write(note); !errors.Is(err, ErrDamaged) || m.Text() != "" {
			t.Errorf("%v gives %q: %v", note, m.Text(), err)
		}
	}
}

// A service can write over both its formats and its notes.
func FuzzWrite(f *testing.F) {
	f.Add(sample.Encode(), noteOf(9, "\x00", 1, "a\x00", 1, 5))
	f.Add(`{"parts":[{"source":"x","width":3,"value":[{"k":7},{"k":11,"n":-1},{"k":9,"cases":[[{"k":6}]]}]}]}`, noteOf(1, "\x00", 1, 2, 3, 1, "a\x00", 5))
	f.Fuzz(func(t *testing.T, encoded string, note []byte) {
		format, err := Parse(encoded)
		if err != nil {
			return
		}
		m, _, _ := format.Write(note)
		for _, fill := range m.Fills {
			if fill.Start > fill.End || fill.End > len(m.Text()) {
				t.Errorf("%+v is outside %q", fill, m.Text())
			}
		}
	})
}
