package places

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/reader/symbols"
)

// A breakpoint is armed only where each run of its statement, and nothing else, passes.
// A statement that has no such place gives way to one that runs just when it does.

// An inexactError says why a line or a function has no exact place.
type inexactError struct{ why string }

func (e *inexactError) Error() string { return e.why }

var (
	errNoCode    = &inexactError{"has no code"}
	errUndecoded = &inexactError{"is in a function whose instructions cannot all be decoded"}
)

// Unoptimise says how to get back what the optimiser has taken from a function.
func (b *Build) Unoptimise(fn *symbols.Func) string {
	if b.Libraries.OwnsPackage(fn.Package()) {
		return debugMain
	}
	return unoptimiseAll
}

const (
	debugMain = "build with `lull build --debug-main`"
	// A library stays optimised under --debug-main.
	unoptimiseAll = "build with `lull build -gcflags='all=-N -l'`"
)

// IsAnchored reports whether a site needs no assumption about the optimiser. Either its line makes a call in every
// run, or it is the entry of a function that cannot have been inlined with no trace.
func (f Finder) IsAnchored(at Site) bool {
	if at.When != nil {
		return false
	}
	isEntry := at.Func.Inlined == nil && at.Line == at.Func.DeclLine() && !IsLoopBody(at.Func)
	return at.isInEachCopy || isEntry && !callCheck{Finder: f, module: at.Func.Unit.Module}.mayVanish(at.Func)
}

// maxTried bounds the other lines that are tried in place of one.
const maxTried = 12

// Line returns the sites of a line or, failing that, those of its nearest companion and a note that says so.
func (f Finder) Line(file string, line int) (sites []Site, note string, err error) {
	if sites, err = f.exactSites(file, line); !errors.As(err, new(*inexactError)) {
		return sites, "", err
	}
	name, companions := path.Base(file), f.Source(file).companions(line)
	for _, other := range companions[:min(len(companions), maxTried)] {
		if sites, errOther := f.exactSites(file, other); errOther == nil {
			return sites, fmt.Sprintf("%s:%d %v, so the breakpoint is on line %d, which runs just as often", name, line, err, other), nil
		}
	}
	if sites := f.branchSites(file, line); sites != nil {
		return sites, "", nil
	}
	advice := ""
	switch {
	case errors.Is(err, errNoCode), errors.Is(err, errUndecoded):
	case f.Source(file).IsMissing && isCode(file) && !strings.Contains(err.Error(), "lacks the source"):
		advice = ", and its host lacks the source that would show a line that runs as often: build with `lull build`"
	case f.Libraries.Contains(file):
		advice = ", so its hits could be missed or false: " + unoptimiseAll
	default:
		advice = ", so its hits could be missed or false: " + debugMain
	}
	if nearest := f.nearestExact(file, line); nearest != 0 {
		advice += fmt.Sprintf("; did you mean %s:%d?", name, nearest)
	}
	return nil, "", fmt.Errorf("%s:%d %w%s", name, line, err, advice)
}

func (f Finder) exactSites(file string, line int) ([]Site, error) {
	return f.inEachModule(func(module *symbols.Module) ([]Site, error) { return f.lineSites(module, file, line) })
}

// inEachModule gathers sites. A plugin has a copy of each package that it shares with the executable, and either may run.
func (b *Build) inEachModule(find func(*symbols.Module) ([]Site, error)) (all []Site, _ error) {
	for _, module := range b.Table.Modules {
		sites, err := find(module)
		if err != nil && !errors.Is(err, errNoCode) {
			return nil, err
		}
		all = append(all, sites...)
	}
	if len(all) == 0 {
		return nil, errNoCode
	}
	return all, nil
}

