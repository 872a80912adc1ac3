package inspect

import (
	"go/parser"
	"go/token"
	"maps"
	"path"
	"strings"

	"lull.example/lull/internal/base/goparse"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/locations"
	"lull.example/lull/internal/reader/symbols"
)

// listedPackages are those that lull build listed. A plain build has none.
func (x *index) listedPackages() map[string]string {
	return x.names.packages.Get(false, func() (listed map[string]string) {
		listed = map[string]string{}
		for _, module := range x.locations.Annotations {
			names, ok := module.PackageNames()
			if !ok {
				return nil
			}
			maps.Copy(listed, names)
		}
		return listed
	})
}

func (x *index) PackageName(importPath string) string {
	if name := x.table.Packages()[importPath]; name != "" {
		return name
	}
	return x.listedPackages()[importPath]
}

func (x *index) IsOwn(importPath string) bool { return x.libraries.OwnsPackage(importPath) }

// Packages are those that lull build listed, or else those whose names the build has from their code or their types.
func (x *index) Packages() map[string]string {
	if listed := x.listedPackages(); listed != nil {
		return listed
	}
	return x.names.packages.Get(true, func() map[string]string {
		all, program := maps.Clone(x.table.Packages()), x.programFor(x.asker)
		for _, name := range x.table.TypeNames() {
			if importPath := symbols.PackageOf(name); importPath != "" && all[importPath] == "" && !strings.ContainsAny(name, "*[(<: ") {
				all[importPath] = program.QualifierOf(x.table.Type(name))
			}
		}
		return all
	})
}

// Source has what lull build recorded. For a plain build, it reads the files that have code.
func (x *index) Source(importPath string) []expr.File {
	files, known := x.names.sources.Load(importPath)
	if known {
		return files
	}
	for i := 0; !known && i < len(x.locations.Annotations); i++ {
		files, known = x.locations.Annotations[i].Package(importPath)
	}
	if !known {
		for _, name := range x.locations.FilesOf(importPath) {
			text, ok := x.asker.finder(x.tables).BuiltSource(name)
			if file, err := goparse.File(token.NewFileSet(), "", text, parser.SkipObjectResolution); ok && err == nil {
				names := expr.PackageNames(file)
				names.Unverified = !x.libraries.Contains(name)
				files = append(files, names)
			}
		}
	}
	if !x.asker.host.Unasked {
		x.names.sources.Store(importPath, files)
	}
	return files
}

// packageOfFile finds the package of a name whose path ends most like a file's folder. A
// function literal is named after whatever its function was inlined in, which is the guess.
func (x *index) packageOfFile(guess, name, file string) string {
	folder := strings.Split(locations.WithoutVersion(path.Dir(file)), "/")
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
