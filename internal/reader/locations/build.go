// Package locations turns a location as a user writes it, such as main.go:12 or pkg.Type.Method, into
// the sites that package places finds there. It knows which of a build's files a path means, what
// each was like when it was built, and where a statement of another build has gone.
package locations

import (
	"errors"
	"slices"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/target"
)

// A Build has the files of one build. It is safe for concurrent use.
type Build struct {
	*places.Build
	// Annotations are the executable's, and then each plugin's.
	Annotations []source.Annotations

	file    *memory.File
	root    string // see moduleRoot
	digests memo.Map[string, source.Digest]
	sums    memo.Map[string, string]
	calls   memo.Map[string, places.CallGraph] // see callsIn
}

// NewBuild takes the file that the build's tables were loaded from.
func NewBuild(code *places.Build, file *memory.File) *Build {
	b := &Build{Build: code, file: file}
	for _, module := range file.Modules() {
		b.Annotations = append(b.Annotations, source.OpenAnnotations(module.Reader))
	}
	b.root = b.moduleRoot()
	b.digests.Limit, b.calls.Limit = 256, 1<<16
	return b
}

// moduleWith returns the number of the first module that has code from a file, or else the executable's.
func (b *Build) moduleWith(file string) int {
	if len(b.Table.Modules) == 1 {
		return 0
	}
	return max(0, slices.IndexFunc(b.Table.Modules, func(m *symbols.Module) bool { return m.HasFile(file) }))
}

// A Host may have the source of a plain build. It is for one reading.
type Host struct {
	Process target.Process
	// Unasked says that it could not be asked for some file, so nothing that rests on the lack of that may be remembered.
	Unasked bool
}

func (h *Host) find(query target.SourceQuery) (string, error) {
	text, err := h.Process.Source(query)
	if errors.Is(err, target.ErrNotAsked) {
		h.Unasked = true
	}
	return text, err
}

// A Finder is a build as one reading sees it.
type Finder struct {
	*Build
	Host *Host
}
