package weave

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A survey is what the compiler made of each line of a package, before any edit.
type survey struct {
	files      *token.FileSet
	facts      map[fileLine]fact
	inlined    map[string]bool    // by the last part of its name
	byValue    map[namedLine]bool // the variables that closures copy
	onHeap     map[namedLine]bool
	inlinables map[string]fileLine
	optimised  bool
	marks      []mark // of the edits that followed
}

type fileLine struct {
	file string // without its folder, which -trimpath changes
	line int
}

type fact uint8

const (
	calls         fact = 1 << iota // something other than the runtime's helpers
	inlinable                      // the function that is declared there
	inlinedHere                    // that one, somewhere in this package
	devirtualised                  // a method of an interface
)

func (s *survey) callsIn(node ast.Node) bool      { return s.hasIn(calls, node.Pos(), node.End()) }
func (s *survey) hasAt(f fact, at token.Pos) bool { return s.hasIn(f, at, at) }

func (s *survey) lineOf(at token.Pos) fileLine {
	position := s.files.Position(at)
	return fileLine{filepath.Base(position.Filename), position.Line}
}

func (s *survey) hasIn(f fact, from, to token.Pos) bool {
	for at, end := s.lineOf(from), s.lineOf(to); at.line <= end.line; at.line++ {
		if s.facts[at]&f != 0 {
			return true
		}
	}
	return false
}

var (
	callLine   = regexp.MustCompile(`([^/\\(]+):(\d+)(?::\d+)?(?:\[.*\])?\)\tCALL\t(\S+)`)
	remarkLine = regexp.MustCompile(`([^/\\:]+):(\d+)(?::\d+)?: (?:\S+ )?(can inline|devirtualizing|inlining call to|capturing by value:|moved to heap:) (\S+)`)
	// waits matches the runtime's functions in which a goroutine spends time.
	waits = regexp.MustCompile(`^runtime\.([A-Z]|chansend|chanrecv|selectgo|block|newproc)`)
)

func (s *survey) note(line []byte) {
	if bytes.HasPrefix(line, []byte("\t")) {
		if !bytes.Contains(line, []byte("\tCALL\t")) {
			return
		}
		if found := callLine.FindSubmatch(line); found != nil && (!bytes.HasPrefix(found[3], []byte("runtime.")) || waits.Match(found[3])) {
			s.facts[fileLineOf(found)] |= calls
		}
		return
	}
	if bytes.Contains(line, []byte(":   ")) { // a step of escape analysis, of which there are very many
		return
	}
	found := remarkLine.FindSubmatch(line)
	if found == nil {
		return
	}
	switch at, subject := fileLineOf(found), string(found[4]); string(found[3]) {
	case "can inline":
		s.facts[at] |= inlinable
		s.inlinables[subject] = at
	case "devirtualizing":
		s.facts[at] |= devirtualised
	case "inlining call to":
		s.inlined[subject[strings.LastIndexByte(subject, '.')+1:]] = true
		s.facts[s.inlinables[subject]] |= inlinedHere
	case "moved to heap:":
		s.onHeap[namedLine{at, subject}] = true
	default:
		s.byValue[namedLine{at, subject}] = true
	}
}

// fileLineOf takes the first two groups of a match.
func fileLineOf(found [][]byte) fileLine {
	number, _ := strconv.Atoi(string(found[2]))
	return fileLine{string(found[1]), number}
}

// surveyOf compiles a package as it is, and reads the compiler's remarks and assembly.
func surveyOf(command, files []string) (*survey, error) {
	s := &survey{
		files: token.NewFileSet(), facts: map[fileLine]fact{}, inlined: map[string]bool{}, inlinables: map[string]fileLine{},
		byValue: map[namedLine]bool{}, onHeap: map[namedLine]bool{}, optimised: !slices.Contains(command, "-N"),
	}
	return s, compileAndRead(slices.Concat(command, []string{"-m=2", "-S=2", "-dwarf=false"}, files), s.note)
}

