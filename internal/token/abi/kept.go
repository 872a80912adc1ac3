package abi

import (
	"fmt"
	"strconv"
	"strings"
)

// LullStampName is the variable in which a function, or a turn of a loop, notes how many
// collections had begun when it began. The count is in its low four bytes.
const LullStampName = "lullCycle"

// A function with a range-over-func loop has its LullFrameMark in the variable LullFrameName. The loop's body
// captures that, and keeps it in LullOwnerName. Any goroutine may run the body, so its callers do not show whose it is.
const LullFrameName, LullOwnerName = "lullFrame", "lullOwner"

// IsLoopRecord reports whether a variable is one of those two.
func IsLoopRecord(name string) bool { return name == LullFrameName || name == LullOwnerName }

// LullWorkPrefix begins the name of a variable that says which request a loop goes back to after a message.
const LullWorkPrefix = "lullWork_"

// A Keeping is one way in which lull build keeps a variable readable. Each adds a
// variable to the function, whose name says which variable it serves.
type Keeping string

const (
	// Mark is an empty variable. It says that the one it serves has a stack slot of its own for
	// all of its life, from which the code loads it afresh after each call or assignment.
	Mark Keeping = "lullMark_"
	// Address points to a variable that is kept as a marked one is, but whose place the DWARF may not
	// give: one with no pointers in it, an argument, or one that may be in the heap or another frame.
	Address Keeping = "lullAddress_"
	// Copy is assigned whenever the variable is, which itself stays as the optimiser wants it.
	// A copy with no pointers in it has an Address.
	Copy Keeping = "lullCopy_"
	// Type is an empty interface that points to a variable of generic code, or to its Copy, and so has its type. It stands beside one
	// of the others, since the call's dictionary of types may be gone, or the variable's place in that unknown.
	Type Keeping = "lullType_"

	// Programs in stored hits and snapshots may have these, from releases that compiled twice.
	oldSlot Keeping = "lullSlot_"
	oldCopy Keeping = "lullKept_"
)

// A Variable is a name, and the line that declares it. That is zero for one that a literal captures, and for a Copy.
type Variable struct {
	Name string
	Line int
}

// IsAdded reports whether lull build added a variable.
func IsAdded(name string) bool {
	_, _, ok := Kept(name)
	return ok || name == LullStampName || IsLoopRecord(name) || strings.HasPrefix(name, LullWorkPrefix)
}

// Name returns that of the variable which keeps another. The number makes it unique in its file.
func (k Keeping) Name(v Variable, number int) string {
	return fmt.Sprintf("%s%d_%d_%s", k, number, v.Line, v.Name)
}

// Kept is the inverse of Name.
func Kept(added string) (Keeping, Variable, bool) {
	prefix, rest, _ := strings.Cut(added, "_")
	switch k := Keeping(prefix + "_"); k {
	case Mark, Address, Copy, Type, oldSlot, oldCopy:
		_, rest, _ = strings.Cut(rest, "_")
		digits, name, _ := strings.Cut(rest, "_")
		line, err := strconv.Atoi(digits)
		return k, Variable{name, line}, err == nil
	}
	return "", Variable{}, false
}

// OldSlot returns a variable's offset from its frame's CFA, if an earlier release wrote that in
// the name of a mark and it covers all of the variable.
func OldSlot(added string, size, align int64) (at int64, ok bool) {
	const digits, byAddressBit, largestInPlace = 12, 1 << 15, 32
	rest, isOld := strings.CutPrefix(added, string(oldSlot))
	n, err := strconv.ParseUint(rest[:min(digits, len(rest))], 16, 4*digits)
	at, unused := int64(int32(n>>16)), size-int64(uint16(n)&^byAddressBit)
	return at, isOld && err == nil && unused >= 0 && at%align == 0 && (unused < align || n&byAddressBit != 0 && size > largestInPlace)
}

// IsOldCopy reports whether an earlier release made a copy of a variable that never changes, or of its
// address. If the variable is selected from, that holds only for a pointer or an interface.
func IsOldCopy(added string) (isCopy, selected bool) {
	rest, isCopy := strings.CutPrefix(added, string(oldCopy))
	number, _, _ := strings.Cut(rest, "_")
	return isCopy, strings.HasSuffix(number, "s")
}
