// Package keep edits a program's own packages so that their variables stay readable.
//
// The optimiser drops a variable after its last use, and its DWARF is vague about the rest. So each
// variable is pinned to a stack slot, or has a copy in one. The tool is runtime.KeepAlive of
// its address, which costs no instruction, and past which the compiler neither drops nor
// moves a store. It keeps nothing alive beyond that point, so the collector frees what it would have.
//
// Pinning is right for any variable. The types only decide where a copy is right too, and cheaper.
// No edit moves a line. Package abi has the names by which a reader finds what was added.
package keep

import (
	"cmp"
	"go/ast"
	"go/token"
	"go/types"
	"sync"
)

// A Package is what one compile is given.
type Package struct {
	Path      string
	Positions *token.FileSet
	Files     []*ast.File
	Importer  types.Importer
	// Optimised is false for --debug-main.
	Optimised bool
	// FusesProducts says that the compiler may multiply and add with one rounding.
	FusesProducts bool
	// SharesLoopVariables is true of a file in a language before Go 1.22.
	SharesLoopVariables map[*ast.File]bool
	// BarsLineDirectives is true of a file in which the edits may have none.
	BarsLineDirectives map[*ast.File]bool
	// Around, if not nil, adds edits of another kind to each file, so that the package's types are checked only once.
	// Where edits share a place, the early ones go before this package's, and the late ones after them.
	Around func(File) (early, late []Edit)
}

// An Edit puts text in place of some bytes, which are usually none.
type Edit struct {
	At   token.Pos
	Skip int
	Text string
}

// Support is the rest of a file, after its package clause, that an edited package needs.
//
// The runtime has the count of collections as a number that no object has for an address. It is
// a pointer here since the DWARF gives the slot of a variable only if that has one in it.
//
// It imports the runtime since the build expects that of an edited package, whose other files may not.
const Support = `
import _ "runtime"
import lullUnsafe "unsafe"

//go:linkname lullCycles runtime.lullCycles
var lullCycles lullUnsafe.Pointer

//go:linkname lullMarkFrame runtime.lullMarkFrame
func lullMarkFrame() lullUnsafe.Pointer
`

// Edits returns those of each file, in the order in which those at one place must be made. An
// edited file imports the runtime.
//
// The edits are right even if there is an error, which is one of the package's: it may be valid for
// a newer Go than lull's. But they can hide a mistake such as an unused variable.
func Edits(p Package) (edits map[*ast.File][]Edit, err error) {
	shards, from := split(p.Files), readImports(p)
	eachShard(shards, func(s *shard) { s.check(p, from) })
	var mu sync.Mutex // guards edits
	edits, functions := map[*ast.File][]Edit{}, indexFunctions(shards)
	eachShard(shards, func(s *shard) {
		costs := &costs{s.Info, functions, map[*ast.FuncDecl]int{}, map[*ast.FuncDecl]bool{}}
		for _, file := range s.files {
			made := editFile(p, costs, file)
			mu.Lock()
			edits[file] = made
			mu.Unlock()
		}
	})
	for _, s := range shards {
		err = cmp.Or(err, s.mistake)
	}
	return edits, err
}

func editFile(p Package, costs *costs, file *ast.File) []Edit {
	e := &editor{Package: p, costs: costs, isGenerated: ast.IsGenerated(file), barsDirectives: p.BarsLineDirectives[file]}
	for _, decl := range file.Decls {
		if fn, ok := decl.(*ast.FuncDecl); !ok || MayEdit(fn) {
			e.declaration(survey(decl, costs.Info, p.SharesLoopVariables[file]), file.Name.Name == "main")
		}
	}
	if len(e.edits) > 0 {
		// A tool that prints the file again would spread a group of imports over several lines, and Orchestrion then miscounts the rest.
		e.edits = append(e.edits, Edit{At: file.Name.End(), Text: `; import lullRuntime "runtime"; import lullUnsafe "unsafe"`})
	}
	return e.withOthers(file)
}
