package weave

import (
	"bytes"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/base/goparse"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/weave/addresses"
	"lull.example/lull/internal/weave/keep"
	"lull.example/lull/internal/weave/turns"
)

// isOwn reports whether a compile is of the program's own code, for a machine whose variables lull can read.
func isOwn(command, files []string) bool {
	return !slices.Contains(command, "-std") && os.Getenv("GOARCH") == "amd64" && len(files) > 0 && !slices.ContainsFunc(files, isDependency)
}

// isDependency reports whether a file is in the module cache, which the go command names to its tools, or was vendored.
func isDependency(file string) bool {
	file, _ = filepath.Abs(file)
	cache := filepath.Clean(os.Getenv("GOMODCACHE"))
	for folder := filepath.Dir(file); folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if folder == cache {
			return true
		}
		if filepath.Base(folder) == "vendor" {
			if _, err := os.Stat(filepath.Join(folder, "modules.txt")); err == nil {
				return true
			}
		}
	}
	return false
}

// Any other of the compiler's debugging flags, or -m, would make it use one core.
const (
	// keepFlags stop the compiler from giving one slot to two variables.
	keepFlags = "-d=mergelocals=0"
	// debugFlags stop it from taking a variable that is never assigned for a constant, which it does even with -N.
	debugFlags = keepFlags + ",literalallochash=qn"
)

// An ownCompile is one of a package whose variables are to stay readable.
type ownCompile struct {
	command, files []string
	dir            string // for the edited files; the go command removes it
	imports        *importConfig
	sources        []*source // by file
	positions      *token.FileSet
	// unparsed has the errors of files with syntax that lull does not know, or with mistakes.
	unparsed []error

	mu        sync.Mutex                // guards addresses
	addresses map[string]addresses.Uses // by the program's name for a file
}

// compileOwn compiles a package once, with the edits of packages keep and turns.
func compileOwn(command, files []string) error {
	c := &ownCompile{command: command, files: files, dir: workFolder(command), positions: token.NewFileSet(), addresses: map[string]addresses.Uses{}}
	var err error
	if c.imports, err = readImportConfig(flagValue(command, "-importcfg")); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(c.dir, 0o777), c.parse()); err != nil {
		return err
	}
	edited, mistake := c.edit()
	if !edited || mistake != nil {
		// The compiler says what is wrong, in the source as it was written. If it finds nothing, its Go is newer than lull's.
		if err := c.compileUnedited(); err != nil {
			return err
		}
	}
	for _, err := range c.unparsed {
		if err != nil {
			fmt.Fprintf(os.Stderr, "lull: warning: few variables of this file will be readable, since lull, built with %s, cannot parse it: %v\n", runtime.Version(), err)
		}
	}
	if edited {
		err = c.compileEdited()
	}
	if err != nil || mistake != nil || !slices.Contains(command, "-pack") {
		return err
	}
	return addMember(outputs(command)[0], addressesMember, c.addresses)
}

// around is keep.Package.Around. It also notes how the file uses addresses, while its types are at hand.
func (c *ownCompile) around(file keep.File) (early, late []keep.Edit) {
	name := rewritePath(c.positions.Position(file.Tree.Package).Filename, lastFlagValue(c.command, "-trimpath"))
	uses := addresses.Find(c.positions, file.Tree, file.Info)
	c.mu.Lock()
	c.addresses[filepath.ToSlash(name)] = uses
	c.mu.Unlock()
	return turns.Edits(file)
}

func (c *ownCompile) compileUnedited() error { return runTool(slices.Concat(c.command, c.files)) }

func (c *ownCompile) parse() error {
	c.sources, c.unparsed = make([]*source, len(c.files)), make([]error, len(c.files))
	var parsers errgroup.Group
	parsers.SetLimit(runtime.GOMAXPROCS(0))
	for i, file := range c.files {
		parsers.Go(func() error {
			path, errPath := filepath.Abs(file)
			text, errRead := os.ReadFile(file)
			s := &source{path: path, text: bytes.TrimPrefix(text, []byte("\ufeff"))}
			s.tree, c.unparsed[i] = goparse.File(c.positions, path, s.text, parser.ParseComments|parser.SkipObjectResolution)
			c.sources[i] = s
			return errors.Join(errPath, errRead)
		})
	}
	return parsers.Wait()
}

