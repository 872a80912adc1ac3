// Package textcut mends text that was cut at a number of bytes.
package textcut

import "unicode/utf8"

// Mend drops the first bytes of a character from the end of a text, if the rest of that character was cut off.
// Bytes that could begin no character stay, since they were invalid before the cut too.
func Mend(text []byte) []byte {
	for at := len(text) - 1; at >= max(len(text)-utf8.UTFMax+1, 0); at-- {
		if !utf8.FullRune(text[at:]) {
			return text[:at]
		}
	}
	return text
}