// nearestExact returns a line near another that can have a breakpoint, or zero.
func (f Finder) nearestExact(file string, line int) int {
	var lines []int
	for _, module := range f.Table.Modules {
		lines = slices.AppendSeq(lines, maps.Keys(module.RowsIn(file)))
	}
	distance := func(n int) int { return max(2*(n-line), 2*(line-n)+1) }
	slices.SortFunc(lines, func(a, b int) int { return distance(a) - distance(b) })
	lines = slices.Compact(lines)
	if guard := f.Source(file).guardOf(line); guard != 0 {
		lines = slices.Insert(lines, 0, guard)
	}
	for _, other := range lines[:min(len(lines), maxTried)] {
		if _, err := f.exactSites(file, other); err == nil {
			return other
		}
	}
	return 0
}

// checkCopies fails if some copy of the sites' code runs with no site in it.
func (f Finder) checkCopies(sites []Site) error {
	for _, at := range sites {
		if at.doubt != "" {
			return &inexactError{at.doubt}
		}
	}
	// A call is left out only of a copy that cannot reach it.
	if !slices.ContainsFunc(sites, func(at Site) bool { return !at.isInEachCopy }) {
		return nil
	}
	if f.lacksCopies(sites) || slices.ContainsFunc(sites, f.isInVanishingLiteral) {
		if strings.Contains(sites[0].Func.Name, "go.shape.") {
			return &inexactError{"has no code for some of its type arguments, or in some of the places where it is inlined"}
		}
		return &inexactError{"has no code in some of the places where it is inlined"}
	}
	return f.checkCalls(sites[0])
}

// lacksCopies reports whether the sites' function has a copy, inlined or not, that has none of them.
func (f Finder) lacksCopies(sites []Site) bool {
	has, named := map[*symbols.Func]bool{}, map[string]*symbols.Func{}
	for _, at := range sites {
		has[at.Func], named[at.Func.Name] = true, at.Func
	}
	lacks := func(other *symbols.Func) bool { return !has[other] }
	for _, fn := range named {
		if slices.ContainsFunc(fn.InstancesOfAnyShape(), lacks) {
			return true
		}
	}
	return IsLiteral(sites[0].Func) && slices.ContainsFunc(f.renamedCopies(sites[0]), lacks)
}

// renamedCopies returns the copies of a site's literal that have code on any of its lines. A literal gets a
// new name wherever the function around it is inlined, so only its place in the source tells them.
func (f Finder) renamedCopies(at Site) (copies []*symbols.Func) {
	first, last := at.Func.DeclLine(), at.Line
	for _, call := range f.Function(at.Func.Compiled()).innermost {
		if call.Func == at.Func && call.File == at.File {
			last = max(last, call.Line)
		}
	}
	for line := first + 1; first > 0 && line <= last; line++ {
		for _, compiled := range f.functionsOn(at.Func.Unit.Module, at.File, line) {
			for _, instance := range append([]*symbols.Func{compiled}, compiled.Inlines()...) {
				if instance.Unit.Optimised && IsLiteral(instance) && instance.DeclLine() == first && instance.File() == at.File && startOf(instance) != 0 {
					copies = append(copies, instance)
				}
			}
		}
	}
	return copies
}

// Entries returns the sites at which some functions begin.
func (f Finder) Entries(names []string) ([]Site, error) {
	name := names[0]
	sites, err := f.inEachModule(func(module *symbols.Module) ([]Site, error) {
		sites, err := f.entrySites(module, names)
		if len(sites) == 0 {
			return nil, cmp.Or[error](err, errNoCode)
		}
		name = sites[0].Func.Name
		return sites, f.checkCopies(sites)
	})
	advice := f.Unoptimise(f.Table.Func(names[0]))
	switch {
	case errors.Is(err, errNoCode):
		return nil, fmt.Errorf("%s has no code of its own left: %s", strings.Join(names, " or "), advice)
	case err != nil:
		return nil, fmt.Errorf("%s %w, so its hits could be missed or false: break where it is called, or %s", symbols.DisplayName(name), err, advice)
	}
	return sites, nil
}

// Declaration returns where the first of some functions that has any code is declared.
func (b *Build) Declaration(names []string) (file string, line int, found bool) {
	for _, module := range b.Table.Modules {
		if instances := b.instancesOf(module, names); len(instances) > 0 {
			return instances[0].File(), instances[0].DeclLine(), true
		}
	}
	return "", 0, false
}
