package inspect

import (
	"debug/dwarf"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/token/abi"
)

// Roots lists where the program's own functions keep their pointers. It only
// guides a copier, so it takes the DWARF's word for it.
func (b *Build) Roots() (image.Roots, error) {
	s, err := b.load()
	if err != nil {
		return image.Roots{}, err
	}
	roots, finder := image.Roots{Frames: map[uint64][]image.Root{}}, rootFinder{symbols: s, pointers: map[godwarf.Type][]typedWord{stamp: {{kind: image.RootStamp}}}}
	for i := range s.info.Functions {
		if fn := &s.info.Functions[i]; fn.Entry != 0 && s.moduleOf(fn) == s && s.libraries.ownsPackage(fn.PackageName()) {
			// Others get the symbols between functions. One that cannot be read is copied without types.
			_ = s.use(s.exe, func() error {
				roots.Frames[fn.Entry-s.exe.bias] = finder.inFunction(fn)
				return nil
			})
		}
	}
	for _, addr := range []uint64{s.layout.heap.arenas, s.layout.heap.sweepGen, s.layout.heap.cycles} {
		roots.Collector = append(roots.Collector, image.Range{Addr: addr - s.exe.bias, Size: wordSize})
	}
	return roots, nil
}

// stamp stands for the type of that variable.
var stamp godwarf.Type = &godwarf.UintType{BasicType: godwarf.BasicType{CommonType: godwarf.CommonType{ByteSize: 4}}}

type rootFinder struct {
	*symbols
	pointers map[godwarf.Type][]typedWord
	found    []image.Root
	kept     keptSlots
}

// A typedWord is a pointer at an offset in some type.
type typedWord struct {
	offset uint64
	kind   image.RootKind
	typ    uint32
}

func (f *rootFinder) inFunction(fn *proc.Function) []image.Root {
	tree, err := godwarf.LoadTree(instanceOf(fn), dwarfOfImage(f.image), f.exe.bias)
	if err != nil {
		return nil
	}
	f.found, f.kept = nil, keptSlotsOf(tree)
	f.addVariables(fn, tree)
	if isOptimised(fn) {
		f.addHomes(tree)
	}
	return f.found
}

func (f *rootFinder) typeOf(entry *godwarf.Tree) godwarf.Type {
	offset, _ := entry.Val(dwarf.AttrType).(dwarf.Offset)
	typ, err := f.image.Type(offset)
	if err != nil {
		return &godwarf.VoidType{}
	}
	return typ
}

func (f *rootFinder) addVariables(fn *proc.Function, node *godwarf.Tree) {
	for _, child := range node.Children {
		if child.Tag != dwarf.TagVariable && child.Tag != dwarf.TagFormalParameter {
			f.addVariables(fn, child)
			continue
		}
		typ := f.typeOf(child)
		if name, _ := declaredAs(child); name == abi.LullStampName {
			typ = stamp
		}
		f.add(typ, f.kept.piecesOf(child, typ))
		form := shape{size: uint64(typ.Size())}
		switch location := child.Val(dwarf.AttrLocation).(type) {
		case []byte:
			f.add(typ, form.place(location))
		case int64:
			if isOptimised(fn) {
				form.words = splitWords(typ, 0)
			}
			lists := locationListsOf(f.image)
			for _, c := range readClaims(lists[min(location, int64(len(lists))):], fn.Entry, form.place) {
				f.add(typ, c.pieces)
			}
		}
	}
}

// addHomes adds the slots that callers reserve for arguments, which the DWARF often misses.
// They are in the order of the arguments, if those and the results all go in registers.
func (f *rootFinder) addHomes(function *godwarf.Tree) {
	const registerBytes = 9 * wordSize
	var arguments []godwarf.Type
	sizes := map[bool]int64{}
	for _, child := range function.Children {
		if child.Tag == dwarf.TagFormalParameter {
			isResult, _ := child.Val(dwarf.AttrVarParam).(bool)
			if sizes[isResult] += f.typeOf(child).Size(); !isResult {
				arguments = append(arguments, f.typeOf(child))
			}
		}
	}
	if max(sizes[false], sizes[true]) > registerBytes {
		return
	}
	var offset int64
	for _, typ := range arguments {
		align := max(typ.Align(), 1)
		offset = (offset + align - 1) / align * align
		f.add(typ, []piece{{span{0, uint64(typ.Size())}, []cell{{slot, offset}}}})
		offset += typ.Size()
	}
}

func (f *rootFinder) add(typ godwarf.Type, pieces []piece) {
	slotOf := func(offset uint64) (int32, bool) {
		for _, p := range pieces {
			if p.contains(offset) && p.cells[0].kind == slot {
				return int32((p.cells[0].at + int64(offset-p.start)) >> 3), true
			}
		}
		return 0, false
	}
	words, known := f.pointers[typ]
	if !known {
		words = f.pointersIn(typ, 0)
		f.pointers[typ] = words
	}
	for _, word := range words {
		at, found := slotOf(word.offset)
		root := image.Root{Slot: at, Next: at, Kind: word.kind, Type: word.typ}
		if next, ok := slotOf(word.offset + wordSize); ok && (word.kind == image.RootSlice || word.kind == image.RootInterface || word.kind == image.RootString) {
			root.Next = next
		}
		if found && !slices.Contains(f.found, root) {
			f.found = append(f.found, root)
		}
	}
}

func (f *rootFinder) pointersIn(typ godwarf.Type, offset uint64) (words []typedWord) {
	const maxOffset = 1 << 10
	typed := func(kind image.RootKind, to godwarf.Type) []typedWord {
		if descriptor := f.descriptorOf(to); descriptor != 0 {
			return []typedWord{{offset, kind, descriptor}}
		}
		return nil
	}
	if offset >= maxOffset {
		return nil
	}
	switch t := typ.(type) {
	case *godwarf.TypedefType:
		return f.pointersIn(t.Type, offset)
	case *godwarf.PtrType:
		return typed(image.RootPointer, t.Type)
	case *godwarf.SliceType:
		return typed(image.RootSlice, t.ElemType)
	case *godwarf.StringType:
		return []typedWord{{offset, image.RootString, 0}}
	case *godwarf.MapType:
		return typed(image.RootMap, t)
	case *godwarf.FuncType:
		return []typedWord{{offset, image.RootFunc, 0}}
	case *godwarf.InterfaceType:
		return []typedWord{{offset, image.RootInterface, 0}}
	case *godwarf.StructType:
		for _, field := range t.Field {
			words = append(words, f.pointersIn(field.Type, offset+uint64(field.ByteOffset))...)
		}
	case *godwarf.ArrayType:
		for i := range uint64(min(max(t.Count, 0), maxOffset/wordSize)) {
			words = append(words, f.pointersIn(t.Type, offset+i*uint64(t.Type.Size()))...)
		}
	}
	return words
}

// descriptorOf returns the offset of a type among the runtime's descriptors, or 0.
func (s *symbols) descriptorOf(typ godwarf.Type) uint32 {
	for typ != nil && typ.Common().Offset != 0 && !strings.Contains(typ.Common().Name, "go.shape.") {
		if offset, _ := s.entryAt(typ.Common().Offset).Val(godwarf.AttrGoRuntimeType).(uint64); offset != 0 {
			return uint32(offset)
		}
		named, ok := typ.(*godwarf.TypedefType)
		if !ok {
			break
		}
		typ = named.Type
	}
	return 0
}
