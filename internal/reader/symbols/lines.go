package symbols

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"encoding/binary"
	"path"
	"slices"
	"sort"
	"strings"
)

// A Row of the DWARF's line table is where some of a line's code begins.
type Row struct {
	PC   uint64
	File string
	Line int
	// IsStatement says that the compiler has marked it as the start of one.
	IsStatement  bool
	EndsPrologue bool
}

// A packedRow is a Row in a quarter of the memory.
type packedRow struct {
	pc                        uint32 // from the module's first code
	line                      int32
	file                      uint16
	isStatement, endsPrologue bool
}

func (u *Unit) unpack(r packedRow) Row {
	return Row{u.Module.code[0].start + uint64(r.pc), u.files()[r.file], int(r.line), r.isStatement, r.endsPrologue}
}

// readFiles returns the unit's files by their numbers, some of which may have none.
func (u *Unit) readFiles() (names []string) {
	table, _ := u.Module.data.LineReader(u.raw.Entry)
	if table == nil {
		return nil
	}
	for _, file := range table.Files() {
		if file == nil || file.Name == "?" {
			names = append(names, "")
		} else if path.Ext(file.Name) == ".go" {
			// Under -trimpath the C compiler is given this root, and Go none. A file with C in its preamble must have one name.
			names = append(names, strings.TrimPrefix(path.Clean(file.Name), "/_/"))
		} else {
			names = append(names, path.Clean(file.Name))
		}
	}
	return names
}

// readRows returns those that come before any damage, by address.
func (u *Unit) readRows() (rows []packedRow) {
	m := u.Module
	table, _ := m.data.LineReader(u.raw.Entry)
	if table == nil || len(m.code) == 0 {
		return nil
	}
	numbers := map[*dwarf.LineFile]uint16{}
	for i, file := range table.Files() {
		numbers[file] = uint16(i)
	}
	var file *dwarf.LineFile
	var number uint16
	for entry := new(dwarf.LineEntry); table.Next(entry) == nil; {
		if entry.File != file {
			file, number = entry.File, numbers[entry.File]
		}
		if pc := entry.Address + m.Bias; !entry.EndSequence && file != nil && pc >= m.code[0].start {
			rows = append(rows, packedRow{uint32(pc - m.code[0].start), int32(entry.Line), number, entry.IsStmt, entry.PrologueEnd})
		}
	}
	slices.SortStableFunc(rows, func(a, b packedRow) int { return cmp.Compare(a.pc, b.pc) })
	return slices.Clone(rows)
}

// Rows returns those of the compiled function, with all that is inlined in it, by address.
func (f *Func) Rows() (rows []Row) {
	all := f.Unit.rows()
	first := sort.Search(len(all), func(i int) bool { return f.Unit.unpack(all[i]).PC >= f.Entry })
	for _, packed := range all[first:] {
		row := f.Unit.unpack(packed)
		if row.PC >= f.End {
			break
		}
		rows = append(rows, row)
	}
	return rows
}

// PrologueEnd returns the address that follows the compiled function's check of its stack, or else its entry.
func (f *Func) PrologueEnd() uint64 {
	return f.firstRow(func(r Row) bool { return r.EndsPrologue }, f.Entry)
}

// Body returns PrologueEnd or, if the function has no prologue, its first statement.
func (f *Func) Body() uint64 {
	return f.firstRow(func(r Row) bool { return r.EndsPrologue }, f.firstRow(func(r Row) bool { return r.IsStatement }, f.Entry))
}

func (f *Func) firstRow(wanted func(Row) bool, otherwise uint64) uint64 {
	rows := f.Rows()
	if i := slices.IndexFunc(rows, wanted); i >= 0 {
		return rows[i].PC
	}
	return otherwise
}

// RowsIn returns the rows of a file, by line.
func (m *Module) RowsIn(file string) map[int][]Row {
	return m.rowsByFile.Get(file, func() map[int][]Row {
		units, rows := m.unitsWith(file), map[int][]Row{}
		inParallel(units, func(u *Unit) { u.rows() })
		for _, unit := range units {
			wanted := make([]bool, len(unit.files()))
			for i, name := range unit.files() {
				wanted[i] = name == file
			}
			for _, packed := range unit.rows() {
				if wanted[packed.file] {
					rows[int(packed.line)] = append(rows[int(packed.line)], unit.unpack(packed))
				}
			}
		}
		return rows
	})
}

// HasFile reports whether any of the module was compiled from a file.
func (m *Module) HasFile(file string) bool { return len(m.unitsWith(file)) > 0 }

// HasSeen reports whether the unit lists a file. It does if it has inlined a function from there, even to nothing.
func (u *Unit) HasSeen(file string) bool { return slices.Contains(u.Module.unitsWith(file), u) }

// MayInline reports whether some unit has seen both files.
func (m *Module) MayInline(file, other string) bool {
	return slices.ContainsFunc(m.unitsWith(file), func(unit *Unit) bool { return slices.Contains(unit.files(), other) })
}

func (m *Module) unitsWith(file string) []*Unit {
	return m.unitsByFile.Get(file, func() (units []*Unit) {
		for _, unit := range m.units {
			if unit.mayHave(path.Base(file)) && slices.Contains(unit.files(), file) {
				units = append(units, unit)
			}
		}
		return units
	})
}

// mayHave rules most units out as having a file with a base name, without decoding their
// lists of files. Go writes those in the header of the unit's line table.
func (u *Unit) mayHave(base string) bool {
	const lengthAt = 4 + 2 // after the table's length and version, and in version 5 two sizes
	offset, ok := u.raw.Entry.Val(dwarf.AttrStmtList).(int64)
	all := u.Module.sections["line"]
	if !ok || !u.IsGo || offset < 0 || offset+lengthAt+6 > int64(len(all)) {
		return ok
	}
	header := all[offset+lengthAt:]
	if binary.LittleEndian.Uint16(all[offset+4:]) >= 5 {
		header = header[2:]
	}
	size := min(4+uint64(binary.LittleEndian.Uint32(header)), uint64(len(header)))
	return bytes.Contains(header[:size], []byte(base+"\x00"))
}

// Files returns the build's source files, in order.
func (t *Table) Files() []string { return t.files() }

func (t *Table) listFiles() []string {
	inParallel(t.units, func(u *Unit) { u.files() })
	return filesOf(t.units, func(string) bool { return true })
}

// FilesNamed returns those of Files that have a base name. It is much the quicker.
func (t *Table) FilesNamed(base string) []string {
	units := slices.DeleteFunc(slices.Clone(t.units), func(u *Unit) bool { return !u.mayHave(base) })
	return filesOf(units, func(file string) bool { return path.Base(file) == base })
}

func filesOf(units []*Unit, wanted func(string) bool) (files []string) {
	seen := map[string]bool{"": true}
	for _, unit := range units {
		for _, file := range unit.files() {
			if !seen[file] && wanted(file) {
				seen[file], files = true, append(files, file)
			}
		}
	}
	slices.Sort(files)
	return files
}
