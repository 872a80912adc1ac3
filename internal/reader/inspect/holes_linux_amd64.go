package inspect

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
)

var errOptimised = errors.New("optimised away")

const debugMain = "build with `lull build --debug-main`"

const unoptimiseHint = debugMain + " to keep every variable"

func missingValue(name string, why error) error {
	if errors.Is(why, errOptimised) {
		return fmt.Errorf("%s is %w here: %s", name, why, unoptimiseHint)
	}
	return fmt.Errorf("%s is %w", name, why)
}

// unknownCap marks a slice whose capacity alone is missing.
const unknownCap = math.MinInt64

// A hole is a range of a variable's addresses that holds nothing of use.
type hole struct {
	span
	why error
}

type holes []hole

// gaps returns the holes between the parts of a variable that are present, which
// are in order.
func gaps(addr, size uint64, present []span) (h holes) {
	var known uint64
	for _, part := range append(present, span{size, size}) {
		if part.start > known {
			h = append(h, hole{span{addr + known, addr + part.start}, errOptimised})
		}
		known = max(known, part.end)
	}
	return h
}

// why returns the reason that some of a range is missing, or nil.
func (h holes) why(addr, size uint64) error {
	for _, hole := range h {
		if hole.overlaps(span{addr, addr + size}) {
			return hole.why
		}
	}
	return nil
}

func (h holes) overlap(addr, size uint64) bool { return h.why(addr, size) != nil }

// touch reports whether any of a value, padding apart, is missing.
func (h holes) touch(addr uint64, typ godwarf.Type) bool {
	if !h.overlap(addr, uint64(typ.Size())) {
		return false
	}
	if s, ok := godwarf.ResolveTypedef(typ).(*godwarf.StructType); ok {
		return slices.ContainsFunc(s.Field, func(f *godwarf.StructField) bool { return h.touch(addr+uint64(f.ByteOffset), f.Type) })
	}
	return true
}

func (h holes) onlyCap(addr uint64, typ godwarf.Type) bool {
	_, isSlice := godwarf.ResolveTypedef(typ).(*godwarf.SliceType)
	return isSlice && !h.overlap(addr, 2*wordSize)
}

// mask marks what is missing from a loaded variable.
func (h holes) mask(v *proc.Variable) {
	switch {
	case v.RealType == nil || !h.touch(v.Addr, v.RealType):
	case h.onlyCap(v.Addr, v.RealType):
		v.Cap = unknownCap
	case v.Kind == reflect.Struct && v.Value == nil && len(v.Children) > 0 && !h.cover(v):
		for i := range v.Children {
			h.mask(&v.Children[i])
		}
	default:
		v.Unreadable = h.why(v.Addr, uint64(v.RealType.Size()))
	}
}

func (h holes) cover(v *proc.Variable) bool {
	return slices.ContainsFunc(h, func(s hole) bool { return s.start <= v.Addr && v.Addr+uint64(v.RealType.Size()) <= s.end })
}

// unsureMark comes before a value that its variable may have had earlier, or have later.
const unsureMark = "(unsure) "

// doubt marks a value, and all that was read through it.
func doubt(v *api.Variable) {
	if !v.Unavailable {
		v.Value = unsureMark + v.Value
	}
	v.Children = slices.Clone(v.Children) // another frame may have them too
	for i := range v.Children {
		doubt(&v.Children[i])
	}
}
