package abi

// Headers that others define, and that say which request this is.
const (
	LullTraceHeader, LullTraceField     = "Traceparent", "traceparent"
	LullBaggageHeader, LullBaggageField = "Baggage", "baggage"
	LullCookieHeader, LullCookieField   = "Cookie", "cookie"
)

// LullLabels gathers what a request's headers say of it. Of each header, the first good value counts.
type LullLabels struct {
	Trace                LullTraceID
	own, baggage, cookie uint32
	// Parent is the traceparent that gave Trace, and Token is lull's member of the tracestate.
	Parent, Token string
}

// Read takes one header, by its name in lower case.
func (l *LullLabels) Read(field, value string) {
	switch {
	case field == LullTagField && l.own == 0:
		l.own = LullTagOf(value)
	case field == LullBaggageField && l.baggage == 0:
		l.baggage = lullTagIn(value, ',')
	case field == LullCookieField && l.cookie == 0:
		l.cookie = lullTagIn(value, ';')
	case field == LullTraceField && l.Trace == LullTraceID{}:
		l.Trace, l.Parent = LullTraceIn(value), value
	case field == LullStateField && l.Token == "":
		l.Token = LullStateToken(value)
	}
}

// Tag returns the owner's tag. One that came in a token wins over baggage and cookies, which services pass on unread.
func (l *LullLabels) Tag(inherited uint32) uint32 {
	for _, tag := range [...]uint32{l.own, inherited, l.baggage, l.cookie} {
		if tag != 0 {
			return tag
		}
	}
	return 0
}

// LullTraceIn returns the trace id of a W3C traceparent, or zero if that is not valid.
func LullTraceIn(parent string) LullTraceID {
	const size = len("00-") + 32 + len("-") + 16 + len("-00")
	if len(parent) < size || parent[2] != '-' || parent[35] != '-' || parent[52] != '-' {
		return LullTraceID{}
	}
	version, okVersion := lullHex(parent[:2])
	high, okHigh := lullHex(parent[3:19])
	low, okLow := lullHex(parent[19:35])
	span, okSpan := lullHex(parent[36:52])
	_, okFlags := lullHex(parent[53:size])
	// Only a later version may have more fields.
	ends := len(parent) == size || version != 0 && parent[size] == '-'
	if !okVersion || !okHigh || !okLow || !okSpan || !okFlags || !ends || version == 0xff || span == 0 {
		return LullTraceID{}
	}
	return LullTraceID{high, low}
}

// lullHex reads up to 16 digits in lower case.
func lullHex(text string) (value uint64, ok bool) {
	for i := range len(text) {
		digit := lullDigit(text[i])
		if digit < 0 {
			return 0, false
		}
		value = value<<4 | uint64(digit)
	}
	return value, true
}

func lullDigit(c byte) int {
	switch {
	case '0' <= c && c <= '9':
		return int(c - '0')
	case 'a' <= c && c <= 'f':
		return int(c-'a') + 10
	}
	return -1
}

// lullTagIn returns the tag that a list of cookies or of baggage has under LullTagField, or zero.
func lullTagIn(list string, separator byte) uint32 {
	for list != "" {
		var member string
		member, list = lullCut(list, separator)
		if name, value := lullCut(member, '='); lullIsTagName(lullTrim(name)) {
			value, _ = lullCut(value, ';') // baggage may have properties
			return lullTagOfEscaped(lullTrim(value))
		}
	}
	return 0
}

func lullIsTagName(name string) bool { return name == LullTagField || name == LullTagHeader }

// lullTagOfEscaped is LullTagOf for a name that may be quoted and percent-encoded.
func lullTagOfEscaped(text string) uint32 {
	if last := len(text) - 1; last > 0 && text[0] == '"' && text[last] == '"' {
		text = text[1:last]
	}
	return LullTagOf(string(lullAppendUnescaped(make([]byte, 0, 64), text, false)))
}

func lullAppendUnescaped(to []byte, text string, plusIsSpace bool) []byte {
	for i := 0; i < len(text); i++ {
		c := text[i]
		if c == '%' || c == '+' {
			c, i = lullUnescape(text, i, plusIsSpace)
		}
		to = append(to, c)
	}
	return to
}

// lullUnescape returns the byte that percent-encoded text has at i, and where that ends.
func lullUnescape(text string, i int, plusIsSpace bool) (c byte, last int) {
	if text[i] == '%' && i+2 < len(text) {
		high, low := lullDigit(text[i+1]|0x20), lullDigit(text[i+2]|0x20)
		if high >= 0 && low >= 0 {
			return byte(high<<4 | low), i + 2
		}
	}
	if text[i] == '+' && plusIsSpace {
		return ' ', i
	}
	return text[i], i
}

func lullCut(text string, separator byte) (before, after string) {
	for i := range len(text) {
		if text[i] == separator {
			return text[:i], text[i+1:]
		}
	}
	return text, ""
}

func lullTrim(text string) string {
	for text != "" && (text[0] == ' ' || text[0] == '\t') {
		text = text[1:]
	}
	for text != "" && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	return text
}
