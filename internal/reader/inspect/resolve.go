package inspect

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token"
)

// A Location is where a breakpoint goes in one process. It is shared: do not
// change it.
type Location struct {
	File     string
	Line     int
	Function string
	// Statement identifies the line across builds: see source.Agree. It is empty for a function.
	Statement string
	// Note, if not empty, says why Line is not the one that was asked for.
	Note string
	// Ahead says that some places only lead into the line, as a branch does: see target.Thread.Line.
	Ahead bool
	// Places has one entry for each generic or inlined copy of the code.
	Places []trap.Place
	// AgentTests says that the stub cannot test all of the condition, so each hit
	// must be passed to Test.
	AgentTests bool
	// Warning, if not empty, says why the hits may not be those that were asked for.
	Warning string
	// WhySlow, if not empty, says why the stub cannot read the message at some place.
	WhySlow string

	// Depths has, for the address of each place, the depth of the frame that was asked for: see target.Thread.
	Depths map[uint64]int
	// Functions has, by address, the function of each place that is not in Function.
	Functions map[uint64]string
	// Lines has, by address, the file and line of each place that is not at File and Line.
	Lines map[uint64]hostapi.SourceLine

	// Tests has, for the address of each place, the part of the condition that Test evaluates.
	Tests map[uint64]string
	// Sure has, for some of those, code that is true only if that part is.
	Sure map[uint64]*cond.Expr
	// Needs has, likewise, what a copy of the process must hold for that and for a logpoint's message.
	Needs map[uint64]image.Needs
}

type resolveKey struct {
	location, condition, message string
	relocation                   string
}

// maxResolved bounds the locations that one build remembers.
const maxResolved = 1024

// Resolve finds a location: file.go:LINE, a function, function:OFFSET, "panic"
// for one that nothing recovers, or "fatal". The condition may be empty. It reads
// nothing from the process, and fails with a *source.NotFoundError if the build has no
// such file or function.
func (p *Process) Resolve(location, condition string) (*Location, error) {
	return p.ResolveLog(location, condition, "")
}

// ResolveLog is Resolve for a breakpoint that may have a message.
func (p *Process) ResolveLog(location, condition, message string) (found *Location, err error) {
	defer recoverInto(&err)
	s, err := p.tables()
	if err != nil {
		return nil, err
	}
	key := resolveKey{strings.TrimSpace(location), strings.TrimSpace(condition), message, p.Key()}
	if found, ok := s.resolved.Load(key); ok {
		return found, nil
	}
	if found, err = p.resolve(s, key.location, key.condition, message); err == nil && !p.host.Unasked {
		s.resolved.Store(key, found)
	}
	return found, err
}

func (p *Process) resolve(s *tables, location, condition, message string) (*Location, error) {
	parts, err := expr.ParseMessage(message)
	if err != nil {
		return nil, err
	}
	placed, err := p.finder(s).Find(location)
	if err != nil {
		return nil, err
	}
	sites := placed.Sites
	first := sites[0].Call
	found := &Location{File: first.File, Line: first.Line, Function: symbols.DisplayName(first.Func.Name), Tests: map[uint64]string{}, Sure: map[uint64]*cond.Expr{}, Needs: map[uint64]image.Needs{}, Depths: map[uint64]int{}, Functions: map[uint64]string{}}
	found.Statement, found.Note, found.Lines = placed.Statement, placed.Note, map[uint64]hostapi.SourceLine{}
	hasComputedKey := false
	var inferred inferences
	for i, site := range sites {
		inferred.line = inferred.line || p.isLineInferred(s, site)
		place := trap.Place{PC: p.ToProcess(site.PC)}
		const maxWarmed = 16
		if i < maxWarmed {
			scope := p.scopeAt(s, site)
			scope.bindings() // so that the first hit finds them located
			place.ContextMethods, place.Context = scope.contextCode()
			place.JobContext = scope.jobContextCode()
		}
		found.Depths[place.PC] = site.Depth
		if name := symbols.DisplayName(site.Func.Name); name != found.Function {
			found.Functions[place.PC] = name
		}
		if site.File != found.File || site.Line != found.Line {
			found.Lines[place.PC] = hostapi.SourceLine{File: site.File, Line: site.Line}
		}
		if condition != "" {
			compiled, err := p.conditionAt(s, site, condition)
			if err != nil {
				return nil, fmt.Errorf("condition: %w", err)
			}
			if place.Condition = compiled.Code; compiled.Rest != "" {
				found.Tests[place.PC], found.AgentTests = compiled.Rest, true
			}
			place.MayBeFreed = p.scopeAt(s, site).mayBeFreedCode(condition)
			inferred.condition = inferred.condition || compiled.Inferred
			if compiled.Sure != nil {
				found.Sure[place.PC] = compiled.Sure
			}
		}
		if found.Tests[place.PC] != "" || len(parts) > 1 {
			sources := []string{found.Tests[place.PC]}
			for _, part := range parts {
				sources = append(sources, part.Source)
			}
			scope := p.scopeAt(s, site).typed()
			found.Needs[place.PC] = scope.Needs(sources...)
			hasComputedKey = hasComputedKey || scope.HasComputedKey(found.Tests[place.PC])
		}
		switch {
		case message == "":
		case site.Func.Name == token.ErrorFunction:
			found.WhySlow = "its hits also show the error's text"
		case found.Tests[place.PC] != "":
			found.WhySlow = "its condition needs a reader"
		default:
			if place.Message, err = p.scopeAt(s, site).compileMessage(parts); err != nil {
				found.WhySlow = err.Error()
			}
		}
		if found.Ahead = found.Ahead || site.Ahead; site.When != nil {
			place.Condition = cond.And(site.When, cmp.Or(place.Condition, cond.Const(1)))
		}
		found.Places = append(found.Places, place)
	}
	found.Warning = strings.Trim(found.Note+"; "+inferred.warning(s.places.Unoptimise(first.Func)), "; ")
	if slices.ContainsFunc(sites, func(site places.Site) bool { return site.MayBeLate }) {
		found.Warning = strings.TrimPrefix(found.Warning+"; "+lateWarning, "; ")
	}
	if hasComputedKey {
		found.Warning = strings.TrimPrefix(found.Warning+"; "+computedKeyWarning, "; ")
	}
	return found, nil
}

const computedKeyWarning = "its condition works out a key, so unless it stops the fleet it needs a map that is small enough to copy whole; " +
	"with a larger map its passes are listed as undecided, so put the key in a variable"
