//go:build ignore

package textproto

// LullReadMIMEHeader is ReadMIMEHeader without the line that begins with prefix and has
// size bytes more. It returns those too, until the next read.
func (r *Reader) LullReadMIMEHeader(prefix string, size int) (MIMEHeader, []byte, error) {
	r.lull.prefix, r.lull.size, r.lull.text = prefix, len(prefix)+size, r.lull.text[:0]
	header, err := r.ReadMIMEHeader()
	r.lull.size = 0
	return header, r.lull.text, err
}

type lullAside struct {
	prefix string
	size   int
	text   []byte
}

func (a *lullAside) takes(line []byte) bool {
	if len(line) != a.size || a.size == 0 || string(line[:len(a.prefix)]) != a.prefix {
		return false
	}
	a.text = append(a.text[:0], line[len(a.prefix):]...)
	return true
}
