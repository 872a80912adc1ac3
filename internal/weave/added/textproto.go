//go:build ignore

package textproto

import "bytes"

// LullSetAside makes the reader leave out of a header the line that has prefix and size bytes more.
func (r *Reader) LullSetAside(prefix string, size int) {
	r.lull = lullAside{prefix: prefix, size: len(prefix) + size, text: r.lull.text[:0]}
}

// LullLabelled reports whether any other line may have a token, a tag or a trace id.
func (r *Reader) LullLabelled() bool { return r.lull.labelled }

// LullAside returns those bytes, if there was such a line, and whether another line may name it.
func (r *Reader) LullAside() (text []byte, named bool) { return r.lull.text, r.lull.named }

type lullAside struct {
	prefix          string
	size            int
	text            []byte
	named, labelled bool
}

func (a *lullAside) takes(line []byte) bool {
	if a.size == 0 {
		return false
	}
	if len(line) != a.size || string(line[:len(a.prefix)]) != a.prefix {
		a.named = a.named || bytes.Contains(line, []byte("ull"))
		a.labelled = a.labelled || lullMayLabel(line)
		return false
	}
	a.text = append(a.text[:0], line[len(a.prefix):]...)
	return true
}

// lullMayLabel goes by the first letter and the length of a name, which spares most requests any look-up.
func lullMayLabel(line []byte) bool {
	if len(line) == 0 {
		return false
	}
	var size int
	switch line[0] | 0x20 {
	case 'l':
		return true
	case 'b':
		size = len("baggage")
	case 'c':
		size = len("cookie")
	case 't':
		size = len("traceparent")
	}
	return size < len(line) && line[size] == ':'
}
