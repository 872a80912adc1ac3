package symbols

import (
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"encoding/binary"
	"maps"
	"path"
	"reflect"
	"runtime"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/base/must"
)

// A comparison has one build as both loaders see it.
type comparison struct {
	*testing.T
	table *Table
	delve *proc.BinaryInfo
	file  *elf.File
}

// TestSymbolsMatchDelves checks the quick way of loading against Delve's own. Where Delve
// keeps a table private, the control is the part of the file that Delve fills it from.
func TestSymbolsMatchDelves(t *testing.T) {
	eachBuild(t, func(t *testing.T, subject string) {
		c := comparison{t, load(subject), proc.NewBinaryInfo("linux", runtime.GOARCH, true), must.Get(elf.Open(subject))}
		defer c.file.Close()
		must.Succeed(t, c.delve.LoadBinaryInfo(subject, c.file.Entry, nil))
		defer c.delve.Close()
		c.sameNames("files", c.table.Files(), slices.DeleteFunc(c.delve.Sources, func(file string) bool { return file == "?" }))
		c.sameNames("types", c.table.TypeNames(), must.Get(c.delve.Types()))
		c.comparePackages()
		c.compareFuncs()
		c.compareEntries()
		c.compareFrames()
	})
}

func (c comparison) same(what string, got, want any) {
	c.Helper()
	if !reflect.DeepEqual(got, want) {
		c.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func (c comparison) sameNames(what string, got, want []string) {
	c.Helper()
	surplus := map[string]int{}
	for _, name := range got {
		surplus[name]++
	}
	for _, name := range want {
		surplus[name]--
	}
	maps.DeleteFunc(surplus, func(_ string, count int) bool { return count == 0 })
	c.same("surplus "+what, surplus, map[string]int{})
}

func (c comparison) comparePackages() {
	var got, want []string
	for importPath, name := range c.table.Packages() {
		got = append(got, name+" "+importPath)
	}
	for name, paths := range c.delve.PackageMap {
		for _, escaped := range slices.Compact(slices.Sorted(slices.Values(paths))) {
			want = append(want, name+" "+strings.ReplaceAll(escaped, "%2e", "."))
		}
	}
	c.sameNames("packages", got, want)
}

func (c comparison) compareFuncs() {
	var got, want []string
	for _, fn := range c.table.Funcs() {
		if fn.Entry != 0 || fn.Unit.IsGo {
			got = append(got, fn.Name)
		}
	}
	for i := range c.delve.Functions {
		theirs := &c.delve.Functions[i]
		if theirs.Entry != 0 || !strings.HasPrefix(theirs.Name, "C.") { // Delve also lists what C only declares
			want = append(want, theirs.Name)
		}
		if theirs.Entry == 0 {
			continue
		}
		fn := c.table.FuncAt(theirs.Entry)
		if fn == nil {
			c.Fatalf("%s is missing", theirs.Name)
		}
		c.same("a function", []any{fn.Name, fn.Entry, fn.End, fn.Wrapper}, []any{theirs.Name, theirs.Entry, theirs.End, theirs.Trampoline})
		if fn.Unit.IsGo {
			c.same("the unit of "+fn.Name, fn.Unit.Path, theirs.CompilationUnitName())
		}
	}
	c.sameNames("functions", got, want)
}

func (c comparison) compareEntries() {
	data, module := must.Get(c.file.DWARF()), c.table.Modules[0]
	var globals, gotGlobals []string
	var unit *Unit
	described := map[uint64]bool{}
	for reader := data.Reader(); ; {
		entry := must.Get(reader.Next())
		if entry == nil {
			break
		}
		if entry.Tag == dwarf.TagCompileUnit {
			if unit = module.unitWith(entry.Offset); unit.IsGo {
				c.compareRows(unit, must.Get(data.LineReader(entry)))
			}
			continue
		}
		reader.SkipChildren()
		name, _ := entry.Val(dwarf.AttrName).(string)
		switch descriptor, _ := entry.Val(godwarf.AttrGoRuntimeType).(uint64); {
		case !unit.IsGo:
		case entry.Tag == dwarf.TagVariable:
			globals = append(globals, name)
			c.same("the address of "+name, c.table.Global(name).Addr, binary.LittleEndian.Uint64(entry.Val(dwarf.AttrLocation).([]byte)[1:]))
		case entry.Tag == dwarf.TagConstant:
			c.same("the type of "+name, c.table.Constant(unit.Path, BaseName(name)).typ, entry.Val(dwarf.AttrType))
		case descriptor != 0 && !described[descriptor]:
			described[descriptor] = true
			c.same("the type with the descriptor of "+name, module.described()[descriptor], entry.Offset)
		}
	}
	for global := range c.table.Globals() {
		if !strings.HasPrefix(global.Name, "C.") {
			gotGlobals = append(gotGlobals, global.Name)
		}
	}
	c.sameNames("globals", gotGlobals, globals)
	c.same("the number of descriptors", len(module.described()), len(described))
}

// compareRows does not ask Delve, which finds no lines in the functions that the compiler makes.
func (c comparison) compareRows(unit *Unit, lines *dwarf.LineReader) {
	var rows []Row
	for row := new(dwarf.LineEntry); lines != nil && lines.Next(row) == nil; {
		if !row.EndSequence {
			rows = append(rows, Row{row.Address, path.Clean(row.File.Name), row.Line, row.IsStmt, row.PrologueEnd})
		}
	}
	slices.SortStableFunc(rows, func(a, b Row) int { return cmp.Compare(a.PC, b.PC) })
	from := func(pc uint64) int { return sort.Search(len(rows), func(i int) bool { return rows[i].PC >= pc }) }
	for _, fn := range unit.Funcs() {
		own, prologueEnd := rows[from(fn.Entry):from(fn.End)], fn.Entry
		if got := fn.Rows(); !slices.Equal(got, own) {
			c.Fatalf("%s has the rows %v, want %v", fn.Name, got, own)
		}
		if i := slices.IndexFunc(own, func(r Row) bool { return r.EndsPrologue }); i >= 0 {
			prologueEnd = own[i].PC
		}
		c.same("the prologue of "+fn.Name, fn.PrologueEnd(), prologueEnd)
	}
}

func (c comparison) compareFrames() {
	section := must.Get(godwarf.GetDebugSectionElf(c.file, "frame"))
	for _, description := range must.Get(frame.Parse(section, binary.LittleEndian, 0, wordSize, 0)) {
		middle := (description.Begin() + description.End()) / 2
		if fn := c.table.FuncAt(middle); fn != nil && fn.Unit.IsGo {
			got, found := c.table.GoFrameAt(middle)
			size := must.Get(description.EstablishFrame(middle)).CFA.Offset - wordSize // negative if the return address was popped, as for vfork
			c.same("the frame of "+fn.Name, []any{int64(got.Size), found}, []any{max(size, 0), size >= 0})
		}
	}
}
