package logformat

import (
	"encoding/binary"
	"errors"
	"testing"
)

func words(all ...uint64) (note []byte) {
	for _, word := range all {
		note = binary.LittleEndian.AppendUint64(note, word)
	}
	return note
}

var sample = Format{Parts: []Part{
	{Text: "for ", Source: "o.Name", Failures: []string{"(nil)"}, Value: []Piece{{Kind: String, Limit: 4}}},
	{Text: ": ", Source: "o.Sizes", Value: []Piece{{Kind: List, Limit: 2, Cases: [][]Piece{{{Kind: Signed}}}}}},
}}

func TestANoteIsWrittenOnlyIfItFitsItsFormat(t *testing.T) {
	whole := words(9, 0, 6, 'a'|'b'<<8|'c'<<16|'d'<<24, 3, 1<<64-1, 2)
	if m, goroutine, err := sample.Write(whole); m.Text() != "for abcd...+2 more: [-1,2,...+1 more]" || goroutine != 9 || err != nil {
		t.Errorf("got %q of goroutine %d: %v", m.Text(), goroutine, err)
	}
	if m, _, err := sample.Write(words(9, 1, 0)); m.Text() != "for (nil): []" || err != nil {
		t.Errorf("got %q: %v", m.Text(), err)
	}
	for _, note := range [][]byte{nil, whole[:len(whole)-8], whole[:len(whole)-1], append(whole, words(0)...), words(9, 2, 0, 0)} {
		if m, _, err := sample.Write(note); !errors.Is(err, ErrDamaged) || m.Text() != "" {
			t.Errorf("%v gives %q: %v", note, m.Text(), err)
		}
	}
}

// A service can write over both its formats and its notes.
func FuzzWrite(f *testing.F) {
	f.Add(sample.Encode(), words(9, 0, 1, 'a', 1, 5))
	f.Add(`{"parts":[{"source":"x","width":3,"value":[{"k":7},{"k":11,"n":-1},{"k":9,"cases":[[{"k":6}]]}]}]}`, words(1, 1, 2, 3, 1, 0, 0, 5))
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
