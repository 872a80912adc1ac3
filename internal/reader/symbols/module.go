package symbols

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/image/functab"
	"lull.example/lull/internal/reader/debuginfo"
)

// An Image is an executable or a plugin.
type Image struct {
	// Data is the whole file. The table refers to it, and keeps Owner alive.
	Data  []byte
	Owner any
	// Bias is added to each of its addresses.
	Bias uint64

	sections debuginfo.Sections // if they have been inflated already
}

// A Module has the symbols of one Image. DWARF offsets are each module's own.
type Module struct {
	Index int // in Table.Modules
	Bias  uint64

	table      *Table
	image      Image
	headers    *elf.File
	sections   debuginfo.Sections
	debugBytes int64
	data       *dwarf.Data
	units      []*Unit    // by offset
	code       []unitCode // by address
	runtime    functab.Table

	withFuncData func() *functab.Table
	frames       func() frame.FrameDescriptionEntries
	described    func() map[uint64]dwarf.Offset
	unitsByFile  memo.Map[string, []*Unit]
	rowsByFile   memo.Map[string, map[int][]Row]

	readTypes sync.Map   // of godwarf.Type, by offset: those that TypeAt has returned
	decoding  sync.Mutex // guards decoded, and is held only while DWARF is decoded
	decoded   map[dwarf.Offset]godwarf.Type
}

// A unitCode is a range of addresses that belongs to a unit.
type unitCode struct {
	start, end uint64
	unit       *Unit
}

func loadModule(t *Table, index int, image Image) (m *Module, err error) {
	defer debuginfo.Catch(&err)
	m = &Module{Index: index, Bias: image.Bias, table: t, image: image, decoded: map[dwarf.Offset]godwarf.Type{}}
	m.rowsByFile.Limit = 256
	m.frames, m.described = sync.OnceValue(m.readFrames), sync.OnceValue(m.indexDescriptors)
	m.withFuncData = sync.OnceValue(m.readFuncData)
	if m.headers, err = elf.NewFile(bytes.NewReader(image.Data)); err != nil {
		return nil, err
	}
	m.debugBytes = debuginfo.Size(m.headers)
	if m.sections = image.sections; m.sections == nil {
		if m.sections, err = debuginfo.Inflate(image.Data, m.headers, "abbrev", "addr", "info", "line", "line_str", "loc", "loclists", "ranges", "rnglists", "str", "str_offsets"); err != nil {
			return nil, err
		}
	}
	if m.data, err = m.sections.Data(); err != nil {
		return nil, err
	}
	if err := m.readUnits(); err != nil {
		return nil, fmt.Errorf(".debug_info: %w", err)
	}
	return m, m.findRuntimeTable()
}

func (m *Module) readUnits() error {
	units, err := m.sections.Units(m.data)
	if err != nil {
		return err
	}
	for _, raw := range units {
		unit := newUnit(m, raw)
		m.units = append(m.units, unit)
		ranges, err := m.data.Ranges(raw.Entry)
		if err != nil {
			return err
		}
		for _, r := range ranges {
			if r[0] != 0 && r[0] < r[1] { // the linker leaves zero for C code that it has dropped
				m.code = append(m.code, unitCode{r[0] + m.Bias, r[1] + m.Bias, unit})
			}
		}
	}
	slices.SortFunc(m.code, func(a, b unitCode) int { return cmp.Compare(a.start, b.start) })
	return nil
}

// unitAt returns the unit whose code has an address, or nil.
func (m *Module) unitAt(pc uint64) *Unit {
	if i := sort.Search(len(m.code), func(i int) bool { return m.code[i].start > pc }) - 1; i >= 0 && pc < m.code[i].end {
		return m.code[i].unit
	}
	return nil
}

// unitWith returns the unit that has an entry, or nil.
func (m *Module) unitWith(offset dwarf.Offset) *Unit {
	if i := sort.Search(len(m.units), func(i int) bool { return m.units[i].raw.End > offset }); i < len(m.units) && m.units[i].raw.Entry.Offset <= offset {
		return m.units[i]
	}
	return nil
}

func (m *Module) nameAt(offset dwarf.Offset) string {
	if unit := m.unitWith(offset); unit != nil {
		return unit.qualify(unit.raw.NameAt(offset))
	}
	return ""
}

// DWARF returns the module's debug information. Do not call its Type method, which is not safe for concurrent use.
func (m *Module) DWARF() *dwarf.Data { return m.data }

// Entry returns one with no attributes if there is none at an offset.
func (m *Module) Entry(offset dwarf.Offset) *dwarf.Entry {
	reader := m.data.Reader()
	reader.Seek(offset)
	if entry, err := reader.Next(); err == nil && entry != nil {
		return entry
	}
	return &dwarf.Entry{}
}
