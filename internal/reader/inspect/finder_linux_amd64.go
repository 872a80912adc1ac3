package inspect

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/locspec"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/token"
)

// A finder turns a location into sites.
type finder struct {
	*symbols
	source func(file string) digest
}

// A placement is the sites of a location, of which there is at least one.
type placement struct {
	sites     []site
	statement string // see Location.Statement
	note      string // says why they are not on the line that was asked for
}

// failures are the locations that stop a process that is about to die, or to fail a request.
var failures = map[string][]string{
	"panic":         {"runtime.fatalpanic"},
	"handler-panic": {token.PanicFunction},
	"fatal":         {"runtime.throw", "runtime.fatal"},
}

var errLocationForm = errors.New("a location is file.go:LINE, a function such as pkg.Type.Method, panic, handler-panic, or fatal")

// find takes a location as its user wrote it, or as Pinned returned it.
func (f finder) find(pinned string) (placement, error) {
	location, pin := unpin(pinned)
	if len(location) > expr.MaxSource {
		return placement{}, fmt.Errorf("the location has %d bytes, and the limit is %d", len(location), expr.MaxSource)
	}
	if names, ok := failures[location]; ok {
		if names[0] == token.PanicFunction && f.function(names[0]) == nil {
			return placement{}, fmt.Errorf("%s needs a program that this version's `lull build` has built; runtime.gopanic stops at every panic", location)
		}
		return f.placeFunction(names)
	}
	parsed, _ := locspec.Parse(location)
	spec, ok := parsed.(*locspec.NormalLocationSpec)
	if at := strings.LastIndex(location, ":"); !ok && at > 0 { // Delve takes a leading slash for a pattern
		if parsed, _ = locspec.Parse("file" + location[at:]); parsed != nil {
			if spec, ok = parsed.(*locspec.NormalLocationSpec); ok {
				spec.Base, spec.FuncBase = location[:at], nil
			}
		}
	}
	if !ok {
		return placement{}, fmt.Errorf("cannot break at %q: %w", location, errLocationForm)
	}
	if f.namesFile(spec.Base) {
		if spec.LineOffset < 1 {
			return placement{}, fmt.Errorf("%s needs a line: write %s:LINE", location, spec.Base)
		}
		file, err := f.findFile(spec.Base, pin)
		if err != nil {
			return placement{}, err
		}
		return f.findLine(file, spec.LineOffset, pin, f.closeness(spec.Base, file))
	}
	names, err := f.findFunctions(spec)
	if err != nil {
		return placement{}, err
	}
	if spec.LineOffset < 1 {
		return f.placeFunction(names)
	}
	f.symbols = f.moduleOf(f.function(names[0]))
	sites, _ := f.entrySites(names)
	if len(sites) == 0 {
		return f.placeFunction(names) // for its error
	}
	first := sites[0].frame.Call
	return f.findLine(first.File, f.declarationLine(instanceOf(first.Fn))+spec.LineOffset, pin, 0)
}

// namesFile tells a file from a function. A //line comment can give a file any name.
func (f finder) namesFile(name string) bool {
	base := path.Base(strings.ReplaceAll(name, `\`, "/"))
	return strings.HasSuffix(name, ".go") || strings.HasSuffix(name, ".s") || strings.HasPrefix(name, "/") ||
		f.function(name) == nil && slices.ContainsFunc(f.info.Sources, func(file string) bool { return path.Base(file) == base })
}

// findLine places a line, or the statement that was on it when the breakpoint was set.
func (f finder) findLine(file string, line int, pin pin, closeness int) (found placement, err error) {
	known, err := pin.in(f.lastingName(file), closeness)
	if known != nil {
		line, err = f.follow(*known, file)
	} else if err == nil && len(pin.Own) > 0 {
		line, err = f.followOwn(pin.Own[0], file)
	}
	if err != nil {
		return found, err
	}
	if found, err = f.placeLine(file, line); err != nil {
		return found, err
	}
	notes := []string{found.note}
	if known == nil {
		known = new(f.statementAt(file, line, found.sites[0]))
		known.Closeness = closeness
	} else if line != known.Line {
		notes = append(notes, fmt.Sprintf("its statement has moved from line %d to %d", known.Line, line))
	}
	if len(pin.Own) > 0 && known.Sum != "" && pin.Own[0].Sum != known.Sum {
		notes = append(notes, fmt.Sprintf("your copy of %s %s: its line %d is taken for the build's line %d", path.Base(file), api.OtherCopy, pin.Own[0].Line, known.Line))
	}
	found.statement, found.note = encodeStatements(*known), strings.TrimPrefix(strings.Join(notes, "; "), "; ")
	return found, nil
}

var initFunction = regexp.MustCompile(`\.init\.\d+$`)

// plainName spells a method the same whether or not its receiver is a pointer.
var plainName = strings.NewReplacer("(*", "", ")", "")

// findFunctions returns the functions that a name means: one, or the copies of a
// generic one, or a package's init functions.
func (s *symbols) findFunctions(spec *locspec.NormalLocationSpec) ([]string, error) {
	wantInit := spec.FuncBase != nil && spec.FuncBase.BaseName == "init"
	matches := map[string][]string{} // by the name that a user would write
	for name, fns := range s.info.LookupFunc() {
		if spec.FuncBase != nil && !strings.Contains(name, spec.FuncBase.BaseName) || s.function(name) == nil {
			continue
		}
		written := fns[0].NameWithoutTypeParams()
		if wantInit {
			if strings.HasSuffix(written, ".init") && fns[0].ReceiverName() == "" {
				continue // the compiler's own, which sets the package's variables
			}
			written = initFunction.ReplaceAllString(written, ".init")
		}
		if hasPathSuffix(written, spec.Base) || spec.FuncBase != nil && spec.FuncBase.Match(&proc.Function{Name: written}, s.info.PackageMap) {
			matches[written] = append(matches[written], name)
		}
	}
	for written, names := range matches {
		if plainName.Replace(written) == plainName.Replace(spec.Base) {
			return names, nil
		}
	}
	switch names := preferOwn(slices.Collect(maps.Keys(matches)), func(written string) bool { return s.isLibrary(matches[written][0]) }); len(names) {
	case 0:
		return nil, &NotFoundError{fmt.Sprintf("the build has no function %s%s", spec.Base, s.hintFunction(spec.Base))}
	case 1:
		return matches[names[0]], nil
	default:
		return nil, ambiguous(spec.Base, names, "give its package and type")
	}
}

func (s *symbols) isLibrary(function string) bool {
	switch fn := s.function(function); {
	case fn.Entry != 0:
		return s.libraries.contains(s.fileOf(fn))
	default:
		return !s.libraries.ownsPackage(fn.PackageName())
	}
}

func (s *symbols) hintFunction(name string) string {
	var candidates []string
	for full, fns := range s.info.LookupFunc() {
		if s.libraries.ownsPackage(fns[0].PackageName()) && s.function(full) != nil {
			written := fns[0].NameWithoutTypeParams()
			candidates = append(candidates, written[strings.LastIndex(written, "/")+1:], fns[0].BaseName())
		}
	}
	return suggest.Hint(name[strings.LastIndex(name, "/")+1:], candidates)
}
