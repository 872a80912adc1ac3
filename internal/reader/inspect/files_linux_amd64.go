package inspect

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"lull.example/lull/internal/base/suggest"
)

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

var moduleVersion = regexp.MustCompile(`@v[^/]*`)

// bareName leaves out what differs between versions of a file: a dependency's version, and the module cache's spelling.
func (s *symbols) bareName(file string) string {
	name := moduleVersion.ReplaceAllString(s.importName(file), "")
	return escapedCapital.ReplaceAllStringFunc(name, func(escaped string) string { return strings.ToUpper(escaped[1:]) })
}

// lastingName is a file's name in every build that has it.
func (s *symbols) lastingName(file string) string {
	if s.libraries.contains(file) {
		return moduleVersion.ReplaceAllString(s.fixedPart(file), "")
	}
	return s.bareName(file)
}

var escapedCapital = regexp.MustCompile(`![a-z]`)

func cleanPath(name string) string { return path.Clean(strings.ReplaceAll(name, `\`, "/")) }

// isFullPath also knows those of Windows, where an editor may be.
func isFullPath(name string) bool { return path.IsAbs(name) || strings.Index(name, ":/") == 1 }

// findFile returns the build's name for the file that a user means.
func (s *symbols) findFile(name string, pin pin) (string, error) {
	name, inModule := cleanPath(name), pin.InModule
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
		bare := s.bareName(file)
		return !hasPathSuffix(file, name) && !hasPathSuffix(s.importName(file), name) && !hasPathSuffix(bare, name) &&
			(inModule == "" || !hasPathSuffix(bare, inModule))
	})
	if len(matches) == 0 {
		matches = s.builtElsewhere(name, inModule, namesakes)
	}
	for _, file := range matches { // a later build, or a plugin, may have brought a namesake
		if slices.ContainsFunc(pin.Statements, func(known statement) bool { return known.File == s.lastingName(file) }) {
			return file, nil
		}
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
func (s *symbols) builtElsewhere(name, inModule string, files []string) (matches []string) {
	longest := 0
	for _, file := range files {
		fixed := s.fixedPart(file)
		if !hasPathSuffix(name, fixed) || len(fixed) < longest {
			continue
		}
		// Many modules have a main.go, and the user's is known to be in another.
		if inModule != "" && s.importName(file) == s.exe.info.Main.Path+"/"+fixed {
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
func (s *symbols) closeness(name, file string) (parts int) {
	name = cleanPath(name)
	for _, spelling := range []string{file, s.importName(file), s.bareName(file)} {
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
