package abi

const (
	// LullHeader carries the token in HTTP/1.1, and LullField in HTTP/2 and gRPC.
	LullHeader = "Lull"
	LullField  = "lull"
	// LullTagHeader and LullTagField name a request's owner at the front door.
	LullTagHeader = "Lull-Tag"
	LullTagField  = "lull-tag"

	// LullTextLen is the length of every encoded token.
	LullTextLen = 40

	LullIncarnationBits = 48
	LullRecordBits      = 24
	LullSequenceBits    = 24

	lullWireVersion = 1
	lullAlphabet    = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	lullWordChars   = 8 // a token is five words of 48 bits
)

// LullLink names one call of one process.
type LullLink struct{ Incarnation, Call uint64 }

// LullToken is what a call carries.
type LullToken struct {
	Caller, Above LullLink
	Tag           uint32
	Step          bool
}

// Encode writes the token as base64url text.
func (t *LullToken) Encode(text *[LullTextLen]byte) {
	head := lullWireVersion<<40 | uint64(t.Tag)
	if t.Step {
		head |= 1 << 32
	}
	for i, word := range [...]uint64{head, t.Caller.Incarnation, t.Caller.Call, t.Above.Incarnation, t.Above.Call} {
		for j := lullWordChars - 1; j >= 0; j-- {
			text[i*lullWordChars+j] = lullAlphabet[word&63]
			word >>= 6
		}
	}
}

// Decode reads text from the network. It leaves t alone unless the text is a token.
func (t *LullToken) Decode(text string) bool {
	if len(text) != LullTextLen {
		return false
	}
	var words [LullTextLen / lullWordChars]uint64
	for i := range words {
		var word uint64
		for j := 0; j < lullWordChars; j++ {
			digit := lullDigits[text[i*lullWordChars+j]]
			if digit == 0 {
				return false
			}
			word = word<<6 | uint64(digit-1)
		}
		words[i] = word
	}
	if words[0]>>33 != lullWireVersion<<7 || words[1] == 0 || words[2] == 0 || (words[3] == 0) != (words[4] == 0) {
		return false
	}
	*t = LullToken{
		Caller: LullLink{words[1], words[2]},
		Above:  LullLink{words[3], words[4]},
		Tag:    uint32(words[0]),
		Step:   words[0]>>32&1 != 0,
	}
	return true
}

// lullDigits maps a character to its value plus one, and to zero if it has none.
var lullDigits = func() (digits [256]byte) {
	for i := 0; i < len(lullAlphabet); i++ {
		digits[lullAlphabet[i]] = byte(i + 1)
	}
	return digits
}()

// LullTagOf hashes a user's name (FNV-1a). Only the empty name gives zero.
func LullTagOf(name string) uint32 {
	if name == "" {
		return 0
	}
	hash := uint32(2166136261)
	for i := 0; i < len(name); i++ {
		hash = (hash ^ uint32(name[i])) * 16777619
	}
	return max(hash, 1)
}
