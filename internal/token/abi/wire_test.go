package abi

import (
	"encoding/base64"
	"encoding/binary"
	"testing"
)

// Each byte is tried in each place, beside the characters at the ends of the alphabet's runs.
func TestCodecAgreesWithBase64(t *testing.T) {
	for _, around := range []byte("AZaz09-_") {
		for place := range lullWordChars {
			for c := range 256 {
				text := binary.BigEndian.AppendUint64(nil, uint64(around)*lullEachByte)
				text[place] = byte(c)
				spelled := binary.BigEndian.Uint64(text)
				bytes, _ := base64.RawURLEncoding.AppendDecode([]byte{0, 0}, text)
				got, ok := lullUnspell(spelled)
				if ok != (len(bytes) == 8) {
					t.Fatalf("%q: accepted is %v", text, ok)
				}
				if ok && (got != binary.BigEndian.Uint64(bytes) || lullSpell(got) != spelled) {
					t.Fatalf("%q is read as %x and written as %x; want %x", text, got, lullSpell(got), bytes)
				}
			}
		}
	}
}
