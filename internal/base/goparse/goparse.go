// Package goparse parses Go that may be newer than the Go that built lull.
package goparse

import (
	"embed"
	"errors"
	"go/ast"
	"go/parser"
	"go/scanner"
	"go/token"
	"slices"
)

// Source is this package, which has a part in what lull build makes.
//
//go:embed goparse.go literals.go
var Source embed.FS

// File is parser.ParseFile, but it accepts generic methods, which came with Go 1.27, and Go 1.28's literals
// with no type. An older parser leaves such methods' type parameters out of the tree, and gets the rest right.
func File[Text string | []byte](files *token.FileSet, name string, text Text, mode parser.Mode) (*ast.File, error) {
	file, err := parse(files, name, []byte(text), mode)
	if err != nil {
		if again := withUntypedLiterals(file.FileStart, []byte(text), mode); again != nil {
			return again, nil
		}
	}
	return file, err
}

func parse(files *token.FileSet, name string, text []byte, mode parser.Mode) (*ast.File, error) {
	// With no text at all, the parser would read the named file.
	file, err := parser.ParseFile(files, name, append([]byte{}, text...), mode|parser.AllErrors)
	if list, ok := errors.AsType[scanner.ErrorList](err); ok {
		return file, slices.DeleteFunc(list, func(e *scanner.Error) bool { return e.Msg == "method must have no type parameters" }).Err()
	}
	return file, err
}
