//go:build ignore

package textproto

import "bytes"

// LullSetAside makes the reader leave out of a header the line that has prefix and size bytes more.
// Of a line that has listPrefix, it leaves out that many bytes, which are the first member of a list.
func (r *Reader) LullSetAside(prefix, listPrefix string, size int) {
	r.lull = lullAside{prefix: prefix, listPrefix: listPrefix, size: size, text: r.lull.text[:0]}
}

// LullLabelled reports whether any other line may have a token, a tag or a trace id.
func (r *Reader) LullLabelled() bool { return r.lull.labelled }

// LullAside returns those bytes, if there was such a line, and whether another line may name it.
func (r *Reader) LullAside() (text []byte, named bool) { return r.lull.text, r.lull.named }

type lullAside struct {
	prefix, listPrefix string
	size               int
	text               []byte
	named, labelled    bool
}

// takes reports whether nothing is left of a line.
func (a *lullAside) takes(line *[]byte) bool {
	switch whole := *line; {
	case a.size == 0:
	case len(whole) == len(a.prefix)+a.size && string(whole[:len(a.prefix)]) == a.prefix:
		a.text = append(a.text[:0], whole[len(a.prefix):]...)
		return true
	case len(whole) >= len(a.listPrefix)+a.size && string(whole[:len(a.listPrefix)]) == a.listPrefix:
		return a.takesMember(line)
	default:
		a.named = a.named || lullMaySign(whole) && bytes.Contains(whole, []byte("ull"))
		a.labelled = a.labelled || lullMayLabel(whole)
	}
	return false
}

func (a *lullAside) takesMember(line *[]byte) bool {
	whole := *line
	text, rest := whole[len(a.listPrefix):][:a.size], whole[len(a.listPrefix)+a.size:]
	if len(rest) > 0 && rest[0] != ',' {
		return false
	}
	if a.text = append(a.text[:0], text...); len(rest) == 0 {
		return true
	}
	nameEnd := bytes.IndexByte(whole, ':') + 1
	*line = append(whole[:nameEnd:nameEnd], rest[1:]...)
	return false
}

// lullMaySign is true of a line whose name is "authorization" or has "sign" in it, and of few others.
func lullMaySign(line []byte) bool {
	var last byte
	for _, c := range line {
		switch c |= 0x20; {
		case c == ':':
			return false
		case last == 'i' && (c == 'z' || c == 'g'):
			return true
		}
		last = c
	}
	return false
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
