package keep

import (
	"errors"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/tools/go/types/typeutil"
)

// go/types uses one core, and the compiler waits for it. So a large package is checked in shards, side by
// side. Each has all the declarations and only its own files' bodies, and so has objects of its own.

// A shard is some of a package's files.
type shard struct {
	*types.Info
	files []*ast.File
	// mistake is the first in its files.
	mistake error
	// called has the positions of the functions that it calls by name.
	called map[token.Pos]bool
}

// split depends only on the files, so that every machine makes the same edits.
func split(files []*ast.File) []*shard {
	const shardBytes, mostShards = 400 << 10, 8
	size := func(file *ast.File) int { return int(file.FileEnd - file.FileStart) }
	total := 0
	for _, file := range files {
		total += size(file)
	}
	shards := make([]*shard, min(total/shardBytes+1, mostShards))
	sizes := make([]int, len(shards))
	for i := range shards {
		shards[i] = &shard{called: map[token.Pos]bool{}}
	}
	for _, file := range slices.SortedStableFunc(slices.Values(files), func(a, b *ast.File) int { return size(b) - size(a) }) {
		smallest := slices.Index(sizes, slices.Min(sizes))
		shards[smallest].files, sizes[smallest] = append(shards[smallest].files, file), sizes[smallest]+size(file)
	}
	return shards
}

func eachShard(shards []*shard, do func(*shard)) {
	var group sync.WaitGroup
	for _, s := range shards {
		group.Go(func() { do(s) })
	}
	group.Wait()
}

// imports are read before any shard is checked, since reading one package can add to another.
type imports map[string]imported

type imported struct {
	*types.Package
	err error
}

func readImports(p Package) imports {
	all := imports{}
	for _, file := range p.Files {
		for _, spec := range file.Imports {
			path, _ := strconv.Unquote(spec.Path.Value)
			if _, known := all[path]; !known {
				found, err := p.Importer.Import(path)
				all[path] = imported{found, err}
			}
		}
	}
	return all
}

// Import implements types.Importer.
func (all imports) Import(path string) (*types.Package, error) {
	return all[path].Package, all[path].err
}

func (s *shard) has(at token.Pos) bool {
	return slices.ContainsFunc(s.files, func(file *ast.File) bool { return file.FileStart <= at && at <= file.FileEnd })
}

func (s *shard) check(p Package, from imports) {
	s.Info = &types.Info{
		Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{},
		Implicits: map[ast.Node]types.Object{}, Selections: map[*ast.SelectorExpr]*types.Selection{},
	}
	files := slices.Clone(p.Files)
	for i, file := range files {
		if !slices.Contains(s.files, file) {
			files[i] = withoutBodies(file)
		}
	}
	config := types.Config{Importer: from, Sizes: sizes, Error: func(err error) {
		if mistake, ok := errors.AsType[types.Error](err); s.mistake == nil && (!ok || s.has(mistake.Pos)) {
			s.mistake = err
		}
	}}
	_, _ = config.Check(p.Path, p.Positions, files, s.Info)
	for e := range s.Types {
		if call, ok := e.(*ast.CallExpr); ok {
			if callee := typeutil.StaticCallee(s.Info, call); callee != nil {
				s.called[callee.Pos()] = true
			}
		}
	}
}

func withoutBodies(file *ast.File) *ast.File {
	outline := *file
	outline.Decls = slices.Clone(file.Decls)
	for i, decl := range outline.Decls {
		if fn, ok := decl.(*ast.FuncDecl); ok {
			outline.Decls[i] = &ast.FuncDecl{Recv: fn.Recv, Name: fn.Name, Type: fn.Type}
		}
	}
	return &outline
}