// edit gives the sources their edits, and returns the first mistake that it found in them.
func (c *ownCompile) edit() (edited bool, mistake error) {
	p := keep.Package{Path: flagValue(c.command, "-p"), Positions: c.positions, Importer: c.imports.importer(c.positions), Optimised: !slices.Contains(c.command, "-N")}
	p.FusesProducts, p.Around = os.Getenv("GOAMD64") >= "v3", c.around
	p.SharesLoopVariables, p.BarsLineDirectives = map[*ast.File]bool{}, map[*ast.File]bool{}
	for i, s := range c.sources {
		if c.unparsed[i] == nil {
			p.Files = append(p.Files, s.tree)
			p.SharesLoopVariables[s.tree], p.BarsLineDirectives[s.tree] = sharesLoopVariables(c.command, s.tree), barsLineDirectives(c.command, s.tree)
		}
	}
	edits, mistake := keep.Edits(p)
	for _, s := range c.sources {
		if strings.HasPrefix(filepath.Base(s.path), "_") { // the go command's own file
			continue
		}
		for _, e := range edits[s.tree] {
			s.edits, edited = append(s.edits, edit{s.offset(e.At), e.Skip, e.Text}), true
		}
	}
	return edited, errors.Join(append(c.unparsed, mistake)...)
}

// diagnostic matches a complaint about the source, which every run of the compiler would repeat.
var diagnostic = lazy.Regexp(`^\S.*\.go:\d+(:\d+)?: `)

func (c *ownCompile) compileEdited() error {
	command, err := c.write()
	if err != nil {
		return err
	}
	var borrowed *runtimeStub
	if c.imports.archives["runtime"] == "" {
		if borrowed, err = lendRuntime(command, c.imports, c.dir); err != nil {
			return err
		}
	}
	out, err := toolCommand(command).CombinedOutput()
	if err == nil {
		_, err = os.Stdout.Write(out)
		return errors.Join(err, borrowed.takeBack(outputs(command)[0]))
	}
	// The go command caches a package that compiles, so a failure that may not come again must fail the build.
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || !exit.Exited() || !diagnostic().Match(out) {
		return fmt.Errorf("%w: %w\n%s", errKilled, err, out)
	}
	if err := c.compileUnedited(); err != nil {
		return err
	}
	// It caches this warning too, and repeats it in each build.
	fmt.Fprintf(os.Stderr, "lull: warning: few variables of %s will be readable, since it does not compile with lull's additions:\n%s", flagValue(command, "-p"), out)
	return nil
}

// write returns the command that compiles the edited files.
func (c *ownCompile) write() ([]string, error) {
	flags := keepFlags
	if slices.Contains(c.command, "-N") {
		flags = debugFlags
	}
	command, files, err := writeWoven(c.command, c.sources)
	if err != nil {
		return nil, err
	}
	edited := c.sources[slices.IndexFunc(c.sources, func(s *source) bool { return len(s.edits) > 0 })]
	// It goes first. An initialiser that reaches a kept function waits for this file's variable, and so for all that are declared before that.
	support := filepath.Join(c.dir, "_lull_cycles.go")
	return slices.Concat(command, []string{flags, support}, files), os.WriteFile(support, []byte("package "+edited.tree.Name.Name+keep.Support+turns.Support), 0o666)
}

// keepHooks record what can make a pointer stale once its function is done with it, and keep its object while a condition needs that.
var keepHooks = []hook{
	{in: "setGCPhase", at: entry, code: "if $0 == _GCmark { lullCycles++ }"},
	{in: "g", at: lastField, code: "lullLeft lullStacks"},
	{in: "copystack", at: entry, code: "$0.lullLeft.note($0.stack)"},
	{in: "scanframeworker", at: entry, code: "if lullKeepsFrame($0) { $1.conservative = true }"},
}
