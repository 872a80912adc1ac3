package locations

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/source"
)

// moduleRoot returns the folder, with its last slash, that the main module's
// files are named under. It is empty if that cannot be told.
func (b *Build) moduleRoot() string {
	main := b.Table.Func("main.main")
	inModule, ok := strings.CutPrefix(b.file.Info.Path, b.file.Info.Main.Path)
	if main == nil || !ok || b.file.Info.Main.Path == "" {
		return ""
	}
	root, ok := strings.CutSuffix(path.Dir(main.File()), inModule)
	if !ok {
		return ""
	}
	return root + "/"
}

// programName is the same in each version of a program. One that was built from a list of files has no import path.
func (b *Build) programName() string {
	if main := b.Table.Func("main.main"); main != nil && b.file.Info.Path == "command-line-arguments" {
		return path.Dir(main.File())
	}
	return b.file.Info.Path
}

// importName returns the name that a -trimpath build would give a file of the
// main module, and leaves other names as they are.
func (b *Build) importName(file string) string {
	if inModule, ok := strings.CutPrefix(file, b.root); ok && b.root != "" {
		return b.file.Info.Main.Path + "/" + inModule
	}
	return file
}

// fixedPart returns the end of a file's path that is the same on every machine.
func (b *Build) fixedPart(file string) string {
	library := b.Libraries.Contains(file)
	if inModule, ok := strings.CutPrefix(file, b.root); ok && b.root != "" && !library {
		return inModule
	}
	// A toolchain that the go command fetched is in the module cache, but is no module.
	inGoroot, standard := strings.CutPrefix(file, b.Libraries.Goroot)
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

var moduleVersion = lazy.Regexp(`@v[^/]*`)

// WithoutVersion takes a dependency's version out of the path of one of its files.
func WithoutVersion(file string) string { return moduleVersion().ReplaceAllString(file, "") }

// bareName leaves out what differs between versions of a file: a dependency's version, and the module cache's spelling.
func (b *Build) bareName(file string) string {
	name := WithoutVersion(b.importName(file))
	return escapedCapital().ReplaceAllStringFunc(name, func(escaped string) string { return strings.ToUpper(escaped[1:]) })
}

// lastingName is a file's name in every build that has it.
func (b *Build) lastingName(file string) string {
	if b.Libraries.Contains(file) {
		return WithoutVersion(b.fixedPart(file))
	}
	return b.bareName(file)
}

var escapedCapital = lazy.Regexp(`![a-z]`)

func cleanPath(name string) string { return path.Clean(strings.ReplaceAll(name, `\`, "/")) }

// isFullPath also knows those of Windows, where an editor may be.
func isFullPath(name string) bool { return path.IsAbs(name) || strings.Index(name, ":/") == 1 }

// findFile returns the build's name for the file that a user means.
func (b *Build) findFile(name string, pin source.Pin) (string, error) {
	name, inModule := cleanPath(name), pin.InModule
	namesakes := b.Table.FilesNamed(path.Base(name))
	if slices.Contains(namesakes, name) {
		return name, nil
	}
	matches := slices.DeleteFunc(slices.Clone(namesakes), func(file string) bool {
		bare := b.bareName(file)
		return !hasPathSuffix(file, name) && !hasPathSuffix(b.importName(file), name) && !hasPathSuffix(bare, name) &&
			(inModule == "" || !hasPathSuffix(bare, inModule))
	})
	if len(matches) == 0 {
		matches = b.builtElsewhere(name, pin, namesakes)
	}
	for _, file := range matches { // a later build, or a plugin, may have brought a namesake
		if b.isPinned(file, pin) {
			return file, nil
		}
	}
	switch matches = preferOwn(matches, b.Libraries.Contains); len(matches) {
	case 0:
		return "", &source.NotFoundError{Message: fmt.Sprintf("the build has no file %s%s", name, b.hintFile(name, namesakes))}
	case 1:
		return matches[0], nil
	}
	return "", source.Ambiguous(name, matches, "give more of its path")
}

// isPinned reports whether a location has meant a file before.
func (b *Build) isPinned(file string, pin source.Pin) bool {
	return slices.ContainsFunc(pin.Statements, func(known source.Statement) bool { return known.File == b.lastingName(file) })
}

// builtElsewhere matches a path from another checkout, such as an editor's.
func (b *Build) builtElsewhere(name string, pin source.Pin, files []string) (matches []string) {
	longest := 0
	for _, file := range files {
		fixed := b.fixedPart(file)
		if !hasPathSuffix(name, fixed) || len(fixed) < longest {
			continue
		}
		// Many modules have a main.go. The user's is known to be in another, or a short path has a folder that this one lacks.
		isOther := pin.InModule != "" || !isFullPath(name) && !b.isPinned(file, pin)
		if isOther && b.importName(file) == b.file.Info.Main.Path+"/"+fixed {
			continue
		}
		if len(fixed) > longest {
			longest, matches = len(fixed), nil
		}
		matches = append(matches, file)
	}
	return matches
}

// closeness counts the parts at the end of a path that a file's own path, or its import path,
// ends in too. It is zero if the path has no more than that, and so may mean a file of each service.
func (b *Build) closeness(name, file string) (parts int) {
	name = cleanPath(name)
	for _, spelling := range []string{file, b.importName(file), b.bareName(file)} {
		if !isFullPath(name) && hasPathSuffix(spelling, name) {
			return 0
		}
		shared := 0
		for a, b := name, spelling; path.Base(a) == path.Base(b) && a != path.Dir(a); a, b = path.Dir(a), path.Dir(b) {
			shared++
		}
		parts = max(parts, shared)
	}
	return parts
}

// preferOwn drops the library's matches if the program has any of its own.
func preferOwn[T any](matches []T, library func(T) bool) []T {
	if own := slices.DeleteFunc(slices.Clone(matches), library); len(own) > 0 {
		return own
	}
	return matches
}

// hintFile offers the nearest file, cut to as many folders as the user gave.
func (b *Build) hintFile(name string, namesakes []string) string {
	if len(namesakes) == 0 {
		namesakes = b.Table.Files()
	}
	parts := min(strings.Count(name, "/")+1, 3)
	lastParts := func(file string) string {
		all := strings.Split(file, "/")
		return strings.Join(all[max(0, len(all)-parts):], "/")
	}
	var candidates []string
	for _, file := range preferOwn(namesakes, b.Libraries.Contains) {
		candidates = append(candidates, lastParts(file))
	}
	return suggest.Hint(lastParts(name), candidates)
}

// FilesOf returns the files in the folder that has most of a package's functions. The
// others have come from a linkname, or are literals in a call that was inlined.
func (b *Build) FilesOf(importPath string) (files []string) {
	prefix, folder, counts := expr.Symbol(importPath, ""), "", map[string]int{}
	for _, fn := range b.Table.Funcs() {
		if fn.Entry == 0 || !strings.HasPrefix(fn.Name, prefix) || places.IsLiteral(fn) || path.Ext(fn.File()) != ".go" {
			continue
		}
		own := path.Dir(fn.File())
		if hasPathSuffix(WithoutVersion(own), importPath) {
			folder = own
			break
		}
		if counts[own]++; counts[own] > counts[folder] {
			folder = own
		}
	}
	for _, file := range b.Table.Files() {
		if path.Dir(file) == folder && path.Ext(file) == ".go" {
			files = append(files, file)
		}
	}
	return files
}
