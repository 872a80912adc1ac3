package inspect

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
)

var truthPackages = flag.String("truth.packages", "net/url,encoding/csv", "the standard packages whose variables are checked")

// statementLines returns, as locations, the lines of some packages that begin one simple statement.
func statementLines(packages string) (locations []string) {
	list := exec.Command("go", append([]string{"list", "-f", "{{range .GoFiles}}{{$.Dir}}/{{.}} {{end}}"}, strings.Split(packages, ",")...)...)
	for _, name := range strings.Fields(string(must.Get(list.Output()))) {
		files, begun := token.NewFileSet(), map[int][]ast.Stmt{}
		for node := range ast.Preorder(must.Get(parser.ParseFile(files, name, nil, 0))) {
			if s, ok := node.(ast.Stmt); ok {
				if _, isBlock := s.(*ast.BlockStmt); !isBlock {
					begun[files.Position(s.Pos()).Line] = append(begun[files.Position(s.Pos()).Line], s)
				}
			}
		}
		for _, line := range slices.Sorted(maps.Keys(begun)) {
			switch begun[line][0].(type) {
			case *ast.AssignStmt, *ast.ExprStmt, *ast.IfStmt, *ast.ReturnStmt, *ast.IncDecStmt:
				if len(begun[line]) == 1 {
					locations = append(locations, fmt.Sprint(name, ":", line))
				}
			}
		}
	}
	return locations
}

// A visit is one frame at one of the first hits of a line.
type visit struct {
	location   string
	path       string // the lines of the whole stack, which tell apart the hits of a recursion
	hit, depth int
}

// A tour is what one run of a program showed.
type tour struct {
	hits   map[string]int
	frames map[visit]reading
}

func takeTour(t *testing.T, program string, locations []string) tour {
	const readHits, countedHits, readFrames = 4, 200, 3
	x, seen, armed := startProgram(t, program, ""), tour{map[string]int{}, map[visit]reading{}}, map[uint32]string{}
	for _, location := range locations {
		file, number, _ := strings.Cut(location, ":")
		if s, line := must.Get(x.tables()), must.Get(strconv.Atoi(number)); len(s.table.Modules[0].RowsIn(file)[line])+len(s.table.Modules[0].InlinedOn(file, line)) == 0 {
			continue // it would be refused, after a slow search for a hint
		}
		if found, err := x.Resolve(location, ""); err == nil && found.Note == "" {
			x.ids++
			x.Bind(x.ids, found)
			armed[x.ids] = location
			_ = x.traps.Arm(trap.Breakpoint{ID: x.ids, Places: found.Places, Mode: trap.Stop}) // a refused line has no hits
		}
	}
	x.send()
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		location := armed[hit.Breakpoint]
		switch seen.hits[location]++; {
		case seen.hits[location] <= readHits:
			frames := must.Get(x.AtHit(hit, api.Detail{})).Frames
			var path strings.Builder
			for _, frame := range frames {
				fmt.Fprint(&path, frame.Line, " ")
			}
			for depth, frame := range frames[:min(len(frames), readFrames)] {
				if frame.Gap == "" {
					r := reading{line: frame.Line, function: frame.Function, lull: map[string]string{}}
					flattenPortable(must.Get(x.Locals(frame.Place)), r.lull)
					seen.frames[visit{location, path.String(), seen.hits[location], depth}] = r
				}
			}
		case seen.hits[location] == countedHits:
			must.Succeed(t, x.traps.Disarm(hit.Breakpoint))
			seen.hits[location] = -countedHits // so that it is not compared
		}
		if len(x.queue) > 0 && x.queue[0].Park == hit.Park { // two lines begin at one instruction
			x.traps.Release(hit)
		} else {
			x.release(hit)
		}
	}
	return seen
}

var portable = regexp.MustCompile(`^(\(\w+\) )?(-?\d{1,10}(\.\d+)?$|true$|false$|".*|\[\]\S+ len: \d+|\S+ nil$|nil$)`)

// flattenPortable keeps what does not depend on addresses, nor on when a store to the heap happens.
func flattenPortable(list []api.Variable, into map[string]string) {
	for _, v := range list {
		switch {
		case v.Unavailable || v.Expr == "" || strings.HasSuffix(v.Type, "uintptr") || strings.HasPrefix(v.Type, "[") && !strings.HasPrefix(v.Type, "[]"):
		case portable.MatchString(v.Value):
			into[v.Expr] = portable.FindString(v.Value)
		case strings.HasPrefix(v.Type, "*") || strings.Contains(v.Value, ") ") && !strings.Contains(v.Value, "{"):
			into[v.Expr] = "not nil"
		case !v.Indexed && !strings.Contains(v.Value, "(*"):
			flattenPortable(v.Children, into)
		}
	}
}

// Code that was not written for this test, read at the start of its lines and in its
// calls. A line is compared if it has as many hits in both builds, and a value if two
// runs of the unoptimised build agree on it.
func TestLibraryValuesMatchTheUnoptimisedBuild(t *testing.T) {
	t.Parallel()
	var unoptimised []string
	for name := range strings.SplitSeq(*truthPackages, ",") {
		unoptimised = append(unoptimised, "-gcflags="+name+"=-N -l")
	}
	dir, locations := filepath.Join("testdata", "stock"), statementLines(*truthPackages)
	plain := buildTruth(t, dir, unoptimised...)
	truth, again, got := takeTour(t, plain, locations), takeTour(t, plain, locations), takeTour(t, buildTruth(t, dir), locations)
	var lull score
	for at, want := range truth.frames {
		frame, hits := got.frames[at], truth.hits[at.location]
		inPackages := slices.ContainsFunc(strings.Split(*truthPackages, ","), func(name string) bool { return strings.HasPrefix(want.function, name+".") })
		if hits < 0 || got.hits[at.location] != hits || frame.function != want.function || frame.line != want.line || !inPackages {
			continue
		}
		for expr, value := range want.lull {
			if again.frames[at].lull[expr] != value {
				continue
			}
			if lull.add(frame.lull, expr, value) {
				t.Errorf("%s:%d, at hit %d of %s: %s is %s, want %s", want.function, want.line, at.hit, at.location, expr, frame.lull[expr], value)
			}
		}
	}
	if t.Logf("lull: %+v", lull); lull.right < lull.unavailable {
		t.Fail()
	}
}
