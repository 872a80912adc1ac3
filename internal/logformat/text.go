package logformat

import (
	"bytes"
	"go/token"
	"math/bits"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"lull.example/lull/internal/base/textcut"
)

// ShortList is how many elements of a collection one line shows.
const ShortList = 16

// A Constant is a named value of an integer type.
type Constant struct {
	Name  string // with no package
	Value int64
}

// AppendInteger writes a number, after its name if the constants of its type give it one.
func AppendInteger(text []byte, n uint64, signed bool, constants []Constant) []byte {
	name := constantName(int64(n), constants)
	if name != "" {
		text = append(append(text, name...), " ("...)
	}
	if signed {
		text = strconv.AppendInt(text, int64(n), 10)
	} else {
		text = strconv.AppendUint(text, n, 10)
	}
	if name != "" {
		text = append(text, ')')
	}
	return text
}

// constantName names an integer by one constant, or by several if they are all flags.
func constantName(n int64, constants []Constant) string {
	var exact string
	var flags []string
	var all, found uint64
	areFlags := true
	for _, c := range constants {
		bit := uint64(c.Value)
		if c.Value == n && (exact == "" || token.IsExported(c.Name) && !token.IsExported(exact)) {
			exact = c.Name
		}
		if areFlags, all = areFlags && bits.OnesCount64(bit) <= 1, all|bit; bit&uint64(n)&^found != 0 {
			flags, found = append(flags, c.Name), found|bit
		}
	}
	const fewestFlags = 3 // 1 and 2 alone are as likely to be counted
	if exact == "" && areFlags && bits.OnesCount64(all) >= fewestFlags && found == uint64(n) {
		return strings.Join(flags, "|")
	}
	return exact
}

// Float gives the shortest text that reads back as the same number of so many bytes.
func Float(f float64, size uint64) string {
	format := byte('f')
	if abs := max(f, -f); abs != 0 && (abs < 1e-7 || abs >= 1e21) {
		format = 'g'
	}
	return strconv.FormatFloat(f, format, -1, int(8*size))
}

// DurationText gives a time.Duration both for people and in nanoseconds.
func DurationText(n int64) string {
	return time.Duration(n).String() + " (" + strconv.FormatInt(n, 10) + ")"
}

// How a time.Time keeps its instant in its fields wall and ext. The seconds are from the year 1885 if wall HasMonotonic, and else from the year 1.
const (
	HasMonotonic, NanosecondBits = 1 << 63, 30
	From1, From1885              = 62135596800, 2682288000 // seconds from those years to 1970
)

// Instant returns in UTC the time.Time that has those fields.
func Instant(wall, ext uint64) time.Time {
	seconds := int64(ext) - From1
	if wall&HasMonotonic != 0 {
		seconds = int64(wall&^HasMonotonic>>NanosecondBits) - From1885
	}
	return time.Unix(seconds, int64(wall%(1<<NanosecondBits))).UTC()
}

// Start takes the first bytes of a text of some length. It cuts no character in two, and rest says what is left out.
func Start(data []byte, length int64) (text []byte, rest string) {
	if int64(len(data)) < length {
		data = textcut.Mend(data)
	}
	return data, More(length - int64(len(data)))
}

// IsText reports whether some bytes are better shown in quotes than as numbers.
func IsText(data []byte) bool {
	return len(data) > 0 && !bytes.ContainsFunc(data, func(r rune) bool { return r == utf8.RuneError || !unicode.IsPrint(r) && !unicode.IsSpace(r) })
}

// More says how many bytes or elements are left out, if any are.
func More(missing int64) string {
	if missing <= 0 {
		return ""
	}
	return "...+" + strconv.FormatInt(missing, 10) + " more"
}

// Rest ends a list of elements or fields, of which only the first may be shown.
func Rest(shown int, all int64) string {
	if shown > 0 && int64(shown) < all {
		return "," + More(all-int64(shown))
	}
	return More(all - int64(shown))
}

// Cut ends a value's text that is longer than a width.
func Cut(text []byte, width int) []byte {
	return append(bytes.ToValidUTF8(text[:width], nil), "..."...)
}
