package inspect

import (
	"debug/dwarf"
	"reflect"
	_ "unsafe" // for go:linkname

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/line"
	"github.com/go-delve/delve/pkg/proc"
)

// This file reaches the few unexported parts of Delve that lull needs.
// Tests of real programs fail if a new release of Delve changes one.

func field(of any, path ...string) reflect.Value {
	v := reflect.ValueOf(of)
	for _, name := range path {
		v = v.Elem().FieldByName(name)
	}
	return v
}

// instanceOf tells apart the inlined copies of a function.
func instanceOf(fn *proc.Function) dwarf.Offset { return dwarf.Offset(field(fn, "offset").Uint()) }

// isOptimised reports whether a function was compiled without -N. Delve's own
// method also counts inlining.
func isOptimised(fn *proc.Function) bool {
	const optimisedFlag = 2
	return field(fn, "cu", "optimized").Uint()&optimisedFlag != 0
}

func dwarfOf(info *proc.BinaryInfo) *dwarf.Data {
	return (*dwarf.Data)(field(info.Images[0], "dwarf").UnsafePointer())
}

// locationListsOf returns nil unless the DWARF is version 5.
func locationListsOf(info *proc.BinaryInfo) []byte {
	if field(info.Images[0], "loclist5").IsNil() {
		return nil
	}
	return field(info.Images[0], "loclist5", "data").Bytes()
}

// framesAroundLoop returns the frames of the functions and loop bodies around the
// range-over-func body that a scope is in, innermost first.
func framesAroundLoop(scope *proc.EvalScope) (frames []proc.Stackframe) {
	_, _ = scope.Locals(visibleLocals, "") // which finds them, if they can be found
	all := *(*[]proc.Stackframe)(field(scope, "rangeFrames").Addr().UnsafePointer())
	for i := 0; i < len(all); i += 2 { // each is followed by its caller
		frames = append(frames, all[i])
	}
	return frames
}

// rowsOf returns the rows of the line tables that are on a line.
func rowsOf(info *proc.BinaryInfo, file string, number int) (rows []line.PCStmt) {
	for _, unit := range field(info.Images[0], "compileUnits").Seq2() {
		if table := (*line.DebugLineInfo)(unit.Elem().FieldByName("lineInfo").UnsafePointer()); table != nil && table.Lookup[file] != nil {
			rows = append(rows, table.LineToPCs(file, number)...)
		}
	}
	return rows
}

// inlinedCallsOn returns where the calls begin that are written on a line and inlined.
func inlinedCallsOn(info *proc.BinaryInfo, file string, number int) []uint64 {
	type fileLine struct {
		file string
		line int
	}
	calls := *(*map[fileLine][]uint64)(field(info, "inlinedCallLines").Addr().UnsafePointer())
	return calls[fileLine{file, number}]
}

// clearCaches makes Delve forget a process, but not where the build's types are.
func clearCaches(target *proc.Target) {
	modules := (*[]proc.ModuleData)(field(target.BinInfo(), "moduleDataCache").Addr().UnsafePointer())
	kept := *modules
	target.ClearCaches()
	if len(kept) > 0 && field(&kept[0], "types").Uint() != 0 { // it was read from a process, not from zeros
		*modules = kept
	}
}

//go:linkname newVariable github.com/go-delve/delve/pkg/proc.newVariable
func newVariable(name string, addr uint64, typ godwarf.Type, info *proc.BinaryInfo, mem proc.MemoryReadWriter) *proc.Variable

//go:linkname loadValue github.com/go-delve/delve/pkg/proc.(*Variable).loadValue
func loadValue(v *proc.Variable, load proc.LoadConfig)

// Flags of EvalScope.Locals, whose type is not exported.
const (
	visibleLocals = 0
	allLocals     = 2
)
