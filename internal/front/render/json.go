package render

import (
	"bytes"
	"fmt"
	"io"
	"unicode/utf8"
)

// A JSONWriter escapes what could steer a terminal, though JSON allows it. Each write must be a whole value, as an encoder's is.
type JSONWriter struct{ To io.Writer }

func (w JSONWriter) Write(value []byte) (int, error) {
	if isPlainASCII(value) {
		return w.To.Write(value)
	}
	isLeftRaw := func(r rune) bool { return r > '~' && steers(r) } // so it can only be inside a string
	var escaped []byte
	rest := value
	for at := bytes.IndexFunc(rest, isLeftRaw); at >= 0; at = bytes.IndexFunc(rest, isLeftRaw) {
		r, size := utf8.DecodeRune(rest[at:])
		escaped, rest = fmt.Appendf(escaped, `%s\u%04x`, rest[:at], r), rest[at+size:]
	}
	if _, err := w.To.Write(append(escaped, rest...)); err != nil {
		return 0, err
	}
	return len(value), nil
}

// isPlainASCII is a quick test, since a flood of hits is mostly that.
func isPlainASCII(value []byte) bool {
	for _, b := range value {
		if b > '~' {
			return false
		}
	}
	return true
}
