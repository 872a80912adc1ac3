package inspect

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/target"
)

// A NotFoundError says that a build has no such file or function. Another build
// may well have it.
type NotFoundError struct{ message string }

func (e *NotFoundError) Error() string { return e.message }

// moduleRoot returns the folder, with its last slash, that the main module's
// files are named under. It is empty if that cannot be told.
func (s *symbols) moduleRoot() string {
	main := s.function("main.main")
	inModule, ok := strings.CutPrefix(s.exe.info.Path, s.exe.info.Main.Path)
	if main == nil || !ok || s.exe.info.Main.Path == "" {
		return ""
	}
	root, ok := strings.CutSuffix(path.Dir(s.fileOf(main)), inModule)
	if !ok {
		return ""
	}
	return root + "/"
}

// importName returns the name that a -trimpath build would give a file of the
// main module, and leaves other names as they are.
func (s *symbols) importName(file string) string {
	if inModule, ok := strings.CutPrefix(file, s.root); ok && s.root != "" {
		return s.exe.info.Main.Path + "/" + inModule
	}
	return file
}

// fixedPart returns the end of a file's path that is the same on every machine.
func (s *symbols) fixedPart(file string) string {
	library := s.libraries.contains(file)
	if inModule, ok := strings.CutPrefix(file, s.root); ok && s.root != "" && !library {
		return inModule
	}
	// A toolchain that the go command fetched is in the module cache, but is no module.
	inGoroot, standard := strings.CutPrefix(file, s.libraries.goroot)
	if at := strings.LastIndex(inGoroot, "@v"); at >= 0 {
		at += len(file) - len(inGoroot)
		if library {
			return file[strings.LastIndex(file[:at], "/")+1:]
		}
		_, inModule, _ := strings.Cut(file[at:], "/")
		return inModule
	}
	if standard && library {
		return "src/" + inGoroot
	}
	return path.Join(path.Base(path.Dir(file)), path.Base(file))
}

func hasPathSuffix(file, suffix string) bool { return strings.HasSuffix("/"+file, "/"+suffix) }

// findFile returns the build's name for the file that a user means.
func (s *symbols) findFile(name string) (string, error) {
	name = path.Clean(strings.ReplaceAll(name, `\`, "/"))
	var namesakes []string
	for _, file := range s.info.Sources {
		if file == name {
			return file, nil
		}
		if path.Base(file) == path.Base(name) {
			namesakes = append(namesakes, file)
		}
	}
	matches := slices.DeleteFunc(slices.Clone(namesakes), func(file string) bool {
		return !hasPathSuffix(file, name) && !hasPathSuffix(s.importName(file), name)
	})
	if len(matches) == 0 {
		matches = s.builtElsewhere(name, namesakes)
	}
	switch matches = preferOwn(matches, s.libraries.contains); len(matches) {
	case 0:
		return "", &NotFoundError{fmt.Sprintf("the build has no file %s%s", name, s.hintFile(name, namesakes))}
	case 1:
		return matches[0], nil
	}
	return "", ambiguous(name, matches, "give more of its path")
}

// builtElsewhere matches a path from another checkout, such as an editor's.
func (s *symbols) builtElsewhere(name string, files []string) (matches []string) {
	module, inModule := moduleOf(name)
	longest := 0
	for _, file := range files {
		fixed := s.fixedPart(file)
		if !hasPathSuffix(name, fixed) || len(fixed) < longest {
			continue
		}
		// Many modules have a main.go. If the checkout is on this host, it says which is meant.
		if s.importName(file) == s.exe.info.Main.Path+"/"+fixed && module != "" && (module != s.exe.info.Main.Path || inModule != fixed) {
			continue
		}
		if len(fixed) > longest {
			longest, matches = len(fixed), nil
		}
		matches = append(matches, file)
	}
	return matches
}

// moduleOf returns the module that a local file is in, and its path inside that.
func moduleOf(file string) (module, inModule string) {
	if _, err := os.Stat(file); err != nil || !path.IsAbs(file) {
		return "", ""
	}
	root, module := target.FindModule(path.Dir(file))
	return module, strings.TrimPrefix(file, root+"/")
}

// preferOwn drops the library's matches if the program has any of its own.
func preferOwn[T any](matches []T, library func(T) bool) []T {
	if own := slices.DeleteFunc(slices.Clone(matches), library); len(own) > 0 {
		return own
	}
	return matches
}

func ambiguous(name string, matches []string, advice string) error {
	const maxListed = 5
	slices.Sort(matches)
	list := strings.Join(matches[:min(len(matches), maxListed)], ", ")
	if len(matches) > maxListed {
		list += fmt.Sprintf(" and %d more", len(matches)-maxListed)
	}
	return fmt.Errorf("%s is ambiguous: it may be %s; %s", name, list, advice)
}

// hintFile offers the nearest file, cut to as many folders as the user gave.
func (s *symbols) hintFile(name string, namesakes []string) string {
	if len(namesakes) == 0 {
		namesakes = s.info.Sources
	}
	parts := min(strings.Count(name, "/")+1, 3)
	lastParts := func(file string) string {
		all := strings.Split(file, "/")
		return strings.Join(all[max(0, len(all)-parts):], "/")
	}
	var candidates []string
	for _, file := range preferOwn(namesakes, s.libraries.contains) {
		candidates = append(candidates, lastParts(file))
	}
	return suggest.Hint(lastParts(name), candidates)
}

// Source returns the text of a source file of the build, if this host has it.
func (p *Process) Source(file string) (string, error) {
	s, err := p.symbols()
	if err != nil {
		return "", err
	}
	var query target.SourceQuery
	err = s.use(s.exe, func() (err error) {
		if file, err = s.findFile(file); err == nil {
			query = s.sourceQuery(file)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	return p.target.Source(query)
}

func (s *symbols) sourceQuery(file string) target.SourceQuery {
	if s.libraries.contains(file) {
		return target.SourceQuery{File: file, GoVersion: s.exe.info.GoVersion}
	}
	return target.SourceQuery{File: file, Module: s.exe.info.Main.Path, InModule: s.fixedPart(file)}
}

// maxSourceFiles bounds the files whose digests one build remembers.
const maxSourceFiles = 256

// digest is empty for a file of a plain build that this host lacks.
func (p *Process) digest(s *symbols, file string) digest {
	found, ok := s.digests[file]
	if ok {
		return found
	}
	if found, ok = annotation(s.annotations, file); !ok {
		text, _ := p.target.Source(s.sourceQuery(file)) // no text has no variables
		found = digestOf(text)
	}
	if len(s.digests) >= maxSourceFiles {
		clear(s.digests)
	}
	s.digests[file] = found
	return found
}
