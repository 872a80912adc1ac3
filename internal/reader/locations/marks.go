package locations

import (
	"path"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/reader/symbols"
)

// unwritten matches the functions that the compiler makes, which begin on no line with "func".
var unwritten = lazy.Regexp(`\.init$|\.map\.init\.\d+$|wrap\d+$|-range\d+|-fm$|^type:|\._C|_cgo`)

// SumOf returns the api.SourceSum of a file as it was built. It is empty in a plain build.
func (b *Build) SumOf(file string) string {
	return b.sums.Get(file, func() string {
		noted, _ := b.Annotations[b.moduleWith(file)].Digest(file)
		return noted.Sum
	})
}

// marksOf returns what the build shows of a file's text.
func (b *Build) marksOf(file string) (marks api.SourceMarks) {
	if sum := b.SumOf(file); sum != "" || path.Ext(file) != ".go" {
		return api.SourceMarks{Sum: sum}
	}
	for line, rows := range b.Table.Modules[b.moduleWith(file)].RowsIn(file) {
		if slices.ContainsFunc(rows, func(r symbols.Row) bool { return r.IsStatement }) {
			marks.Code = append(marks.Code, line)
		}
		if slices.ContainsFunc(rows, func(r symbols.Row) bool {
			fn := b.Table.FuncAt(r.PC)
			return fn != nil && fn.Entry == r.PC && fn.DeclLine() == line && !fn.Wrapper && !unwritten().MatchString(fn.Name)
		}) {
			marks.Funcs = append(marks.Funcs, line)
		}
	}
	slices.Sort(marks.Code)
	slices.Sort(marks.Funcs)
	return marks
}
