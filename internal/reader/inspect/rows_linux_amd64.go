package inspect

import (
	"debug/dwarf"
	"path"
	"regexp"
	"slices"

	"lull.example/lull/internal/api"
)

// A row of a line table is where some of a line's code begins.
type row struct {
	pc     uint64
	marked bool // as the start of a statement
}

// rowsIn returns the rows of a file, by line.
func (s *symbols) rowsIn(file string) map[int][]row {
	rows, ok := s.rows[file]
	if ok {
		return rows
	}
	rows = map[int][]row{}
	for _, unit := range unitsWith(s.image, file) {
		table, err := dwarfOfImage(s.image).LineReader(unit)
		if table == nil || err != nil {
			continue
		}
		wanted := map[*dwarf.LineFile]bool{}
		for _, named := range table.Files() {
			wanted[named] = named != nil && path.Clean(named.Name) == path.Clean(file)
		}
		for entry := new(dwarf.LineEntry); table.Next(entry) == nil; {
			if wanted[entry.File] && !entry.EndSequence {
				rows[entry.Line] = append(rows[entry.Line], row{entry.Address + s.exe.bias, entry.IsStmt})
			}
		}
	}
	if s.rows == nil || len(s.rows) >= maxSourceFiles {
		s.rows = map[string]map[int][]row{}
	}
	s.rows[file] = rows
	return rows
}

// unwritten matches the functions that the compiler makes, which begin on no line with "func".
var unwritten = regexp.MustCompile(`\.init$|\.map\.init\.\d+$|wrap\d+$|-range\d+|-fm$|^type:|\._C|_cgo`)

// sumOf returns the api.SourceSum of a file as it was built. It is empty in a plain build.
func (s *symbols) sumOf(file string) string {
	sum, known := s.sums[file]
	if !known {
		if s.sums == nil {
			s.sums = map[string]string{}
		}
		noted, _ := annotation(s.moduleWith(file).annotations, file)
		sum, s.sums[file] = noted.Sum, noted.Sum
	}
	return sum
}

// marksOf returns what the build shows of a file's text.
func (s *symbols) marksOf(file string) (marks api.SourceMarks) {
	s = s.moduleWith(file)
	if sum := s.sumOf(file); sum != "" || path.Ext(file) != ".go" {
		return api.SourceMarks{Sum: sum}
	}
	for line, rows := range s.rowsIn(file) {
		if slices.ContainsFunc(rows, func(r row) bool { return r.marked }) {
			marks.Code = append(marks.Code, line)
		}
		if slices.ContainsFunc(rows, func(r row) bool {
			fn := s.info.PCToFunc(r.pc)
			return fn != nil && fn.Entry == r.pc && s.declarationLine(instanceOf(fn)) == line && !fn.Trampoline && !unwritten.MatchString(fn.Name)
		}) {
			marks.Funcs = append(marks.Funcs, line)
		}
	}
	slices.Sort(marks.Code)
	slices.Sort(marks.Funcs)
	return marks
}
