package weave

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"lull.example/lull/internal/base/goparse"
	"lull.example/lull/internal/token/abi"
)

// recipe is all of this package, so that nothing which decides what a woven package holds is left out.
//
//go:embed added *.go keep/*.go turns/*.go
var recipe embed.FS

// Toolexec runs one tool for the go command, which passes its path and arguments.
// If the tool fails, the error wraps its *exec.ExitError.
func Toolexec(args []string) error {
	if len(args) == 0 {
		return errors.New("this command is run by `lull build`, not by hand")
	}
	if tool := strings.TrimSuffix(filepath.Base(args[0]), ".exe"); tool == "link" {
		return link(args)
	} else if tool == "go" {
		return runGo(args)
	} else if tool == "asm" {
		return assemble(args)
	} else if tool == "cgo" || tool == "cover" {
		return rewriteKeepingTexts(args)
	} else if tool != "compile" {
		return runTool(args)
	}
	if slices.Contains(args, "-V=full") {
		return printVersion(args)
	}
	return compileKeepingTexts(args)
}

// compile runs the compiler on one package, with the edits that it needs.
func compile(args []string) error {
	importPath := flagValue(args, "-p")
	firstFile := len(args)
	for firstFile > 1 && strings.HasSuffix(args[firstFile-1], ".go") {
		firstFile--
	}
	p, ok := planFor(importPath, args[firstFile:])
	if !ok && isOwn(args[:firstFile], args[firstFile:]) {
		return compileOwn(args[:firstFile], args[firstFile:])
	}
	if !ok {
		return runTool(args)
	}
	err := p.compile(importPath, args[:firstFile], args[firstFile:])
	if err == nil || errors.Is(err, errKilled) {
		return err
	}
	// If the package does not compile without hooks either, the compiler says why.
	if err := runTool(args); err != nil {
		return err
	}
	const remedy = "Use Go 1.25 to 1.28, grpc-go 1.56 or later, etcd 3.6 or later and the queue libraries' versions in docs/links.md, or a newer lull."
	folder := filepath.Dir(args[len(args)-1])
	if p.transport == "" {
		return fmt.Errorf("cannot add caller context to %s in %s: %w\n%s A plain go build still works with lull, without stacks across services",
			importPath, folder, err, remedy)
	}
	fmt.Fprintf(os.Stderr, "lull: warning: stacks will end in `untraced` at calls over %s, since the hooks do not fit %s: %v\n%s\n",
		p.transport, folder, err, remedy)
	return p.compileUnhooked(args[:firstFile], args[firstFile:])
}

// errKilled is no fault of the hooks, so a package without them must not be cached.
var errKilled = errors.New("the compiler did not finish")

// compile runs the compiler on the woven files. What it prints is shown only if it succeeds.
func (p plan) compile(importPath string, command, files []string) error {
	if err := p.checkImports(command); err != nil {
		return err
	}
	sources, err := p.apply(importPath, files)
	if err != nil {
		return err
	}
	if command, files, err = writeWoven(command, sources); err != nil {
		return err
	}
	out, err := toolCommand(slices.Concat(command, files)).CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && !exit.Exited() {
		return fmt.Errorf("%w: %w", errKilled, err)
	}
	if err != nil {
		return errors.New(cmp.Or(string(bytes.TrimSpace(out)), err.Error()))
	}
	_, err = os.Stdout.Write(out)
	return err
}

func flagValue(args []string, name string) string {
	if i := slices.Index(args, name); i >= 0 && i+1 < len(args) {
		return args[i+1]
	}
	return ""
}

// printVersion adds the recipe's hash to the compiler's version, which keys the
// build cache. Without it a warm cache would supply packages with no hooks.
func printVersion(args []string) error {
	cmd := toolCommand(args)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return err
	}
	hash := sha256.New()
	for _, files := range []embed.FS{recipe, abi.Source, goparse.Source} {
		err := fs.WalkDir(files, ".", func(path string, d fs.DirEntry, err error) error {
			if err != nil || d.IsDir() || strings.HasSuffix(path, "_test.go") {
				return err
			}
			text, err := files.ReadFile(path)
			hash.Write(text)
			return err
		})
		if err != nil {
			return err
		}
	}
	// For a development toolchain only the end of the last word counts, so extend that.
	_, err = fmt.Printf("%s+lull%x\n", bytes.TrimSpace(out), hash.Sum(nil)[:12])
	return err
}

// apply returns a package's sources with their edits, and the added ones.
func (p plan) apply(importPath string, files []string) ([]*source, error) {
	sources := make([]*source, len(files))
	for i, file := range files {
		path, err := filepath.Abs(file)
		if err != nil {
			return nil, err
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		sources[i] = parseSource(path, text)
	}
	var errs []error
	for _, h := range p.hooks {
		errs = append(errs, h.place(sources))
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	added, err := p.addedSources(importPath, sources[0])
	return slices.Concat(sources, added), err
}

// addedSources returns the plan's new files, as if they lay beside sibling.
func (p plan) addedSources(importPath string, sibling *source) ([]*source, error) {
	var added []*source
	add := func(files embed.FS, path string) error {
		text, err := files.ReadFile(path)
		if err != nil {
			return err
		}
		s := parseSource(filepath.Join(filepath.Dir(sibling.path), "lull_"+filepath.Base(path)), text)
		name := s.tree.Name
		s.edits = []edit{{s.offset(name.Pos()), len(name.Name), sibling.tree.Name.Name}}
		added = append(added, s)
		return nil
	}
	var errs []error
	for _, name := range p.added {
		errs = append(errs, add(recipe, "added/"+name))
	}
	if importPath == "runtime" {
		for _, name := range []string{"calls.go", "checkpoints.go", "labels.go", "layout.go", "messages.go", "picks.go", "state.go", "tags.go", "wire.go"} {
			errs = append(errs, add(abi.Source, name))
		}
	}
	return added, errors.Join(errs...)
}
