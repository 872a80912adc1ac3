package inspect

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

// A breakpoint is armed only where each run of its statement, and nothing else, passes.
// A statement that has no such place gives way to one that runs just when it does.

// An inexactError says why a line or a function has no exact place.
type inexactError struct{ why string }

func (e *inexactError) Error() string { return e.why }

var errNoCode = &inexactError{"has no code"}

// maxTried bounds the other lines that are tried in place of one.
const maxTried = 12

// placeLine returns the sites of a line or, failing that, of its nearest companion.
func (f finder) placeLine(file string, line int) (placement, error) {
	sites, err := f.exactSites(file, line)
	if !errors.As(err, new(*inexactError)) {
		return placement{sites: sites}, err
	}
	name, companions := path.Base(file), f.source(file).companions(line)
	for _, other := range companions[:min(len(companions), maxTried)] {
		if sites, errOther := f.exactSites(file, other); errOther == nil {
			return placement{sites: sites, note: fmt.Sprintf("%s:%d %v, so the breakpoint is on line %d, which runs just as often", name, line, err, other)}, nil
		}
	}
	if sites := f.branchSites(file, line); sites != nil {
		return placement{sites: sites}, nil
	}
	advice := ""
	switch {
	case errors.Is(err, errNoCode):
	case f.source(file).Sum == "" && !strings.Contains(err.Error(), "lacks the source"):
		advice = ", and its host lacks the source that would show a line that runs as often: build with `lull build`"
	default:
		advice = ", so its hits could be missed or false: " + debugMain
	}
	if nearest := f.nearestExact(file, line); nearest != 0 {
		advice += fmt.Sprintf("; did you mean %s:%d?", name, nearest)
	}
	return placement{}, fmt.Errorf("%s:%d %w%s", name, line, err, advice)
}

func (f finder) exactSites(file string, line int) ([]site, error) {
	return f.inEachModule(func(in finder) ([]site, error) { return in.lineSites(file, line) })
}

// nearestExact returns a line near another that can have a breakpoint, or zero.
func (f finder) nearestExact(file string, line int) int {
	distance := func(n int) int { return max(2*(n-line), 2*(line-n)+1) }
	lines := slices.SortedFunc(maps.Keys(f.moduleWith(file).rowsIn(file)), func(a, b int) int { return distance(a) - distance(b) })
	if guard := f.source(file).guardOf(line); guard != 0 {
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
func (f finder) checkCopies(sites []site) error {
	for _, at := range sites {
		if at.doubt != "" {
			return &inexactError{at.doubt}
		}
	}
	// A call is left out only of a copy that cannot reach it.
	if !slices.ContainsFunc(sites, func(at site) bool { return !at.lasting }) {
		return nil
	}
	if f.lacksCopies(sites) {
		return &inexactError{"has no code in some of the places where it is inlined"}
	}
	return f.checkCalls(sites[0])
}

// placeFunction returns the sites at which some functions begin.
func (f finder) placeFunction(names []string) (placement, error) {
	var first site
	sites, err := f.inEachModule(func(in finder) ([]site, error) {
		sites, err := in.entrySites(names)
		if len(sites) == 0 {
			return nil, cmp.Or[error](err, errNoCode)
		}
		first = sites[0]
		return sites, in.checkCopies(sites)
	})
	if errors.Is(err, errNoCode) {
		return placement{}, fmt.Errorf("%s has no code of its own left: %s", strings.Join(names, " or "), debugMain)
	}
	if errors.As(err, new(*inexactError)) {
		err = fmt.Errorf("%s %w, so its hits could be missed or false: break where it is called, or %s", displayName(first.frame.Call.Fn), err, debugMain)
	}
	return placement{sites: sites}, err
}
