package locations

import (
	"path"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/reader/places"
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
		hasCode, beginsFunc := false, false
		for _, row := range rows {
			// The C that a file has in a comment bears that file's name too.
			if fn := b.Table.FuncAt(row.PC); fn != nil && fn.Unit.IsGo && !places.IsCgos(fn) {
				hasCode = hasCode || row.IsStatement
				beginsFunc = beginsFunc || fn.Entry == row.PC && fn.DeclLine() == line && isWrittenWithFunc(fn)
			}
		}
		if hasCode {
			marks.Code = append(marks.Code, line)
		}
		if beginsFunc {
			marks.Funcs = append(marks.Funcs, line)
		}
	}
	slices.Sort(marks.Code)
	slices.Sort(marks.Funcs)
	return marks
}

// isWrittenWithFunc reports whether a function's first line is sure to have "func". In a package that
// imports "C", a literal may be one that cgo has put around a call, to check its pointers.
func isWrittenWithFunc(fn *symbols.Func) bool {
	return !fn.Wrapper && !unwritten().MatchString(fn.Name) && (!places.IsLiteral(fn) || !slices.ContainsFunc(fn.Unit.Funcs(), places.IsCgos))
}
