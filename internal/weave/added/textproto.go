//go:build ignore

package textproto

// LullSetAside makes the reader leave out of a header the line that has prefix and size bytes more.
func (r *Reader) LullSetAside(prefix string, size int) {
	r.lull.prefix, r.lull.size, r.lull.text = prefix, len(prefix)+size, r.lull.text[:0]
}

// LullAside returns those bytes, if there was such a line.
func (r *Reader) LullAside() []byte { return r.lull.text }

type lullAside struct {
	prefix string
	size   int
	text   []byte
}

func (a *lullAside) takes(line []byte) bool {
	if a.size == 0 || len(line) != a.size || string(line[:len(a.prefix)]) != a.prefix {
		return false
	}
	a.text = append(a.text[:0], line[len(a.prefix):]...)
	return true
}
