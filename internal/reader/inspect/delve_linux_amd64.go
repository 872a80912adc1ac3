package inspect

import (
	"debug/dwarf"
	"encoding/binary"
	"reflect"
	"strings"
	"sync"
	"unsafe"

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

// exposed returns a field in a form that can be read and set.
func exposed(v reflect.Value) reflect.Value {
	return reflect.NewAt(v.Type(), v.Addr().UnsafePointer()).Elem()
}

func set(of any, name string, to any) { exposed(field(of, name)).Set(reflect.ValueOf(to)) }

func makeMap(of any, name string, size int) {
	set(of, name, reflect.MakeMapWithSize(field(of, name).Type(), size).Interface())
}

// setGoroutineList says where runtime.allgs and runtime.allglen are.
func setGoroutineList(target *proc.Target, list, length uint64) {
	cache := field(target, "gcache")
	exposed(cache.FieldByName("allgentryAddr")).SetUint(list)
	exposed(cache.FieldByName("allglenAddr")).SetUint(length)
}

// globalsOf returns the entries of the globals whose names have a prefix.
func globalsOf(info *proc.BinaryInfo, prefix string) map[string]dwarf.Offset {
	found, all := map[string]dwarf.Offset{}, field(info, "packageVars")
	name, _ := all.Type().Elem().FieldByName("name")
	for _, global := range all.Seq2() {
		if name := global.Field(name.Index[0]).String(); strings.HasPrefix(name, prefix) {
			found[name] = dwarf.Offset(global.FieldByName("offset").Uint())
		}
	}
	return found
}

func refIn(ref reflect.Value) entryRef {
	return entryRef{int(ref.FieldByName("imageIndex").Int()), dwarf.Offset(ref.FieldByName("offset").Uint())}
}

// globalsByName returns all the globals.
func globalsByName(info *proc.BinaryInfo) map[string]globalEntry {
	type packageVar struct {
		name   string
		unit   unsafe.Pointer
		offset dwarf.Offset
		addr   uint64
	}
	all := *(*[]packageVar)(field(info, "packageVars").Addr().UnsafePointer())
	found := make(map[string]globalEntry, len(all))
	for _, global := range all {
		image := 0
		for i, other := range info.Images {
			if i > 0 && unitAt(other, global.offset) == global.unit {
				image = i
			}
		}
		if known, ok := found[global.name]; global.addr != info.Images[image].StaticBase && (!ok || image < known.image) {
			found[global.name] = globalEntry{entryRef{image, global.offset}, global.addr}
		}
	}
	return found
}

func eachConstant(info *proc.BinaryInfo, visit func(name string, typ entryRef, value int64)) {
	type constantValue struct {
		_, fullName string
		value       int64
		_           bool
	}
	for typ, constants := range field(info, "consts").Seq2() {
		for _, c := range *(*[]constantValue)(constants.Elem().FieldByName("values").Addr().UnsafePointer()) {
			visit(c.fullName, refIn(typ), c.value)
		}
	}
}

func typeByName(info *proc.BinaryInfo, name string) (entryRef, bool) {
	ref := field(info, "types").MapIndex(reflect.ValueOf(name))
	if !ref.IsValid() {
		return entryRef{}, false
	}
	return refIn(ref), true
}

func typeNames(info *proc.BinaryInfo) (names []string) {
	for name := range field(info, "types").Seq() {
		names = append(names, name.String())
	}
	return names
}

// describedIn finds the entry for a runtime type, by its offset among the image's.
func describedIn(image *proc.Image, offset uint64) (dwarf.Offset, bool) {
	entry := field(image, "runtimeTypeToDIE").MapIndex(reflect.ValueOf(offset))
	if !entry.IsValid() || offset == 0 {
		return 0, false
	}
	return dwarf.Offset(entry.FieldByName("offset").Uint()), true
}

func dwarfOfImage(image *proc.Image) *dwarf.Data {
	return (*dwarf.Data)(field(image, "dwarf").UnsafePointer())
}

func lineTableOf(fn *proc.Function) *line.DebugLineInfo {
	return (*line.DebugLineInfo)(field(fn, "cu", "lineInfo").UnsafePointer())
}

// lineStarts is where Delve begins its searches of a table, by the entry of each function.
func lineStarts(table *line.DebugLineInfo) map[uint64]*line.StateMachine {
	return exposed(field(table, "stateMachineCache")).Interface().(map[uint64]*line.StateMachine)
}

// lineSearches has where the last search in each function ended.
func lineSearches(table *line.DebugLineInfo) map[uint64]*line.StateMachine {
	return exposed(field(table, "lastMachineCache")).Interface().(map[uint64]*line.StateMachine)
}

// imageIndexOf is 0 for a function of the executable, and counts from 1 for a plugin's.
func imageIndexOf(fn *proc.Function) int { return int(field(fn, "cu", "image", "index").Int()) }

func isGo(fn *proc.Function) bool { return field(fn, "cu", "isgo").Bool() }

// instanceOf tells apart the inlined copies of a function.
func instanceOf(fn *proc.Function) dwarf.Offset { return dwarf.Offset(field(fn, "offset").Uint()) }

// isOptimised reports whether a function was compiled without -N. Delve's own
// method also counts inlining.
func isOptimised(fn *proc.Function) bool {
	const optimisedFlag = 2
	return field(fn, "cu", "optimized").Uint()&optimisedFlag != 0
}

// locationListsOf returns nil unless the DWARF is version 5.
func locationListsOf(image *proc.Image) []byte {
	if field(image, "loclist5").IsNil() {
		return nil
	}
	return field(image, "loclist5", "data").Bytes()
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

// unitsWith returns the entries of the compile units whose line tables name a file.
func unitsWith(image *proc.Image, file string) (units []*dwarf.Entry) {
	for _, unit := range field(image, "compileUnits").Seq2() {
		if table := (*line.DebugLineInfo)(unit.Elem().FieldByName("lineInfo").UnsafePointer()); table != nil && table.Lookup[file] != nil {
			units = append(units, (*dwarf.Entry)(unit.Elem().FieldByName("entry").UnsafePointer()))
		}
	}
	return units
}

type fileLine struct {
	file string
	line int
}

func inlinedCallLines(info *proc.BinaryInfo) map[fileLine][]uint64 {
	return *(*map[fileLine][]uint64)(field(info, "inlinedCallLines").Addr().UnsafePointer())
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

//go:linkname loadDebugInfoMaps github.com/go-delve/delve/pkg/proc.(*BinaryInfo).loadDebugInfoMaps
func loadDebugInfoMaps(info *proc.BinaryInfo, image *proc.Image, entries, lines []byte, done *sync.WaitGroup, then func())

//go:linkname parseDebugFrame github.com/go-delve/delve/pkg/proc.(*BinaryInfo).parseDebugFrameGeneral
func parseDebugFrame(info *proc.BinaryInfo, image *proc.Image, frames []byte, name string, absent error,
	ehFrames []byte, ehAddr uint64, ehName string, order binary.ByteOrder)

//go:linkname unitAt github.com/go-delve/delve/pkg/proc.(*Image).findCompileUnitForOffset
func unitAt(image *proc.Image, offset dwarf.Offset) (unit unsafe.Pointer)

//go:linkname unitFilePath github.com/go-delve/delve/pkg/proc.(*compileUnit).filePath
func unitFilePath(unit unsafe.Pointer, index int, entry *dwarf.Entry) (string, error)

// Flags of EvalScope.Locals, whose type is not exported.
const (
	visibleLocals = 0
	allLocals     = 2
)
