package inspect

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/locspec"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/inject/trap"
)

// A Location is where a breakpoint goes in one process. It is shared: do not
// change it.
type Location struct {
	File     string
	Line     int
	Function string
	// Places has one entry for each generic or inlined copy of the code.
	Places []trap.Place
	// AgentTests says that the stub cannot test all of the condition, so each hit
	// must be passed to Test.
	AgentTests bool
	// Warning, if not empty, says why the hits may not be those that were asked for.
	Warning string

	// Depths has, for the address of each place, the depth of the frame that was asked for: see target.Thread.
	Depths map[uint64]int

	tests map[uint64]*test // by place, in the symbols' addresses

	needsG bool // as runtime.curg.goid does
}

type resolveKey struct {
	location, condition string
	shift               uint64
}

// maxResolved bounds the locations that one build remembers.
const maxResolved = 1024

// deaths are the locations that stop a process that is about to die.
var deaths = map[string][]string{
	"panic": {"runtime.fatalpanic"},
	"fatal": {"runtime.throw", "runtime.fatal"},
}

// Resolve finds a location: file.go:LINE, a function, function:OFFSET, "panic"
// for one that nothing recovers, or "fatal". The condition may be empty. It reads
// nothing from the process, and fails with a *NotFoundError if the build has no
// such file or function.
func (p *Process) Resolve(location, condition string) (found *Location, err error) {
	if len(location) > MaxExpression {
		return nil, fmt.Errorf("the location has %d bytes, and the limit is %d", len(location), MaxExpression)
	}
	s, err := p.symbols()
	if err != nil {
		return nil, err
	}
	key := resolveKey{strings.TrimSpace(location), strings.TrimSpace(condition), p.shift}
	err = s.use(zeros{}, func() error {
		if found = s.resolved[key]; found != nil {
			return nil
		}
		if found, err = p.resolve(s, key.location, key.condition); err != nil {
			return err
		}
		if len(s.resolved) >= maxResolved {
			clear(s.resolved)
		}
		s.resolved[key] = found
		return nil
	})
	return found, err
}

func (p *Process) resolve(s *symbols, location, condition string) (*Location, error) {
	sites, err := s.findSites(location, func(file string) digest { return p.digest(s, file) })
	if err != nil {
		return nil, err
	}
	first := sites[0].frame.Call
	found := &Location{File: first.File, Line: first.Line, Function: displayName(first.Fn), tests: map[uint64]*test{}, Depths: map[uint64]int{}}
	found.needsG = strings.Contains(condition, "runtime.")
	var e *expression
	if condition != "" {
		if e, err = parseExpression(condition); err != nil {
			return nil, err
		}
	}
	var doubt string
	unsure := false
	for i, site := range sites {
		doubt = cmp.Or(doubt, site.doubt)
		const maxWarmed = 16
		if i < maxWarmed {
			p.scopeAt(s, site).bindings("") // so that the first hit finds them located
		}
		found.Depths[p.toProcess(site.pc)] = site.depth
		place := trap.Place{PC: p.toProcess(site.pc)}
		if e != nil {
			var rest *test
			c := &compiler{e, p.scopeAt(s, site), p.relocation, site}
			if place.Condition, rest, err = c.compileCondition(); err != nil {
				return nil, fmt.Errorf("condition: %w", err)
			}
			unsure = unsure || c.isUnsure(p.digest(s, site.frame.Call.File))
			if rest != nil {
				found.tests[site.pc], found.AgentTests = rest, true
			}
		}
		found.Places = append(found.Places, place)
	}
	var warnings []string
	if doubt != "" {
		warnings = append(warnings, fmt.Sprintf("hits may be missed, false or late, since the compiled %s:%d %s: break on a line near it that makes a call, or %s",
			path.Base(found.File), found.Line, doubt, debugMain))
	}
	if unsure {
		warnings = append(warnings, unsureCondition)
	}
	found.Warning = strings.Join(warnings, "; ")
	return found, nil
}

const unsureCondition = "the condition uses a variable that is unsure, since its host lacks the source. " +
	"If that is assigned more than once, hits may be missed or false: build with `lull build`"

var errLocationForm = errors.New("a location is file.go:LINE, a function such as pkg.Type.Method, panic, or fatal")

// findSites returns at least one site, or an error.
func (s *symbols) findSites(location string, source func(file string) digest) ([]site, error) {
	if names, ok := deaths[location]; ok {
		return s.entrySites(names)
	}
	parsed, _ := locspec.Parse(location)
	spec, ok := parsed.(*locspec.NormalLocationSpec)
	if !ok {
		return nil, fmt.Errorf("cannot break at %q: %w", location, errLocationForm)
	}
	if strings.HasSuffix(spec.Base, ".go") || strings.HasSuffix(spec.Base, ".s") {
		if spec.LineOffset < 1 {
			return nil, fmt.Errorf("%s needs a line: write %s:LINE", location, spec.Base)
		}
		file, err := s.findFile(spec.Base)
		if err != nil {
			return nil, err
		}
		return s.lineSites(file, spec.LineOffset, source(file))
	}
	names, err := s.findFunctions(spec)
	if err != nil {
		return nil, err
	}
	sites, err := s.entrySites(names)
	if err != nil || spec.LineOffset < 1 {
		return sites, err
	}
	file := sites[0].frame.Call.File
	return s.lineSites(file, s.declarationLine(sites[0])+spec.LineOffset, source(file))
}

var initFunction = regexp.MustCompile(`\.init\.\d+$`)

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
	if exact := matches[spec.Base]; exact != nil {
		return exact, nil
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
