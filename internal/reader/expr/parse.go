package expr

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/scanner"
	"go/token"
	"strings"
)

// MaxSource is the most bytes in an expression or a logpoint's message.
const MaxSource = 4096

// Parse checks an expression's syntax.
func Parse(source string) (ast.Expr, error) {
	if len(source) > MaxSource {
		return nil, fmt.Errorf("the expression has %d bytes, and the limit is %d", len(source), MaxSource)
	}
	root, err := parser.ParseExpr(hidePaths(source))
	var list scanner.ErrorList
	if errors.As(err, &list) {
		return nil, fmt.Errorf("%q is not a Go expression: %s at column %d", source, list[0].Msg, list[0].Pos.Column)
	}
	return root, err
}

// hidePaths turns the path in "import/path".Name into an identifier of the same length, which
// the parser takes in a type too.
func hidePaths(source string) string {
	if !strings.Contains(source, `".`) {
		return source
	}
	var s scanner.Scanner
	file, hidden := token.NewFileSet().AddFile("", 1, len(source)), []byte(source)
	s.Init(file, []byte(source), nil, 0)
	for pos, tok, text := s.Scan(); tok != token.EOF; pos, tok, text = s.Scan() {
		if at := file.Offset(pos); tok == token.STRING && text[0] == '"' && strings.HasPrefix(source[at:], text+".") {
			copy(hidden[at:], strings.Repeat("_", len(text)))
		}
	}
	return string(hidden)
}

// Operand returns an expression in a form that a selector or an index can follow.
func Operand(source string) string {
	root, err := Parse(source)
	if err != nil {
		return source
	}
	switch root.(type) {
	case *ast.UnaryExpr, *ast.BinaryExpr, *ast.StarExpr:
		return "(" + textOf(source, root) + ")"
	}
	return textOf(source, root)
}

func textOf(source string, node ast.Node) string {
	return source[min(int(node.Pos())-1, len(source)):min(int(node.End())-1, len(source))]
}

// A Part of a logpoint's message is text, then an expression unless that is empty.
type Part struct{ Text, Source string }

// ParseMessage splits a message in which each {expression} stands for its value, and {{ for a brace.
func ParseMessage(message string) (parts []Part, err error) {
	if len(message) > MaxSource {
		return nil, fmt.Errorf("the message has %d bytes, and the limit is %d", len(message), MaxSource)
	}
	for {
		text, rest, found := strings.Cut(message, "{")
		if !found {
			return append(parts, Part{Text: text}), nil
		}
		if after, escaped := strings.CutPrefix(rest, "{"); escaped {
			parts, message = append(parts, Part{Text: text + "{"}), after
			continue
		}
		source, err := firstExpression(rest)
		if err != nil {
			return nil, err
		}
		parts, message = append(parts, Part{text, source}), rest[len(source)+1:]
	}
}

// firstExpression returns what comes before the first } that ends an expression. The
// expression may have braces of its own.
func firstExpression(text string) (string, error) {
	var first error
	for i := range len(text) {
		if text[i] != '}' {
			continue
		}
		_, err := Parse(text[:i])
		if err == nil {
			return text[:i], nil
		}
		first = firstError(first, err)
	}
	return "", firstError(first, errors.New("the message has a { with no }: write {{ for a brace"))
}
