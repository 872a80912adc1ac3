package abi

const (
	// LullHeader carries the token in HTTP/1.1, and LullField in HTTP/2 and gRPC.
	LullHeader = "Lull"
	LullField  = "lull"
	// LullTagHeader and LullTagField name a request's owner at the front door.
	LullTagHeader = "Lull-Tag"
	LullTagField  = "lull-tag"

	// LullTextLen is the length of a call's token. A message's is LullShortLen of those characters, with room for picks and none for Above.
	LullTextLen, LullShortLen = 40, 32

	LullIncarnationBits = 48
	LullRecordBits      = 24
	LullSequenceBits    = 24

	lullWireVersion = 1
	lullWordChars   = 8 // a token is five words of 48 bits
)

// LullLink names one call of one process.
type LullLink struct{ Incarnation, Call uint64 }

// LullToken is what a call carries.
type LullToken struct {
	Caller, Above LullLink
	Tag           uint32
	// Step is the low byte of a step's mark, or zero.
	Step uint8
	// Forwarded is not sent. The receiver sets it if its own peer's hooks did not write the token.
	Forwarded bool
	// Followed is not sent. The agent sets it to the low half-word of a mark, which the request's calls then carry.
	// From Pack to Encode, and from Decode to Unpack, it has the wire's flags instead. A field of their own would enlarge every request.
	Followed uint16
}

// Encode writes the token as base64url text.
func (t *LullToken) Encode(text *[LullTextLen]byte) {
	head := (lullWireVersion|uint64(t.Followed))<<40 | uint64(t.Step)<<32 | uint64(t.Tag)
	// One at a time, since copying an array that was just put together stalls the processor.
	lullPutWord(text, 0, lullSpell(head))
	lullPutWord(text, 1, lullSpell(t.Caller.Incarnation))
	lullPutWord(text, 2, lullSpell(t.Caller.Call))
	lullPutWord(text, 3, lullSpell(t.Above.Incarnation))
	lullPutWord(text, 4, lullSpell(t.Above.Call))
}

func lullPutWord(text *[LullTextLen]byte, i int, c uint64) {
	to := text[i*lullWordChars:]
	to[0], to[1], to[2], to[3] = byte(c>>56), byte(c>>48), byte(c>>40), byte(c>>32)
	to[4], to[5], to[6], to[7] = byte(c>>24), byte(c>>16), byte(c>>8), byte(c)
}

// Decode reads text from the network. It leaves t alone unless the text is a token.
func (t *LullToken) Decode(text string) bool {
	return len(text) == LullTextLen && t.decode(text)
}

// DecodeShort is Decode for a message's token.
func (t *LullToken) DecodeShort(text string) bool {
	return len(text) == LullShortLen && t.decode(text)
}

func (t *LullToken) decode(text string) bool {
	var words [LullTextLen / lullWordChars]uint64
	for i := range len(text) / lullWordChars {
		from := text[i*lullWordChars:][:lullWordChars]
		word, ok := lullUnspell(uint64(from[0])<<56 | uint64(from[1])<<48 | uint64(from[2])<<40 | uint64(from[3])<<32 |
			uint64(from[4])<<24 | uint64(from[5])<<16 | uint64(from[6])<<8 | uint64(from[7]))
		if !ok {
			return false
		}
		words[i] = word
	}
	usesFourth := words[4] != 0 || len(text) == LullShortLen && words[0]>>40&lullPicksAbove != 0
	if words[0]>>40&^lullWireFlags != lullWireVersion || words[1] == 0 || words[2] == 0 || (words[3] != 0) != usesFourth {
		return false
	}
	// Field by field, since copying a value that was just put together stalls the processor.
	t.Caller.Incarnation, t.Caller.Call, t.Above.Incarnation, t.Above.Call = words[1], words[2], words[3], words[4]
	t.Tag, t.Step, t.Followed = uint32(words[0]), uint8(words[0]>>32), uint16(words[0]>>40)&lullWireFlags
	return true
}

// The codec works on eight characters at once, one in each byte of a word. It has
// no table, which a service that is woken for one call would find out of cache.
const lullEachByte = 0x0101010101010101

// lullFrom has a 1 in each byte of x that is at least low. All must be under 128.
func lullFrom(x, low uint64) uint64 { return (x + (128-low)*lullEachByte) >> 7 & lullEachByte }

func lullWithin(x, low, high uint64) uint64 { return lullFrom(x, low) &^ lullFrom(x, high+1) }

// lullSpell turns 48 bits into base64url.
func lullSpell(x uint64) uint64 {
	x = x&0xffffff000000<<8 | x&0xffffff
	x = x&0x00fff00000fff000<<4 | x&0x00000fff00000fff
	x = x&0x0fc00fc00fc00fc0<<2 | x&0x003f003f003f003f
	// Each term steps over the gap between two runs of the alphabet.
	return x + 'A'*lullEachByte + ('a'-'Z'-1)*lullFrom(x, 26) - ('z'+1-'0')*lullFrom(x, 52) -
		('9'+1-'-')*lullFrom(x, 62) + ('_'-'-'-1)*lullFrom(x, 63)
}

// lullUnspell undoes lullSpell, and reports whether all of x is in the alphabet.
func lullUnspell(x uint64) (uint64, bool) {
	upper, lower, digit := lullWithin(x, 'A', 'Z'), lullWithin(x, 'a', 'z'), lullWithin(x, '0', '9')
	dash, underscore := lullWithin(x, '-', '-'), lullWithin(x, '_', '_')
	ok := x&(128*lullEachByte) == 0 && upper|lower|digit|dash|underscore == lullEachByte
	x = x - 'A'*upper - ('a'-26)*lower + (52-'0')*digit + (62-'-')*dash - ('_'-63)*underscore
	x = x&0x3f003f003f003f00>>2 | x&0x003f003f003f003f
	x = x&0x0fff00000fff0000>>4 | x&0x00000fff00000fff
	return x>>32<<24 | x&0xffffff, ok
}
