//go:build ignore

package hpack

const lullNeverIndexed = 0x10

// lullWrite writes a token as a never-indexed literal with no Huffman coding. No
// two tokens are equal, so indexing them would only evict useful entries.
func (e *Encoder) lullWrite(f HeaderField) error {
	e.buf = append(append(e.buf, lullNeverIndexed, byte(len(f.Name))), f.Name...)
	e.buf = append(append(e.buf, byte(len(f.Value))), f.Value...)
	_, err := e.w.Write(e.buf)
	return err
}

// lullIsNext reports whether the next field is one that lullWrite wrote.
func (d *Decoder) lullIsNext(name string, size int) bool {
	b, n := d.buf, len(name)
	return b[0] == lullNeverIndexed && len(b) >= 3+n+size && int(b[1]) == n && string(b[2:2+n]) == name && int(b[2+n]) == size
}

// lullRead reads that field, and saves a copy of its name.
func (d *Decoder) lullRead(name string, size int) error {
	rest := d.buf[3+len(name):]
	d.buf = rest[size:]
	return d.callEmit(HeaderField{Name: name, Value: string(rest[:size]), Sensitive: true})
}
