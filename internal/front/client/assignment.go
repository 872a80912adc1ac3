package client

import (
	"go/scanner"
	"go/token"
	"strings"
)

// SplitAssignment splits "target = value" at its assignment, passing over
// comparisons and the insides of strings.
func SplitAssignment(text string) (target, value string, ok bool) {
	file := token.NewFileSet().AddFile("", -1, len(text))
	var s scanner.Scanner
	s.Init(file, []byte(text), nil, 0)
	for {
		switch position, kind, _ := s.Scan(); kind {
		case token.EOF:
			return "", "", false
		case token.ASSIGN:
			at := file.Offset(position)
			target, value = strings.TrimSpace(text[:at]), strings.TrimSpace(text[at+1:])
			return target, value, target != "" && value != ""
		}
	}
}
