package keep

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
)

// A File is one whose types have been checked, for Package.Around.
type File struct {
	*types.Info
	Tree *ast.File
	// Path is its package's.
	Path      string
	Positions *token.FileSet
	// OnLineOf gives code that goes at a position the first line of a head, such as a function's signature.
	OnLineOf func(head ast.Node, at token.Pos, code string) string
}

// withOthers returns a file's edits, with those of Package.Around.
func (e *editor) withOthers(file *ast.File) []Edit {
	var early, late []Edit
	if e.Around != nil {
		early, late = e.Around(File{e.Info, file, e.Path, e.Positions, e.onLineOf})
	}
	all := slices.Concat(early, e.edits, late)
	slices.SortStableFunc(all, func(a, b Edit) int { return a.Skip - b.Skip }) // an insertion comes before a replacement at its place
	return all
}

// MayEdit reports whether a function has a body, and no pragma that added code could break.
func MayEdit(fn *ast.FuncDecl) bool { return fn.Body != nil && !hasPragma(fn) }

// IsKnown reports false for a type that the checker could not work out.
func IsKnown(typ types.Type) bool { return isKnown(typ) }

// SizeOf takes a type whose layout depends on a type argument for a word.
func SizeOf(typ types.Type) int64 { return sizeOf(typ) }
