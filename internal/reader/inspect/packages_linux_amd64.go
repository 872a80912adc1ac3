package inspect

import (
	"go/parser"
	"go/token"
	"maps"
	"path"
	"slices"
	"strings"

	"lull.example/lull/internal/reader/expr"
)

// Packages are those that lull build listed, or else those that have code, variables or constants.
func (x *index) Packages() map[string]string {
	if x.packages != nil || !slices.ContainsFunc(x.modules, func(m *symbols) bool { return !readAnnotation(m.annotations, packageList, &x.packages) }) {
		return x.packages
	}
	x.packages = map[string]string{}
	x.readConstants()
	x.Global("")
	for _, name := range slices.Concat(slices.Collect(maps.Keys(x.constants)), slices.Collect(maps.Keys(x.globals)), typeNames(x.info)) {
		if dot := strings.LastIndex(name, "."); dot > 0 && !strings.ContainsAny(name, "*[(<: ") && !strings.Contains(path.Base(name[:dot]), ".") {
			x.packages[expr.Unescape(name[:dot])] = expr.GuessName(expr.Unescape(name[:dot]))
		}
	}
	for name, paths := range x.info.PackageMap {
		for _, escaped := range paths {
			x.packages[expr.Unescape(escaped)] = name
		}
	}
	return x.packages
}

// Source has what lull build recorded. For a plain build, it reads the files that have code.
func (x *index) Source(importPath string) []expr.File {
	files, known := x.sources[importPath]
	if known {
		return files
	}
	if !slices.ContainsFunc(x.modules, func(m *symbols) bool { return readAnnotation(m.annotations, packageEntry(importPath), &files) }) {
		for _, name := range x.filesOf(importPath) {
			text, ok := x.asker.builtSource(x.symbols, name)
			if file, err := parser.ParseFile(token.NewFileSet(), "", text, parser.SkipObjectResolution); ok && err == nil {
				names := expr.PackageNames(file)
				names.Unverified = !x.libraries.contains(name)
				files = append(files, names)
			}
		}
	}
	if !x.asker.unasked {
		x.sources[importPath] = files
	}
	return files
}

// filesOf returns the files in the folder that has most of a package's functions. The
// others have come from a linkname, or are literals in a call that was inlined.
func (x *index) filesOf(importPath string) (files []string) {
	prefix, folder, counts := expr.Symbol(importPath, ""), "", map[string]int{}
	for i := range x.info.Functions {
		fn := &x.info.Functions[i]
		if fn.Entry == 0 || !strings.HasPrefix(fn.Name, prefix) || closure.MatchString(fn.Name) || path.Ext(x.fileOf(fn)) != ".go" {
			continue
		}
		own := path.Dir(x.fileOf(fn))
		if hasPathSuffix(moduleVersion.ReplaceAllString(own, ""), importPath) {
			folder = own
			break
		}
		if counts[own]++; counts[own] > counts[folder] {
			folder = own
		}
	}
	for _, file := range x.info.Sources {
		if path.Dir(file) == folder && path.Ext(file) == ".go" {
			files = append(files, file)
		}
	}
	return files
}

// packageOfFile finds the package of a name whose path ends most like a file's folder. A
// function literal is named after whatever its function was inlined in, which is the guess.
func (x *index) packageOfFile(guess, name, file string) string {
	folder := strings.Split(moduleVersion.ReplaceAllString(path.Dir(file), ""), "/")
	likeness := func(importPath string) (n int) {
		if x.Packages()[importPath] != name {
			return -1
		}
		for parts := strings.Split(importPath, "/"); n < min(len(parts), len(folder)) && parts[len(parts)-1-n] == folder[len(folder)-1-n]; {
			n++
		}
		return n
	}
	for importPath := range x.Packages() {
		if likeness(importPath) > likeness(guess) {
			guess = importPath
		}
	}
	return guess
}
