package inspect

import (
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/reader/variables"
	"lull.example/lull/internal/token/abi"
)

// Roots lists where the program's own functions keep their pointers. It only
// guides a copier, so it takes the DWARF's word for it.
func (b *Build) Roots() (_ image.Roots, err error) {
	defer recoverInto(&err)
	s, err := b.load()
	if err != nil {
		return image.Roots{}, err
	}
	scratch := sync.OnceValue(func() *tables { return b.cache.scratchOf(s) })
	if b.cache.Spills() {
		b.cache.rooting <- struct{}{}
		defer func() { <-b.cache.rooting }()
	}
	roots := image.Roots{Frames: map[uint64][]image.Root{}}
	var adding sync.Mutex
	var units errgroup.Group
	units.SetLimit(runtime.GOMAXPROCS(0))
	for n, unit := range s.table.Units() {
		if !s.hasRoots(unit) {
			continue
		}
		units.Go(func() (err error) {
			defer recoverInto(&err)
			found := s.rootsOf(n, scratch)
			adding.Lock()
			defer adding.Unlock()
			maps.Copy(roots.Frames, found)
			return nil
		})
	}
	_ = units.Wait() // a unit that cannot be read is copied without types
	for _, addr := range []uint64{s.layout.Heap.Arenas, s.layout.Heap.SweepGen, s.layout.Heap.Cycles} {
		roots.Collector = append(roots.Collector, image.Range{Addr: addr - s.exe.Bias, Size: wordSize})
	}
	roots.Globals = s.globalsForCalls()
	return roots, nil
}

func (s *tables) hasRoots(unit *symbols.Unit) bool {
	return unit.Module.Index == 0 && s.libraries.OwnsPackage(unit.Path)
}

// rootsOf returns those of the nth unit's functions, by address. They must not be changed. Scratch gives the tables that decode them.
func (s *tables) rootsOf(n int, scratch func() *tables) map[uint64][]image.Root {
	if !s.hasRoots(s.table.Units()[n]) {
		return nil
	}
	return s.roots.Share(n, func() map[uint64][]image.Root { return scratch().rootsIn(scratch().table.Units()[n]) })
}

// scratchOf returns tables in which to find a build's roots. That decodes the type of every variable, which a reader with many builds should not keep.
func (c *Cache) scratchOf(s *tables) *tables {
	if c.Spills() {
		if fresh, err := s.fresh(); err == nil {
			return fresh
		}
	}
	return s
}

func (s *tables) rootsIn(unit *symbols.Unit) map[uint64][]image.Root {
	found, finder := map[uint64][]image.Root{}, rootFinder{tables: s, pointers: map[godwarf.Type][]typedWord{stamp: {{kind: image.RootStamp}}}}
	for _, fn := range unit.Funcs() {
		if s.libraries.OwnsPackage(fn.Package()) {
			found[fn.Entry-s.exe.Bias] = finder.inFunction(fn)
		}
	}
	return found
}

// stamp stands for the type of that variable.
var stamp godwarf.Type = &godwarf.UintType{BasicType: godwarf.BasicType{CommonType: godwarf.CommonType{ByteSize: 4}}}

type rootFinder struct {
	*tables
	pointers map[godwarf.Type][]typedWord
	found    []image.Root
}

// A typedWord is a pointer at an offset in some type.
type typedWord struct {
	offset uint64
	kind   image.RootKind
	typ    uint32
}

func (f *rootFinder) inFunction(fn *symbols.Func) []image.Root {
	f.found = nil
	for _, v := range f.variables.AllClaimed(fn) {
		if v.Name == abi.LullStampName {
			v.Type = stamp
		}
		if !abi.IsLoopRecord(v.Name) { // which only looks like a pointer
			f.add(v.Type, v.Pieces)
		}
	}
	return f.found
}

func (f *rootFinder) add(typ godwarf.Type, pieces []variables.Piece) {
	slotOf := func(offset uint64) (int32, bool) {
		for _, p := range pieces {
			if p.Contains(offset) && p.Cells[0].Kind == machine.Slot {
				return int32((p.Cells[0].At + int64(offset-p.Start)) >> 3), true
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
func (s *tables) descriptorOf(typ godwarf.Type) uint32 {
	for typ != nil && typ.Common().Offset != 0 && !strings.Contains(typ.Common().Name, "go.shape.") {
		if offset := s.table.Descriptor(typ); offset != 0 {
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
