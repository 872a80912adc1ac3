package mask

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
)

// Words mark a name as a credential's. Each has only lower-case letters and digits.
type Words []string

func isLower(c byte) bool { return 'a' <= c && c <= 'z' }
func isUpper(c byte) bool { return 'A' <= c && c <= 'Z' }
func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func isNameByte(c byte) bool { return isLower(c) || isUpper(c) || isDigit(c) || c == '_' || c == '-' }

// fold returns a name's letters and digits in lower case, and for each whether a part of the name ends with it.
func fold(name string) (folded string, ends []bool) {
	var letters []byte
	padded := name + "  "
	for i := range len(name) {
		c := name[i]
		if !isLower(c) && !isUpper(c) && !isDigit(c) {
			continue
		}
		goesOn := isLower(padded[i+1]) || isUpper(c) && isUpper(padded[i+1]) && !isLower(padded[i+2])
		letters, ends = append(letters, c|' '), append(ends, !goesOn) // that bit is set in every digit
	}
	return string(letters), ends
}

// mark reports whether some part of a name, or of an expression, ends in one of the words or its plural.
// So "token" marks csrftoken, API_TOKENS and tokenString, and not tokenizer.
func (w Words) mark(name string) bool {
	folded, ends := fold(name)
	for _, word := range w {
		for from := 0; ; from++ {
			found := strings.Index(folded[from:], word)
			if found < 0 {
				break
			}
			from += found
			if end := from + len(word); ends[end-1] || folded[end] == 's' && ends[end] {
				return true
			}
		}
	}
	return false
}

// A pair is a struct in which one field names another, as in a context's {key, val} or a header's {Name, Value}.
func isPairsKey(field string) bool   { return isOneOf(field, "key", "name") }
func isPairsValue(field string) bool { return isOneOf(field, "val", "value", "values") }

func isOneOf(field string, names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(strings.Trim(field, `"`), name) })
}

var (
	// bytesList matches the start of a list of numbers that may be a key's bytes.
	bytesList = lazy.Regexp(`^\[\d+(,\d+){3,}`)
	// sliceSizes matches what stands between a slice's type and its elements.
	sliceSizes = lazy.Regexp(`^len: \d+, cap: [\d?]+, `)
)

// line masks a value that is written as lull prints it, or as JSON. That is every string and list of bytes
// under a name that is marked, or all of them if isMarked. Any other string is masked as a text.
func (w Words) line(line string, isMarked bool) string {
	var out strings.Builder
	const none = -1
	depth, markedDepth, name := 0, none, ""
	pairDepth, fromKey := none, "" // of the last pair, and the line from its key on
	for rest := line; rest != ""; {
		hides := isMarked || markedDepth != none
		piece := rest[:1]
		shown := piece
		switch c := rest[0]; {
		case c == '"':
			piece = quotedStart(rest)
			if shown, name = w.quoted(piece), piece; hides && piece != `""` {
				shown = api.Masked
			}
		case c == 'l' && hides && sliceSizes().MatchString(rest):
			piece = sliceSizes().FindString(rest)
			shown = piece
		case isNameByte(c):
			end := 1
			for end < len(rest) && isNameByte(rest[end]) {
				end++
			}
			piece, shown, name = rest[:end], rest[:end], rest[:end]
		case c == '[' && hides && bytesList().MatchString(rest):
			piece, shown = bytesList().FindString(rest), "["+api.Masked
			depth++
		case c == '[' || c == '{' || c == '(':
			depth++
		case c == ']' || c == '}' || c == ')': // a context's key ends with one, as in main.key("token"): "x"
			if depth = max(0, depth-1); depth < markedDepth {
				markedDepth = none
			}
			if depth < pairDepth {
				pairDepth = none
			}
		case c == ':' && !hides && w.mark(name):
			markedDepth = depth
		case c == ':' && isPairsKey(name):
			pairDepth, fromKey = depth, rest
		case c == ':' && !hides && depth == pairDepth && isPairsValue(name):
			if pairDepth = none; w.mark(fromKey[:len(fromKey)-len(rest)]) {
				markedDepth = depth
			}
		case c == ',' && depth == markedDepth, c == '\n':
			markedDepth, name = none, ""
		case c != ' ':
			name = ""
		}
		out.WriteString(shown)
		rest = rest[len(piece):]
	}
	return out.String()
}

// quotedStart returns the quoted string with which a line begins. It lacks its last quote if the line was cut short.
func quotedStart(line string) string {
	for i := 1; i < len(line); i++ {
		switch line[i] {
		case '\\':
			i++
		case '"':
			return line[:i+1]
		}
	}
	return line
}

