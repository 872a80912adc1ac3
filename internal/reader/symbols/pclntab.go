package symbols

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"iter"
	"path"
	"runtime"
	"slices"
	"sort"

	"github.com/go-delve/delve/pkg/dwarf/frame"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image/functab"
)

// runtimeTableMagic begins the runtime's table of functions, in a 64-bit program of Go 1.20 or later.
const runtimeTableMagic = "\xf1\xff\xff\xff\x00\x00\x01\x08"

const wordSize = 8

// anchor is a function that every module has. It ties the runtime's table to the DWARF's addresses.
const anchor = "runtime.mallocgc"

// findRuntimeTable searches the file for the table. A C linker may merge its section
// into another, and the address of its first function is left to the loader.
func (m *Module) findRuntimeTable() error {
	var known *Func
	for _, unit := range m.units {
		if unit.Path != "runtime" || known != nil {
			continue
		}
		if i := slices.IndexFunc(unit.Funcs(), func(fn *Func) bool { return fn.Name == anchor && !fn.Wrapper }); i >= 0 {
			known = unit.Funcs()[i]
		}
	}
	if known == nil {
		return ErrNoRuntime
	}
	for _, name := range []string{".gopclntab", ".data.rel.ro.gopclntab", ".data.rel.ro", ".rodata"} {
		section := m.headers.Section(name)
		if section == nil || section.Type != elf.SHT_PROGBITS {
			continue
		}
		for data := m.image.Data[section.Offset:][:section.FileSize]; ; data = data[len(runtimeTableMagic):] {
			at := bytes.Index(data, []byte(runtimeTableMagic))
			if at < 0 {
				break
			}
			data = data[at:]
			if m.adoptRuntimeTable(section.Addr+section.FileSize-uint64(len(data)), known) {
				return nil
			}
		}
	}
	return errors.New("the runtime's table of functions is missing, or of a new kind")
}

// view returns up to size bytes at one of the file's own addresses.
func (m *Module) view(addr, size uint64) []byte {
	for _, segment := range m.headers.Progs {
		if inside := addr - segment.Vaddr; segment.Type == elf.PT_LOAD && inside < segment.Filesz {
			rest := m.image.Data[min(segment.Off+inside, uint64(len(m.image.Data))):]
			return rest[:min(size, segment.Filesz-inside, uint64(len(rest)))]
		}
	}
	return nil
}

func (m *Module) word(addr uint64) uint64 {
	var word [wordSize]byte
	copy(word[:], m.view(addr, wordSize))
	return binary.LittleEndian.Uint64(word[:])
}

// pointer is word for one that the loader may have to fill in.
func (m *Module) pointer(addr uint64) uint64 {
	const relocationSize = 3 * wordSize // its address, its kind and its value
	for _, section := range m.headers.Sections {
		for at := section.Addr; section.Type == elf.SHT_RELA && at != 0 && at < section.Addr+section.Size; at += relocationSize { //nolint:misspell // it is ELF's name
			if m.word(at) == addr {
				return m.word(at + 2*wordSize)
			}
		}
	}
	return m.word(addr)
}

// readFuncData returns the runtime's table with the address of its functions' data, which only the module's record has.
func (m *Module) readFuncData() *functab.Table {
	defer runtime.KeepAlive(m)
	table := m.runtime
	for _, unit := range m.table.byPackage["runtime"] {
		for _, global := range unit.index().globals {
			if unit.Module == m && global.Name == "runtime.firstmoduledata" && global.Type() != nil {
				offset, _ := runtimeType{global.Type()}.Field("gofunc")
				table.FuncData = m.pointer(global.Addr - m.Bias + offset)
			}
		}
	}
	return &table
}

// inlinedDepth returns how many inlined calls the runtime says are under way at an address.
func (m *Module) inlinedDepth(pc uint64) int {
	defer runtime.KeepAlive(m)
	if record, ok := m.withFuncData().Find(pc); ok {
		return record.InlinedDepth(pc)
	}
	return 0
}

// adoptRuntimeTable reports whether there is a table at an address, which has a known function.
func (m *Module) adoptRuntimeTable(addr uint64, known *Func) bool {
	const alignment = 64
	if m.word(addr+goruntime.HeaderCount) > uint64(len(m.image.Data)/goruntime.FuncSize) {
		return false
	}
	m.runtime = functab.Table{View: m.view, Header: addr}
	for fn := range m.runtime.All() {
		if padding := fn.End - fn.Entry - (known.End - known.Entry); padding <= alignment && fn.Name() == known.Name {
			m.runtime.Text = known.Entry - fn.Entry
			return true
		}
	}
	return false
}

