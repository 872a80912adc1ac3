package inspect

import (
	"cmp"
	"debug/dwarf"
	"fmt"
	"go/token"
	"io"
	"slices"
	"sort"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/reader/variables"
	"lull.example/lull/internal/token/abi"
)

// An index finds what expressions can name in a build. It implements expr.Build.
type index struct {
	*tables
	// asker is the process that the call concerns. Its host may have the source.
	asker *Process
}

// names is what a build keeps for its expressions. It is safe for concurrent use, and the zero value is ready.
type names struct {
	types     expr.Types
	code      memo.Map[struct{}, openCode]
	packages  memo.Map[bool, map[string]string] // all of them under true, and under false those that lull build listed
	sources   memo.Map[string, []expr.File]
	globals   memo.Map[struct{}, []*symbols.Global] // by address
	offsets   memo.Map[[2]string, fieldOffset]
	functions memo.Map[string, *expr.Function]
	shaped    memo.Map[string, []string]
	captures  memo.Map[uint64, []expr.Capture]
	constants memo.Map[godwarf.Type, []expr.Constant]
}

type openCode struct {
	program *interp.Program
	err     error
}

type fieldOffset struct {
	offset uint64
	known  bool
}

// programFor returns the build's types and names, for a call that concerns a process.
func (s *tables) programFor(p *Process) *expr.Program {
	return expr.NewProgram(&index{s, p}, &s.names.types)
}

func (x *index) Code() (*interp.Program, error) {
	s := x.tables // so that the build does not keep the asker
	code := s.names.code.Share(struct{}{}, func() (code openCode) {
		var files []io.ReaderAt
		for _, module := range s.exe.Modules() {
			files = append(files, module.Reader)
		}
		code.program, code.err = interp.Open(s.offsetOf, files...)
		return code
	})
	return code.program, code.err
}

// structureNamed finds a struct with no name by a global of its type. It returns nil if there is neither.
func (s *tables) structureNamed(name string) godwarf.Type {
	if typ := s.table.Type(name); typ != nil || s.table.Global(name) == nil {
		return typ
	}
	return s.table.Global(name).Type()
}

// offsetOf is an interp.Layout.
func (s *tables) offsetOf(structure, field string) (uint64, bool) {
	found := s.names.offsets.Get([2]string{structure, field}, func() (found fieldOffset) {
		found.offset, found.known = expr.Offset(s.structureNamed(structure), field)
		return found
	})
	return found.offset, found.known
}

func (x *index) Bias(module int) uint64 { return x.table.Modules[module].Bias }

func (x *index) ReadConstant(buf []byte, addr uint64) bool {
	return x.exe.ReadConstant(buf, addr)
}

func (x *index) GoVersion() string { return x.exe.Info.GoVersion }

func (x *index) Global(name string) (godwarf.Type, uint64) {
	if global := x.table.Global(name); global != nil {
		return global.Type(), global.Addr
	}
	return nil, 0
}

func (x *index) GlobalAt(addr uint64) (godwarf.Type, uint64) {
	sorted := x.names.globals.Get(struct{}{}, func() []*symbols.Global {
		return slices.SortedFunc(x.table.Globals(), func(a, b *symbols.Global) int { return cmp.Compare(a.Addr, b.Addr) })
	})
	after := sort.Search(len(sorted), func(i int) bool { return sorted[i].Addr > addr })
	for i := after - 1; i >= 0 && sorted[i].Addr == sorted[after-1].Addr; i-- { // some have no size
		if typ := sorted[i].Type(); typ != nil && addr-sorted[i].Addr < uint64(typ.Size()) {
			return typ, sorted[i].Addr
		}
	}
	return nil, 0
}

func (x *index) Shaped(name string) []string {
	return slices.Clone(x.names.shaped.Get(name, func() []string { return x.findShaped(name) }))
}

func (x *index) findShaped(name string) (list []string) {
	prefix := expr.Symbol(symbols.PackageOf(name), "")
	for _, fn := range x.table.Funcs() {
		if fn.Entry != 0 && !fn.Wrapper && strings.HasPrefix(fn.Name, prefix) && strings.Contains(fn.Name, "[go.shape.") &&
			symbols.WithoutTypeArguments(fn.Name, "") == name {
			list = append(list, fn.Name)
		}
	}
	return list
}

func (x *index) Methods(name string) []uint64 {
	var own, others []uint64
	for _, fn := range x.table.Funcs() {
		switch {
		case fn.Entry == 0 || !strings.HasSuffix(fn.Name, name) || symbols.BaseName(fn.Name) != name || symbols.ReceiverName(fn.Name) == "":
		case x.libraries.OwnsPackage(fn.Package()):
			own = append(own, fn.Entry)
		default:
			others = append(others, fn.Entry)
		}
	}
	return append(own, others...)
}

func (x *index) Linked(addr uint64) (uint64, bool) {
	return x.exe.Linked(addr)
}

func (x *index) Constant(importPath, name string) (godwarf.Type, int64) {
	if constant := x.table.Constant(importPath, name); constant != nil {
		return constant.Type(), constant.Value
	}
	return nil, 0
}

func (x *index) Constants(typ godwarf.Type) []expr.Constant {
	return x.names.constants.Get(typ, func() []expr.Constant { return x.findConstants(typ) })
}