func compileAndRead(args []string, note func(line []byte)) error {
	cmd := toolCommand(args)
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	for in := bufio.NewReader(out); err == nil; {
		var line []byte
		line, _, err = in.ReadLine()
		note(line)
	}
	return cmd.Wait()
}

// isOwn reports whether a compile is of the program's own code, and not of a library.
func isOwn(command, files []string) bool {
	// The user may be reading the compiler's output, and the assembly that is read here is that of amd64.
	asksForOutput := slices.ContainsFunc(command, func(arg string) bool { return flagName(arg) == "m" || flagName(arg) == "S" })
	return !slices.Contains(command, "-std") && !asksForOutput && os.Getenv("GOARCH") == "amd64" && len(files) > 0 && !slices.ContainsFunc(files, func(file string) bool {
		file = "/" + filepath.ToSlash(file)
		return strings.Contains(file, "@v") || strings.Contains(file, "/vendor/")
	})
}

// keepFlags stop the compiler from dropping or sharing the slots that keepVariables asks for.
const keepFlags = "-d=ssa/dead_auto_elim/off,ssa/elim_unread_autos/off,mergelocals=0"

// debugFlags stop it from taking a variable that is never assigned for a constant, which it does even with -N.
const debugFlags = keepFlags + ",literalallochash=n"

const cyclesSource = `
import _ "unsafe"

//go:linkname lullCycles runtime.lullCycles
var lullCycles uint32
`

// compileOwn compiles a package so that its variables stay readable.
func compileOwn(command, files []string) error {
	found, err := surveyOf(command, files)
	if err != nil {
		return runTool(slices.Concat(command, files)) // which says what is wrong, in the source as it was written
	}
	dir := filepath.Join(filepath.Dir(flagValue(command, "-o")), "lull")
	errs, name := []error{os.MkdirAll(dir, 0o777)}, ""
	woven := slices.Clone(files)
	for i, file := range files {
		path, errPath := filepath.Abs(file)
		text, errRead := os.ReadFile(file)
		errs = append(errs, errPath, errRead)
		text = bytes.TrimPrefix(text, []byte("\ufeff"))
		tree, err := parser.ParseFile(found.files, path, text, parser.ParseComments)
		if err != nil || strings.HasPrefix(filepath.Base(file), "_") { // newer syntax than lull's, or the go command's own file
			continue
		}
		s := &source{path: path, text: text, tree: tree}
		if keepVariables(s, found); len(s.edits) > 0 {
			name, woven[i] = tree.Name.Name, filepath.Join(dir, filepath.Base(file))
			errs = append(errs, os.WriteFile(woven[i], s.woven(), 0o666))
		}
	}
	if name == "" {
		return runTool(slices.Concat(command, files))
	}
	added := filepath.Join(dir, "_lull_cycles.go")
	if err := errors.Join(append(errs, os.WriteFile(added, []byte("package "+name+cyclesSource), 0o666))...); err != nil {
		return err
	}
	flags := keepFlags
	if !found.optimised {
		flags = debugFlags
	}
	slots := listing{accesses: map[namedLine][]access{}}
	if err := compileAndRead(slices.Concat(command, []string{flags, "-S=1"}, woven, []string{added}), slots.note); err != nil {
		fmt.Fprintf(os.Stderr, "lull: warning: some variables of %s will be optimised away, since it does not compile with lull's additions\n", flagValue(command, "-p"))
		return runTool(slices.Concat(command, files))
	}
	return slots.rename(flagValue(command, "-o"), found.marks)
}

// keepHooks record what can make a pointer stale once its function is done with it.
var keepHooks = []hook{
	{in: "setGCPhase", at: entry, code: "if $0 == _GCmark { lullCycles++ }"},
	{in: "g", at: lastField, code: "lullLeft lullStacks"},
	{in: "copystack", at: entry, code: "$0.lullLeft.note($0.stack)"},
}