// A run is a value that holds up to an address, from the end of the run before.
type run[T any] struct {
	end   uint64
	value T
}

func collectRuns[T any](values iter.Seq2[uint64, T]) (runs []run[T]) {
	for end, value := range values {
		runs = append(runs, run[T]{end, value})
	}
	return runs
}

func valueAt[T any](runs []run[T], pc uint64) (value T) {
	if i := sort.Search(len(runs), func(i int) bool { return pc < runs[i].end }); i < len(runs) {
		return runs[i].value
	}
	return value
}

// A lineTable is one compiled function's.
type lineTable struct {
	files []run[string]
	lines []run[int64]
}

// LineAt returns the line of the innermost call at an address, or nothing if there is no function.
func (t *Table) LineAt(pc uint64) (file string, line int) {
	if fn := t.FuncAt(pc); fn != nil {
		return fn.lineAt(pc)
	}
	return "", 0
}

func (f *Func) lineAt(pc uint64) (file string, line int) {
	table := once(&f.lines, f.readLines)
	return valueAt(table.files, pc), int(valueAt(table.lines, pc))
}

// readLines takes the runtime's word where it has one. The DWARF's is far slower to get, and lacks the start of a wrapper.
func (f *Func) readLines() (table lineTable) {
	defer runtime.KeepAlive(f.Unit.Module)
	if record, ok := f.Unit.Module.runtime.Find(f.Entry); ok && f.Unit.IsGo {
		table = lineTable{collectRuns(record.Files()), collectRuns(record.Lines())}
		for i := range table.files {
			table.files[i].value = path.Clean(table.files[i].value)
		}
		return table
	}
	rows := f.Rows()
	for i, row := range rows {
		end := f.End
		if i+1 < len(rows) {
			end = rows[i+1].PC
		}
		table.files, table.lines = append(table.files, run[string]{end, row.File}), append(table.lines, run[int64]{end, int64(row.Line)})
	}
	return table
}

// A GoFrame is what the runtime knows of a frame at one address.
type GoFrame struct {
	// Size is how far below the return address the stack pointer is.
	Size uint64
	// ArgumentBytes is its room above the return address, for arguments and results.
	ArgumentBytes uint64
	// Outermost says that the function begins a stack, and so has no caller.
	Outermost bool
}

// StackMapAt returns what the collector knows of a frame during the call that has an address.
func (t *Table) StackMapAt(pc uint64) (live []functab.Slot, objects []functab.Object, found bool) {
	defer runtime.KeepAlive(t)
	for _, m := range t.Modules {
		if record, ok := m.withFuncData().Find(pc); ok {
			return record.LiveSlots(pc), record.Objects(), true
		}
	}
	return nil, nil, false
}

// GoFrameAt reports false unless an address is in Go or in Go's assembly.
func (t *Table) GoFrameAt(pc uint64) (GoFrame, bool) {
	found := t.frames.Get(pc, func() *GoFrame {
		defer runtime.KeepAlive(t)
		for _, m := range t.Modules {
			if record, ok := m.runtime.Find(pc); ok {
				if size := record.FrameBytes(pc); size >= 0 {
					return &GoFrame{Size: uint64(size), ArgumentBytes: uint64(record.ArgumentBytes()), Outermost: record.IsOutermost()}
				}
			}
		}
		return nil
	})
	if found == nil {
		return GoFrame{}, false
	}
	return *found, true
}

// CFrameAt returns the rules for finding the caller of C code at an address, or nil if the build has none.
func (t *Table) CFrameAt(pc uint64) *frame.FrameContext {
	for _, m := range t.Modules {
		if description, err := m.frames().FDEForPC(pc); err == nil {
			rules, _ := description.EstablishFrame(pc)
			return rules
		}
	}
	return nil
}

// readFrames returns what can be read of the C compiler's descriptions.
func (m *Module) readFrames() (frames frame.FrameDescriptionEntries) {
	defer runtime.KeepAlive(m)
	defer func() { _ = recover() }() // the parser trusts its input
	if section := m.headers.Section(".eh_frame"); section != nil {
		data, _ := section.Data()
		parsed, _ := frame.Parse(data, binary.LittleEndian, m.Bias, wordSize, section.Addr)
		frames = frames.Append(parsed)
	}
	return frames
}
