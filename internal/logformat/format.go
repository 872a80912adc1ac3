// Package logformat writes a logpoint's message from the values that the trap stub has noted.
//
// A reader compiles a message into code for the stub and a Format. The code reads words and bytes into a note, and the
// Format says what those stand for. A Format has every name that it needs, so a note can be read with no binary and no reader.
// The text is the same as a reader makes of a copy of the thread, and the functions that both use are here.
package logformat

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
	"strconv"
	"time"

	lru "github.com/hashicorp/golang-lru"
)

// A Format is a message's. Its note has the goroutine's id, and then what its parts take.
type Format struct {
	Parts []Part `json:"parts"`
}

// A Part is some text, and then the value of an expression unless Source is empty.
type Part struct {
	Text   string `json:"text,omitempty"`
	Source string `json:"source,omitempty"`
	// A value takes a byte first. If that is not zero, it numbers one of the Failures from 1, which is then the whole value.
	Failures []string `json:"failures,omitempty"`
	Value    []Piece  `json:"value,omitempty"`
	// Width, unless it is zero, is where the value is cut.
	Width    int  `json:"width,omitempty"`
	Inferred bool `json:"inferred,omitempty"`
}

// A Kind says what a Piece takes from the note, and how it writes that.
type Kind uint8

// The kinds. Stored hits have these numbers.
const (
	Text     Kind = iota // takes nothing
	Signed               // a word, which its Constants may name
	Unsigned             // likewise
	Float32              // a word
	Float64              // a word
	Address              // a word
	Duration             // a word
	Time                 // the wall and ext of a time.Time, and its zone's offset in seconds
	String               // a length, and up to Limit bytes, which follow its Text inside the quotes
	Choice               // a byte, and then the one of the Cases that it numbers
	List                 // a length, and then the first of the Cases up to Limit times
	Bytes                // as String; if they are not text, they are written as a List of numbers
)

// A Piece is a part of one value's text.
type Piece struct {
	Kind      Kind       `json:"k,omitempty"`
	Text      string     `json:"t,omitempty"`
	Limit     int        `json:"n,omitempty"`
	Constants []Constant `json:"names,omitempty"`
	Cases     [][]Piece  `json:"cases,omitempty"`
}

// ErrDamaged says that a note does not fit its format. A service can write over both.
var ErrDamaged = errors.New("the process has damaged its values")

// Encode returns what Parse reads.
func (f *Format) Encode() string {
	data, _ := json.Marshal(f) // it has no type that can fail
	return string(data)
}

// parsed has the latest formats, since every block of a busy logpoint repeats its own.
var parsed, _ = lru.New(1024) // it fails only with no size

// Parse reads what Encode wrote. The Format is shared: do not change it.
func Parse(encoded string) (*Format, error) {
	if known, found := parsed.Get(encoded); found {
		return known.(*Format), nil
	}
	f := new(Format)
	if json.Unmarshal([]byte(encoded), f) != nil {
		return nil, ErrDamaged
	}
	parsed.Add(encoded, f)
	return f, nil
}

// Write returns the message of a note, and the id of the goroutine that made it.
func (f *Format) Write(note []byte) (m Message, goroutine int64, err error) {
	var short [256]byte
	w := writer{note: note, text: short[:0]}
	goroutine = int64(w.word())
	for i := range f.Parts {
		part := &f.Parts[i]
		if m.AddText(part.Text); part.Source == "" {
			continue
		}
		if failure := w.byte(); failure > uint64(len(part.Failures)) {
			w.isDamaged = true
		} else if failure > 0 {
			m.AddValue(part.Source, part.Failures[failure-1], false)
			continue
		}
		w.text = w.text[:0]
		if w.pieces(part.Value); part.Width > 0 && len(w.text) > part.Width {
			w.text = Cut(w.text, part.Width)
		}
		m.AddValue(part.Source, string(w.text), part.Inferred)
	}
	if w.isDamaged || len(w.note) > 0 {
		return Message{}, 0, ErrDamaged
	}
	return m, goroutine, nil
}

// A writer takes from a note as it writes one value. Past the note's end it takes zeros.
type writer struct {
	note, text []byte
	isDamaged  bool
}

const wordBytes = 8

func (w *writer) word() uint64 {
	if data := w.take(wordBytes); data != nil {
		return binary.LittleEndian.Uint64(data)
	}
	return 0
}

func (w *writer) byte() uint64 {
	if data := w.take(1); data != nil {
		return uint64(data[0])
	}
	return 0
}

func (w *writer) take(size uint64) []byte {
	if size > uint64(len(w.note)) {
		w.isDamaged = true
		return nil
	}
	data := w.note[:size:size]
	w.note = w.note[size:]
	return data
}

func (w *writer) add(text string) { w.text = append(w.text, text...) }

func (w *writer) pieces(pieces []Piece) {
	for i := 0; i < len(pieces) && !w.isDamaged; i++ {
		switch p := &pieces[i]; p.Kind {
		case Text:
			w.add(p.Text)
		case Signed, Unsigned:
			w.text = AppendInteger(w.text, w.word(), p.Kind == Signed, p.Constants)
		case Float32:
			w.add(Float(float64(math.Float32frombits(uint32(w.word()))), 4))
		case Float64:
			w.add(Float(math.Float64frombits(w.word()), 8))
		case Address:
			w.text = strconv.AppendUint(append(w.text, "0x"...), w.word(), 16)
		case Duration:
			w.add(DurationText(int64(w.word())))
		case Time:
			t := Instant(w.word(), w.word())
			w.text = t.In(time.FixedZone("", int(w.word()))).AppendFormat(w.text, time.RFC3339Nano)
		case String, Bytes:
			w.quoted(p)
		case Choice:
			w.choice(p, w.byte())
		case List:
			length := w.word()
			w.list(min(length, uint64(min(p.Limit, ShortList))), length, func(int) { w.choice(p, 0) })
		default:
			w.isDamaged = true
		}
	}
}

func (w *writer) choice(p *Piece, chosen uint64) {
	if w.isDamaged = w.isDamaged || chosen >= uint64(len(p.Cases)); !w.isDamaged {
		w.pieces(p.Cases[chosen])
	}
}

func (w *writer) quoted(p *Piece) {
	length := w.word()
	data := w.take(min(length, uint64(p.Limit)))
	text, rest := Start(data, int64(length))
	if p.Kind == String || IsText(text) {
		w.text = strconv.AppendQuote(w.text, p.Text+string(text)+rest)
		return
	}
	w.list(uint64(min(len(data), ShortList)), length, func(i int) { w.text = strconv.AppendUint(w.text, uint64(data[i]), 10) })
}

func (w *writer) list(shown, length uint64, item func(i int)) {
	w.add("[")
	const longest = 1 << 16 // a damaged format could have lists in lists that take nothing
	for i := 0; i < int(shown) && !w.isDamaged; i++ {
		if i > 0 {
			w.add(",")
		}
		item(i)
		w.isDamaged = w.isDamaged || len(w.text) > longest
	}
	w.add(Rest(int(shown), int64(length)) + "]")
}
