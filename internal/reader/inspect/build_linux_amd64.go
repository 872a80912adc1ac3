package inspect

import (
	"debug/dwarf"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/expr"
)

// An index finds what expressions can name in a build. It implements expr.Build, and is
// used only while the symbols are held.
type index struct {
	*symbols
	// asker is the process in whose call the symbols are held. Its host may have the source.
	asker *Process

	images    int // how many the tables below cover
	globals   map[string]globalEntry
	constants map[string]constantEntry
	ofType    map[entryRef][]expr.Constant
	packages  map[string]string
	sources   map[string][]expr.File
}

// An entryRef is where an entry is in the DWARF of the executable or a plugin.
type entryRef struct {
	image  int
	offset dwarf.Offset
}

type globalEntry struct {
	entryRef
	addr uint64
}

type constantEntry struct {
	typ   entryRef
	value int64
}

// programFor returns the build's types and names, for a call that concerns a process.
func (s *symbols) programFor(p *Process) *expr.Program {
	if s.index == nil || s.index.images != len(s.info.Images) {
		s.index = &index{symbols: s, images: len(s.info.Images), sources: map[string][]expr.File{}}
		s.program = expr.NewProgram(s.index)
	}
	s.index.asker = p
	return s.program
}

func (x *index) GoVersion() string { return x.exe.info.GoVersion }

func (x *index) typeAt(at entryRef) godwarf.Type {
	typ, err := x.info.Images[at.image].Type(at.offset)
	if err != nil {
		return nil
	}
	return typ
}

// entry returns a reader that is at the children of an entry.
func (x *index) entry(at entryRef) (*dwarf.Entry, *dwarf.Reader) {
	reader := x.info.Images[at.image].DwarfReader().Reader
	reader.Seek(at.offset)
	if entry, err := reader.Next(); err == nil && entry != nil {
		return entry, reader
	}
	return &dwarf.Entry{}, reader
}

func refOf(typ godwarf.Type) entryRef { return entryRef{typ.Common().Index, typ.Common().Offset} }

func (x *index) Global(name string) (godwarf.Type, uint64) {
	if x.globals == nil {
		x.globals = globalsByName(x.info)
	}
	found, ok := x.globals[name]
	if !ok {
		return nil, 0
	}
	entry, _ := x.entry(found.entryRef)
	offset, _ := entry.Val(dwarf.AttrType).(dwarf.Offset)
	return x.typeAt(entryRef{found.image, offset}), found.addr
}

func (x *index) Linked(addr uint64) (uint64, bool) {
	if plugin := x.exe.at(addr); plugin != x.exe {
		return addr - pieBias, true
	}
	return addr - x.exe.bias, x.exe.image.contains(addr) || addr == x.exe.image.end
}

func (x *index) readConstants() {
	if x.constants != nil {
		return
	}
	x.constants, x.ofType = map[string]constantEntry{}, map[entryRef][]expr.Constant{}
	eachConstant(x.info, func(name string, typ entryRef, value int64) {
		x.constants[name] = constantEntry{typ, value}
		x.ofType[typ] = append(x.ofType[typ], expr.Constant{Name: name, Value: value})
	})
}

func (x *index) Constant(name string) (godwarf.Type, int64) {
	x.readConstants()
	if found, ok := x.constants[name]; ok {
		return x.typeAt(found.typ), found.value
	}
	return nil, 0
}

func (x *index) Constants(typ godwarf.Type) (own []expr.Constant) {
	x.readConstants()
	name, _, _ := strings.Cut(typ.Common().Name, "[")
	for _, c := range x.ofType[refOf(typ)] {
		if short, ok := strings.CutPrefix(c.Name, name[:strings.LastIndex(name, ".")+1]); ok && !strings.Contains(short, ".") {
			own = append(own, expr.Constant{Name: short, Value: c.Value})
		}
	}
	return own
}

func (x *index) Function(name string) (entry uint64, params, results []godwarf.Type) {
	fn := x.function(name)
	if fn == nil || fn.Entry == 0 {
		return 0, nil, nil
	}
	image := x.info.PCToImage(fn.Entry)
	tree, err := godwarf.LoadTree(instanceOf(fn), dwarfOfImage(image), image.StaticBase)
	if err != nil {
		return 0, nil, nil
	}
	for _, child := range tree.Children {
		offset, _ := child.Val(dwarf.AttrType).(dwarf.Offset)
		typ, err := image.Type(offset)
		if isResult, _ := child.Val(dwarf.AttrVarParam).(bool); child.Tag != dwarf.TagFormalParameter || err != nil {
			continue
		} else if isResult {
			results = append(results, typ)
		} else {
			params = append(params, typ)
		}
	}
	return fn.Entry, params, results
}

func (x *index) Type(name string) godwarf.Type {
	if at, ok := typeByName(x.info, name); ok {
		return x.typeAt(at)
	}
	return nil
}

func (x *index) Results(typ *godwarf.FuncType) (results int) {
	entry, reader := x.entry(refOf(typ))
	for more := entry.Children; more; {
		child, err := reader.Next()
		if more = err == nil && child != nil && child.Tag != 0; more && child.Val(dwarf.AttrVarParam) == true {
			results++
		}
	}
	return results
}

func (x *index) Descriptor(typ godwarf.Type) (expr.Descriptor, bool) {
	at := refOf(godwarf.ResolveTypedef(typ))
	entry, _ := x.entry(at)
	offset, _ := entry.Val(godwarf.AttrGoRuntimeType).(uint64)
	return expr.Descriptor{Module: at.image, Offset: offset}, offset != 0
}

func (x *index) Described(at expr.Descriptor) godwarf.Type {
	if at.Module >= len(x.info.Images) {
		return nil
	}
	if offset, ok := describedIn(x.info.Images[at.Module], at.Offset); ok {
		return x.typeAt(entryRef{at.Module, offset})
	}
	return nil
}
