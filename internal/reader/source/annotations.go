package source

import (
	"archive/zip"
	"encoding/json"
	"io"

	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/places"
)

// Annotations are what Annotate appended to an executable or a plugin. They are safe for concurrent use.
type Annotations struct{ archive *zip.Reader }

// OpenAnnotations returns empty ones for a plain build.
func OpenAnnotations(file *io.SectionReader) Annotations {
	archive, _ := zip.NewReader(file, file.Size())
	return Annotations{archive}
}

// IsEmpty reports whether the build is a plain one.
func (a Annotations) IsEmpty() bool { return a.archive == nil }

// Digest returns what was recorded of a file, if anything was.
func (a Annotations) Digest(file string) (found Digest, ok bool) {
	ok = a.read(annotationName(file), &found)
	return found, ok
}

// Calls returns those of a file, whether or not it has code.
func (a Annotations) Calls(file string) (found places.CallGraph) {
	if !a.read(annotationName(file), &found) {
		a.read(callsEntry(file), &found)
	}
	return found
}

// PackageNames returns the name of each package by its path, if they were listed.
func (a Annotations) PackageNames() (names map[string]string, ok bool) {
	ok = a.read(packageList, &names)
	return names, ok
}

// Package returns what a package's files declare, if that was recorded.
func (a Annotations) Package(importPath string) (files []expr.File, ok bool) {
	ok = a.read(packageEntry(importPath), &files)
	return files, ok
}

func (a Annotations) read(name string, into any) bool {
	if a.IsEmpty() {
		return false
	}
	entry, err := a.archive.Open(name)
	if err != nil {
		return false
	}
	defer entry.Close()
	const maxBytes = 16 << 20
	return json.NewDecoder(io.LimitReader(entry, maxBytes)).Decode(into) == nil
}