func (x *index) findConstants(typ godwarf.Type) (own []expr.Constant) {
	importPath := symbols.PackageOf(typ.Common().Name)
	for c := range x.table.Constants(importPath) {
		if short, ok := strings.CutPrefix(c.Name, importPath+"."); ok && c.Is(typ) && !strings.Contains(short, ".") {
			own = append(own, expr.Constant{Name: short, Value: c.Value})
		}
	}
	return own
}

func (x *index) Function(name string) *expr.Function {
	return x.names.functions.Get(name, func() *expr.Function { return x.findFunction(name) })
}

func (x *index) findFunction(name string) *expr.Function {
	fn := x.table.Func(name)
	if fn == nil {
		return nil
	}
	return signatureOf(fn)
}

func signatureOf(fn *symbols.Func) *expr.Function {
	found, name := &expr.Function{}, fn.Name
	tree, err := fn.Tree()
	if err != nil || fn.Entry == 0 || strings.HasSuffix(fn.File(), ".s") {
		return found
	}
	found.Entry = fn.Entry
	found.MayLackResults = slices.ContainsFunc(slices.Concat(fn.Inlines(), fn.Unit.Funcs()), func(other *symbols.Func) bool {
		return strings.HasPrefix(other.Name, name) && strings.HasPrefix(other.Name[len(name):], "-range")
	})
	seen := map[string]bool{} // a function that defers lists some results twice
	for _, child := range tree.Children {
		name, _ := child.Val(dwarf.AttrName).(string)
		if child.Tag != dwarf.TagFormalParameter || seen[name] || name == ".dict" {
			continue
		}
		seen[name] = true
		typ := typeOfEntry(fn, child)
		if typ == nil {
			return &expr.Function{}
		}
		if child.Val(dwarf.AttrVarParam) == true {
			found.Results, found.ResultNames = append(found.Results, typ), append(found.ResultNames, name)
		} else {
			found.Params = append(found.Params, typ)
		}
	}
	return found
}

// typeOfEntry returns that of one of a function's variables, or nil.
func typeOfEntry(fn *symbols.Func, entry *godwarf.Tree) godwarf.Type {
	offset, _ := entry.Val(dwarf.AttrType).(dwarf.Offset)
	typ, _ := fn.Unit.Module.TypeAt(offset)
	return typ
}

func (x *index) FunctionAt(addr uint64) string {
	if fn := x.table.FuncAt(addr); fn != nil {
		return symbols.DisplayName(fn.Name)
	}
	return ""
}

func (x *index) Captures(addr uint64) []expr.Capture {
	return x.names.captures.Get(addr, func() (list []expr.Capture) {
		fn := x.table.FuncAt(addr)
		if fn == nil {
			return nil
		}
		tree, err := fn.Tree()
		if err != nil {
			return nil
		}
		for _, child := range tree.Children {
			offset, isCaptured := child.Val(godwarf.AttrGoClosureOffset).(int64)
			name, _ := child.Val(dwarf.AttrName).(string)
			name, isAddress := strings.CutPrefix(name, "&")
			typ := typeOfEntry(fn, child)
			if !isCaptured || typ == nil || !token.IsIdentifier(name) || abi.IsAdded(name) {
				continue
			}
			how := x.variables.Capturing(fn, child)
			if pointer, ok := godwarf.ResolveTypedef(typ).(*godwarf.PtrType); ok && isAddress && how == variables.ByValue {
				typ = pointer.Type
			}
			capture := expr.Capture{Name: name, Type: typ, Offset: uint64(offset), Shared: how == variables.ByAddress}
			if how == variables.UnknownCapturing {
				capture.Err = fmt.Errorf("%s is %w", name, errOptimised)
			}
			list = append(list, capture)
		}
		return list
	})
}

func (x *index) Type(name string) godwarf.Type { return x.table.Type(name) }

func (x *index) Results(typ *godwarf.FuncType) (results int) {
	reader := x.table.Modules[typ.Index].DWARF().Reader()
	reader.Seek(typ.Offset)
	entry, _ := reader.Next()
	for more := entry != nil && entry.Children; more; {
		child, err := reader.Next()
		if more = err == nil && child != nil && child.Tag != 0; more && child.Val(dwarf.AttrVarParam) == true {
			results++
		}
	}
	return results
}

func (x *index) Descriptor(typ godwarf.Type) (expr.Descriptor, bool) {
	typ = godwarf.ResolveTypedef(typ)
	offset := x.table.Descriptor(typ)
	return expr.Descriptor{Module: typ.Common().Index, Offset: offset}, offset != 0
}

func (x *index) Described(at expr.Descriptor) godwarf.Type {
	if at.Module >= len(x.table.Modules) {
		return nil
	}
	return x.table.Modules[at.Module].Described(at.Offset)
}

// sharedGlobals are those that the methods of common errors and contexts read, and that are not known before a program has started.
var sharedGlobals = []string{
	"net/netip.z0", "net/netip.z4", "net/netip.z6noz", "context.closedchan", "time.Local", "time.UTC", "time.startNano",
	"internal/runtime/maps.useAeshash32", "internal/runtime/maps.useAeshash64",
}

// globalsForCalls returns what every image should hold, for its values to explain themselves.
func (s *tables) globalsForCalls() (list []image.Range) {
	for _, name := range sharedGlobals {
		if len(s.table.UnitsOf(symbols.PackageOf(name))) == 0 {
			continue
		}
		if global := s.table.Global(name); global != nil && global.Module.Index == 0 && global.Type() != nil {
			list = append(list, image.Range{Addr: global.Addr - s.exe.Bias, Size: uint64(global.Type().Size())})
		}
	}
	return list
}
