package locations

import (
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/token"
)

// Sites returns what puts breakpoints on the build's lines.
func (f Finder) Sites() places.Finder {
	return places.Finder{Build: f.Build.Build, Calls: f.callsIn, Source: func(file string) places.Source {
		found := f.Digest(file)
		return places.Source{Placings: found.Placings, IsMissing: found.IsMissing()}
	}}
}

// callsIn returns a file's CallGraph, which it keeps for longer than a digest lasts.
func (f Finder) callsIn(file string) (calls places.CallGraph, known bool) {
	if calls, known = f.calls.Load(file); known {
		return calls, calls.Calls != nil
	}
	if annotations := f.Annotations[f.moduleWith(file)]; annotations.IsEmpty() {
		calls = f.Digest(file).CallGraph
	} else if calls = annotations.Calls(file); calls.Calls == nil {
		calls.Calls = map[string][][2]int{}
	}
	if !f.Host.Unasked {
		f.calls.Store(file, calls)
	}
	return calls, calls.Calls != nil
}

// A Placement is the sites of a location, of which there is at least one.
type Placement struct {
	Sites     []places.Site
	Statement string // identifies the line across builds, and is empty for a function
	Note      string // says why they are not on the line that was asked for
}

// failures are the locations that stop a process that is about to die, or to fail a request.
var failures = map[string][]string{
	"panic":         {"runtime.fatalpanic"},
	"handler-panic": {token.PanicFunction},
	"error":         {token.ErrorFunction},
	"fatal":         {"runtime.throw", "runtime.fatal"}, // and fatalSignals
}

var errLocationForm = errors.New("a location is file.go:LINE, a function such as pkg.Type.Method, error, panic, handler-panic, or fatal")

// Find takes a location as its user wrote it, or as source.Pinned returned it.
func (f Finder) Find(pinned string) (Placement, error) {
	location, pin := source.Unpin(pinned)
	if len(location) > expr.MaxSource {
		return Placement{}, fmt.Errorf("the location has %d bytes, and the limit is %d", len(location), expr.MaxSource)
	}
	if names, ok := failures[location]; ok {
		if names[0] == token.PanicFunction && f.Table.Func(names[0]) == nil {
			return Placement{}, fmt.Errorf("%s needs a program that this version's `lull build` has built; runtime.gopanic stops at every panic", location)
		}
		if names[0] == token.ErrorFunction && f.Table.Func(names[0]) == nil {
			return Placement{}, &source.NotFoundError{Message: "error needs a program that this version's `lull build` has built, with a server of net/http, gRPC or fasthttp"}
		}
		if location == "fatal" {
			return f.placeFatal(names)
		}
		return f.placeFunction(names)
	}
	name, line, ok := splitLocation(location)
	if !ok {
		return Placement{}, fmt.Errorf("cannot break at %q: %w", location, errLocationForm)
	}
	if f.namesFile(name) {
		if line < 1 {
			return Placement{}, fmt.Errorf("%s needs a line: write %s:LINE", location, name)
		}
		file, err := f.findFile(name, pin)
		if err != nil {
			return Placement{}, err
		}
		return f.findLine(file, line, pin, f.closeness(name, file))
	}
	names, err := f.findFunctions(name)
	if err != nil {
		return Placement{}, err
	}
	if line < 1 {
		return f.placeFunction(names)
	}
	file, first, ok := f.Declaration(names)
	if !ok {
		return f.placeFunction(names) // for its error
	}
	return f.findLine(file, first+line, pin, 0)
}

func (f Finder) placeFunction(names []string) (found Placement, err error) {
	found.Sites, err = f.Sites().Entries(names)
	for i, site := range found.Sites {
		found.Sites[i] = f.afterTaking(site)
	}
	return found, err
}

// afterTaking moves the site at a function's start to where that has taken its message, if it is given one. Until then it works for no request.
func (f Finder) afterTaking(site places.Site) places.Site {
	took := f.Table.Func(token.TookFunction)
	if took == nil || site.Func != f.Table.FuncAt(site.PC) {
		return site
	}
	for _, call := range f.Machine.Outline(site.Func).Calls {
		if call.Target == took.Entry {
			return places.Site{PC: call.PC, Call: site.Call}
		}
	}
	return site
}

// splitLocation takes the number off the end of a location, if it has one. A path of Windows has a colon of its own.
func splitLocation(location string) (name string, line int, ok bool) {
	at := strings.LastIndex(location, ":")
	if at < 0 {
		_, err := strconv.ParseInt(location, 0, 64)
		isPattern := strings.HasPrefix(location, "/") && strings.HasSuffix(location, "/")
		return location, 0, location != "" && err != nil && !isPattern && !strings.ContainsAny(location[:1], "+-*")
	}
	line, err := strconv.Atoi(location[at+1:])
	return location[:at], line, err == nil && line >= 0
}

// namesFile tells a file from a function. A //line comment can give a file any name.
func (f Finder) namesFile(name string) bool {
	base := path.Base(strings.ReplaceAll(name, `\`, "/"))
	return strings.HasSuffix(name, ".go") || strings.HasSuffix(name, ".s") || strings.HasPrefix(name, "/") ||
		f.Table.Func(name) == nil && len(f.Table.FilesNamed(base)) > 0
}

// findLine places a line, or the statement that was on it when the breakpoint was set.
func (f Finder) findLine(file string, line int, pin source.Pin, closeness int) (found Placement, err error) {
	known, err := pin.In(f.programName(), f.lastingName(file), closeness)
	for i := 0; known == nil && !pin.AnyGroup && i < len(pin.Statements); i++ {
		if _, errFollow := f.follow(pin.Statements[i], file); errFollow == nil { // it is that program by another name
			known, err = &pin.Statements[i], nil
		}
	}
	isOther := false
	if known != nil {
		line, isOther, err = f.followOrOther(*known, file)
	} else if err == nil && len(pin.Own) > 0 {
		line, err = f.followOwn(pin.Own[0], file)
	}
	if err != nil {
		return found, err
	}
	if found.Sites, found.Note, err = f.Sites().Line(file, line); err != nil {
		return found, err
	}
	notes := []string{found.Note}
	if known == nil {
		known = new(f.statementAt(file, line, found.Sites[0]))
		known.Program, known.Closeness = f.programName(), closeness
	} else if isOther {
		notes = append(notes, "the group's builds differ there, so it is at the statement that each has on that line")
	} else if line != known.Line {
		notes = append(notes, fmt.Sprintf("its statement has moved from line %d to %d", known.Line, line))
	}
	if len(pin.Own) > 0 && !isOther && known.Sum != "" && pin.Own[0].Sum != known.Sum {
		notes = append(notes, fmt.Sprintf("your copy of %s %s: its line %d is taken for the build's line %d", path.Base(file), api.OtherCopy, pin.Own[0].Line, known.Line))
	}
	found.Statement, found.Note = source.Encode(*known), strings.TrimPrefix(strings.Join(notes, "; "), "; ")
	return found, nil
}
