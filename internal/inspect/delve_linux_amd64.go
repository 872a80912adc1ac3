package inspect

import (
	"reflect"

	"github.com/go-delve/delve/pkg/proc"
)

// This file reads the few unexported fields of Delve's types that lull needs.
// Tests of real programs fail if a new release of Delve renames one.

// locationOf returns the DWARF expression that placed a variable, if any did, and
// whether it holds for only a part of the function.
func locationOf(v *proc.Variable) (expression []byte, fromList bool) {
	if v.LocationExpr == nil {
		return nil, false
	}
	location := reflect.ValueOf(v.LocationExpr).Elem()
	return location.FieldByName("instr").Bytes(), !location.FieldByName("isBlock").Bool()
}

// instanceOf tells apart the inlined copies of a function.
func instanceOf(fn *proc.Function) uint64 {
	return reflect.ValueOf(fn).Elem().FieldByName("offset").Uint()
}

// isOptimised reports whether a function was compiled without -N. Delve's own
// method also counts inlining.
func isOptimised(fn *proc.Function) bool {
	const optimisedFlag = 2
	return reflect.ValueOf(fn).Elem().FieldByName("cu").Elem().FieldByName("optimized").Uint()&optimisedFlag != 0
}

// Flags of EvalScope.Locals, whose type is not exported.
const (
	visibleLocals = 0
	allLocals     = 2
)