// quoted masks the text in a quoted string.
func (w Words) quoted(piece string) string {
	text, err := strconv.Unquote(piece)
	if err != nil { // it was cut short, or has JSON's escapes
		text = strings.NewReplacer(`\"`, `"`, `\n`, "\n", `\r`, "\r").Replace(strings.TrimSuffix(piece[1:], `"`))
	}
	if masked := w.text(text); masked != text {
		return strconv.Quote(masked)
	}
	return piece
}

var (
	// Each of these has a name and then a value as its groups.
	assigned = lazy.Regexp(`([\w.-]+)(?:\s*!?==?\s*(?:"([^"]+)|'([^']+))|=((?:(?i:bearer|basic) )?[^\s&;,"'(?]+))`)
	header   = lazy.Regexp(`\n[ \t-]*([\w-]+): ([^\r\n(][^\r\n]*)|^([\w-]+): ([^\s(]+)\r?(?m:$)`)
	// formatted is a field as %+v writes it, or a map's entry.
	formatted = lazy.Regexp(`[{\[ ](\w+):([^\s}\]"(/][^\s}\]]*)`)
	// These have only a value.
	userPassword = lazy.Regexp(`://[^\s/:@"]*:([^\s/"]+)@|[\w.-]:([^\s:"]+)@(?:tcp|unix)\(`)
	// cutPassword is one in an address that was cut short before its @. A port has only digits.
	cutPassword = lazy.Regexp(`://[^\s/:@"\[]*:([^\s/"@]*[^\s/"@\d.][^\s/"@]*?)\.\.\.(?:\+\d+ more|$)`)
	bearer      = lazy.Regexp(`Bearer ([\w.~+/=-]{8,})`)
	// counted is a value that is no credential, as in max_tokens=100.
	counted = lazy.Regexp(`^(\d{1,4}|true|false)$`)
)

// text masks a text that a service made: in it, printed values, JSON, NAME=VALUE, lines of headers or YAML, and passwords in addresses.
func (w Words) text(text string) string {
	if !w.mayBeIn(text) {
		return text
	}
	text = w.line(text, false)
	isNamed := func(groups []string) bool { return w.mark(groups[0]) && !counted().MatchString(groups[1]) }
	if strings.Contains(text, "\n") {
		text = maskLastGroup(header().FindAllStringSubmatchIndex, text, isNamed)
	}
	if strings.Contains(text, "{") || strings.Contains(text, "map[") {
		text = maskLastGroup(formatted().FindAllStringSubmatchIndex, text, isNamed)
	}
	if strings.Contains(text, "...") {
		text = maskLastGroup(cutPassword().FindAllStringSubmatchIndex, text, func([]string) bool { return w.mark("password") })
	}
	if strings.Contains(text, "=") {
		text = maskLastGroup(assigned().FindAllStringSubmatchIndex, text, isNamed)
	}
	if strings.Contains(text, "@") {
		text = maskLastGroup(userPassword().FindAllStringSubmatchIndex, text, func([]string) bool { return w.mark("password") })
	}
	if strings.Contains(text, "Bearer ") {
		text = maskLastGroup(bearer().FindAllStringSubmatchIndex, text, func([]string) bool { return w.mark("authorization") })
	}
	return text
}

// mayBeIn is false only if a text has nothing to mask. It is far quicker than masking, which a flood of messages needs.
func (w Words) mayBeIn(text string) bool {
	if strings.ContainsAny(text, `\@`) || strings.Contains(text, "...") || strings.Contains(text, "Bearer ") { // an escape may hide a word, and the rest need no name
		return true
	}
	letters := make([]byte, 0, 256)
	for _, c := range []byte(text) {
		if isLower(c) || isUpper(c) || isDigit(c) {
			letters = append(letters, c|' ')
		}
	}
	return slices.ContainsFunc(w, func(word string) bool { return bytes.Contains(letters, []byte(word)) })
}

// maskLastGroup masks the last group that took part in each match, if those groups are wanted.
func maskLastGroup(find func(string, int) [][]int, text string, isWanted func(groups []string) bool) string {
	var out strings.Builder
	written := 0
	for _, match := range find(text, -1) {
		var groups []string
		start, end := 0, 0
		for i := 2; i < len(match); i += 2 {
			if match[i] >= 0 {
				start, end = match[i], match[i+1]
				groups = append(groups, text[start:end])
			}
		}
		if isWanted(groups) {
			out.WriteString(text[written:start] + api.Masked)
			written = end
		}
	}
	return out.String() + text[written:]
}
