// Package source is what lull knows of a build's source files. `lull build` appends a digest of
// each to the binary, so that a reader needs no text. A statement is known again in another
// build by its wording. The clients and the coordinator use this too, on any system.
package source

import (
	"go/token"

	"lull.example/lull/internal/base/goparse"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/history"
	"lull.example/lull/internal/reader/places"
)

// A Digest is what lull needs to know of a source file. Annotate stores it as JSON.
type Digest struct {
	Variables history.File    `json:"variables"`
	Names     *expr.File      `json:"names,omitempty"`
	Stores    []history.Store `json:"stores,omitempty"`
	// Globals has the Stores that name each global.
	Globals map[string][]history.Store `json:"globals,omitempty"`
	Edges   Edges                      `json:"edges,omitzero"`
	places.Placings
	wording
}

// IsMissing reports whether the file was not to be had, or is not Go.
func (d Digest) IsMissing() bool { return d.Variables == nil }

// DigestOf returns only the wording if the source cannot be parsed.
func DigestOf(source string) Digest {
	files := token.NewFileSet()
	file, err := goparse.File(files, "", source, 0)
	if err != nil {
		return Digest{wording: wordingOf(source, nil, nil)}
	}
	edges, marks, words := findEdges(source, files, file), places.FindPlacings(files, file), wordingOf(source, files, file) // first, since history.Of changes the tree
	names := expr.LocalNames(files, file)
	stores, globals := history.Stores(files, file)
	return Digest{history.Of(files, file), names, stores, globals, edges, marks, words}
}

// lines is a range of source lines, with both its ends.
type lines struct {
	First int `json:"f"`
	Last  int `json:"l"`
}

func (l lines) contain(line int) bool { return l.First <= line && line <= l.Last }
