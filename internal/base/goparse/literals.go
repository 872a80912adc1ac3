package goparse

import (
	"go/ast"
	"go/parser"
	"go/scanner"
	"go/token"
	"reflect"
	"slices"
)

// withUntypedLiterals parses a copy of the text in which each such literal has the type _, and returns
// the tree that a newer parser would make of the text itself at start. It returns nil if that does not help.
func withUntypedLiterals(start token.Pos, text []byte, mode parser.Mode) *ast.File {
	var typed []byte
	var added []int // offsets in typed
	from := 0
	for _, at := range untypedLiterals(text) {
		// The space keeps it apart from a keyword.
		typed, from = append(append(typed, text[from:at]...), " _"...), at
		added = append(added, len(typed)-2, len(typed)-1)
	}
	if added == nil {
		return nil
	}
	file, err := parse(token.NewFileSet(), "", append(typed, text[from:]...), mode)
	if err != nil {
		return nil
	}
	base := file.FileStart
	for node := range ast.Preorder(file) {
		if literal, ok := node.(*ast.CompositeLit); ok && literal.Type != nil {
			if _, isAdded := slices.BinarySearch(added, int(literal.Type.Pos()-base)); isAdded {
				literal.Type = nil
			}
		}
	}
	movePositions(file, func(pos token.Pos) token.Pos {
		before, _ := slices.BinarySearch(added, int(pos-base))
		return start + pos - base - token.Pos(before)
	})
	return file
}

// untypedLiterals returns the offset of each brace that stands where only an operand can.
func untypedLiterals(text []byte) (offsets []int) {
	wantsOperand := []token.Token{token.LPAREN, token.LBRACK, token.COMMA, token.ASSIGN, token.DEFINE, token.RETURN, token.ARROW, token.AND, token.EQL, token.NEQ}
	var s scanner.Scanner
	file := token.NewFileSet().AddFile("", -1, len(text))
	s.Init(file, text, nil, 0)
	for last := token.ILLEGAL; last != token.EOF; {
		pos, next, _ := s.Scan()
		if next == token.LBRACE && slices.Contains(wantsOperand, last) {
			offsets = append(offsets, file.Offset(pos))
		}
		last = next
	}
	return offsets
}

// movePositions changes every valid position in a tree.
func movePositions(file *ast.File, move func(token.Pos) token.Pos) {
	moved := map[ast.Node]bool{}
	visit := func(root ast.Node) {
		for node := range ast.Preorder(root) {
			if moved[node] { // a comment may be both a node's and the file's
				continue
			}
			moved[node] = true
			for _, field := range reflect.ValueOf(node).Elem().Fields() {
				if pos, ok := reflect.TypeAssert[token.Pos](field); ok && pos.IsValid() {
					field.SetInt(int64(move(pos)))
				}
			}
		}
	}
	visit(file)
	for _, comments := range file.Comments {
		visit(comments)
	}
}
