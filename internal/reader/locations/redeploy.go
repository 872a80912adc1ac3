package locations

import (
	"fmt"
	"path"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/reader/symbols"
)

// statementAt describes a line that has sites, for other builds.
func (f Finder) statementAt(file string, line int, at places.Site) source.Statement {
	found := f.Digest(file).StatementOn(line)
	found.File = f.lastingName(file)
	fn := at.Func.Compiled()
	found.Function, found.Offset = fn.Name, line-f.firstLineIn(fn, file)
	found.Shape = f.shapeOf(fn, file)
	return found
}

// follow returns the line that a statement of another build has in this one.
func (f Finder) follow(known source.Statement, file string) (int, error) {
	digest := f.Digest(file)
	why := "was changed or removed, or is now one of several that look alike"
	switch {
	case digest.Sum != "" && digest.Sum == known.Sum:
		return known.Line, nil
	case digest.Lines != nil && known.HasWording():
		if line := digest.LineOf(known); line != 0 {
			return line, nil
		}
	default:
		for _, fn := range f.Table.FuncsNamed(known.Function) {
			if fn.Entry != 0 && f.shapeOf(fn, file) == known.Shape {
				return f.firstLineIn(fn, file) + known.Offset, nil
			}
		}
		why = "is in code that has changed, and the build does not show where it went"
	}
	return 0, fmt.Errorf("the statement that was at %s:%d when the breakpoint was set %s: set it again for this build", path.Base(file), known.Line, why)
}

// followOrOther is follow, but a build that lacks the statement may have one of its Others.
func (f Finder) followOrOther(known source.Statement, file string) (line int, isOther bool, err error) {
	line, err = f.follow(known, file)
	if err == nil {
		return line, false, nil
	}
	for _, other := range known.Others {
		if line, errOther := f.follow(other, file); errOther == nil {
			return line, true, nil
		}
	}
	return 0, false, err
}

// followOwn returns the line that a statement of the user's copy of a file has in the build.
func (f Finder) followOwn(own source.Statement, file string) (int, error) {
	digest := f.Digest(file)
	if digest.Sum == own.Sum || digest.Lines == nil {
		return own.Line, nil
	}
	if line := digest.LineOf(own); line != 0 {
		return line, nil
	}
	return 0, fmt.Errorf("your copy of %s %s, and its line %d is no statement that the build has", path.Base(file), api.OtherCopy, own.Line)
}

// firstLineIn returns the first of a file's lines that has code in a function.
func (b *Build) firstLineIn(fn *symbols.Func, file string) (first int) {
	for line, rows := range fn.Unit.Module.RowsIn(file) {
		for _, r := range rows {
			if fn.Entry <= r.PC && r.PC < fn.End && (first == 0 || line < first) {
				first = line
			}
		}
	}
	return first
}
