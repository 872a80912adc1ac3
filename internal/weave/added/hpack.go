//go:build ignore

package hpack

// lullWrite writes a token as a never-indexed literal with no Huffman coding. No
// two tokens are equal, so indexing them would only evict useful entries.
func (e *Encoder) lullWrite(f HeaderField) error {
	const neverIndexed = 0x10
	e.buf = append(append(e.buf, neverIndexed, byte(len(f.Name))), f.Name...)
	e.buf = append(append(e.buf, byte(len(f.Value))), f.Value...)
	_, err := e.w.Write(e.buf)
	return err
}
