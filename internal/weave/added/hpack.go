//go:build ignore

package hpack

const lullNeverIndexed = 0x10

// lullWrite writes a token as a never-indexed literal with no Huffman coding. No
// two tokens are equal, so indexing them would only evict useful entries. A proxy
// encodes it otherwise, so a server can tell its own peer's token from a forwarded one.
func (e *Encoder) lullWrite(f HeaderField) error {
	e.buf = append(append(e.buf, lullNeverIndexed, byte(len(f.Name))), f.Name...)
	e.buf = append(appendVarInt(e.buf, 7, uint64(len(f.Value))), f.Value...)
	_, err := e.w.Write(e.buf)
	return err
}

// LullWriteToken writes this process's own token.
func (e *Encoder) LullWriteToken(name, text string) {
	e.WriteField(HeaderField{Name: name, Value: text, Sensitive: true})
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
	if d.lull.wanted {
		copy(d.lullText[:], rest)
		d.lull.inThisBlock = true
		return nil
	}
	return d.callEmit(HeaderField{Name: name, Value: string(rest[:size]), Sensitive: true})
}

// lullIsOwnList reports whether the next field has a name, and the form that lullWrite gives it.
func (d *Decoder) lullIsOwnList(name string) bool {
	const huffman = 0x80
	b, n := d.buf, len(name)
	return b[0] == lullNeverIndexed && len(b) >= 3+n && int(b[1]) == n && string(b[2:2+n]) == name && b[2+n]&huffman == 0
}

// lullTakeMember sets aside the token that begins such a list. It reports whether nothing is left to emit.
func (d *Decoder) lullTakeMember(f *HeaderField, key string) bool {
	end := len(key) + len(d.lullText)
	if !d.lull.wanted || !lullIsList(f.Value, key, end) {
		return false
	}
	copy(d.lullText[:], f.Value[len(key):])
	if d.lull.inThisBlock = true; len(f.Value) == end {
		return true
	}
	f.Value, f.Sensitive = f.Value[end+1:], false
	return false
}

// lullIsList reports whether a list's first member has a key and a size.
func lullIsList(list, key string, size int) bool {
	return len(list) >= size && list[:len(key)] == key && (len(list) == size || list[size] == ',')
}

// lullAside tells which block of headers the decoder's lullText is from.
type lullAside struct{ wanted, inThisBlock, inLastBlock, inOwnList bool }

func (a *lullAside) endBlock() { a.inLastBlock, a.inThisBlock = a.inThisBlock, false }

// LullSetTokensAside makes the decoder keep a block's token for LullToken, in place
// of emitting it. A token that a proxy has encoded anew is still emitted.
func (d *Decoder) LullSetTokensAside() { d.lull.wanted = true }

// LullToken returns the text that was set aside from the last whole block, if any.
func (d *Decoder) LullToken() []byte {
	if !d.lull.inLastBlock {
		return nil
	}
	return d.lullText[:]
}
