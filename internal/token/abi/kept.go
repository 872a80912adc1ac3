package abi

import (
	"fmt"
	"strconv"
	"strings"
)

// The variables that lull build adds to the program's own functions.
const (
	// LullStampName holds how many collections had begun when a function, or a turn of a loop, began.
	LullStampName = "lullCycle"

	copyPrefix, markPrefix = "lullKept_", "lullSlot_"
)

// IsAdded reports whether lull build added a variable.
func IsAdded(name string) bool {
	return name == LullStampName || strings.HasPrefix(name, copyPrefix) || IsMark(name)
}

// IsMark reports whether a variable is there only for its name.
func IsMark(name string) bool { return strings.HasPrefix(name, markPrefix) }

// A Variable is a name, and the line that declares it.
type Variable struct {
	Name string
	Line int
}

func (v Variable) spell(prefix, detail string) string {
	return fmt.Sprintf("%s%s_%d_%s", prefix, detail, v.Line, v.Name)
}

func parse(added, prefix string) (v Variable, detail string, ok bool) {
	rest, ok := strings.CutPrefix(added, prefix)
	parts := strings.SplitN(rest, "_", 3)
	if !ok || len(parts) != 3 {
		return v, "", false
	}
	line, err := strconv.Atoi(parts[1])
	return Variable{parts[2], line}, parts[0], err == nil
}

// Copy names a copy of a variable. The number tells apart those of one line. If the variable
// is selected from, a method or an assignment may change it, unless it is a pointer or an interface.
func (v Variable) Copy(number int, selected bool) string {
	if selected {
		return v.spell(copyPrefix, strconv.Itoa(number)+"s")
	}
	return v.spell(copyPrefix, strconv.Itoa(number))
}

// CopyOf is the inverse of Copy.
func CopyOf(added string) (v Variable, selected, ok bool) {
	v, detail, ok := parse(added, copyPrefix)
	return v, strings.HasSuffix(detail, "s"), ok
}

// A Slot is where a variable is, for all of its life. The compiler leaves that out of the DWARF,
// so it goes in the name of a mark: an empty variable, which is renamed in the object file.
type Slot struct {
	At int32 // from the frame's CFA
	// Bytes is how far from At the code reaches, and ByAddress says that the declaration takes that address.
	Bytes     uint16
	ByAddress bool
}

// Fits reports whether a slot is all of a variable. It is only a part if the code never touches the rest.
func (s Slot) Fits(size, align int64) bool {
	const largestInPlace = 32
	unused := size - int64(s.Bytes)
	return unused >= 0 && int64(s.At)%align == 0 && (unused < align || s.ByAddress && size > largestInPlace)
}

const byAddressBit = 1 << 15

const slotDigits = 12

// Mark names a variable's mark as it is compiled.
func (v Variable) Mark(number int) string {
	return v.spell(markPrefix, fmt.Sprintf("x%0*d", slotDigits-1, number))
}

// Marked is as long as Mark, and is what that is renamed to.
func (v Variable) Marked(s Slot) string {
	if s.ByAddress {
		s.Bytes |= byAddressBit
	}
	return v.spell(markPrefix, fmt.Sprintf("%08x%04x", uint32(s.At), s.Bytes))
}

// SlotOf is the inverse of Marked.
func SlotOf(added string) (v Variable, s Slot, ok bool) {
	v, detail, ok := parse(added, markPrefix)
	if !ok {
		return v, s, false
	}
	n, err := strconv.ParseUint(detail, 16, 4*slotDigits)
	return v, Slot{int32(n >> 16), uint16(n) &^ byAddressBit, n&byAddressBit != 0}, err == nil
}
