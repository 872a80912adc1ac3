package main

import (
	"fmt"
	"strings"
)

// expectedSkips lists the skips that CI accepts, as "FOLDER: THE START OF THE MESSAGE".
const expectedSkips = ".ci/expected-skips"

type skip struct{ folder, test, message string }

func (s skip) line() string { return s.folder + ": " + s.message }

func (s skip) isIn(list string) bool {
	for line := range strings.Lines(list) {
		line = strings.TrimSpace(line)
		if line != "" && strings.HasPrefix(s.line(), line) {
			return true
		}
	}
	return false
}

func unexpectedSkips(skips []skip, expected string) (problems []string) {
	for _, s := range skips {
		if !s.isIn(expected) {
			problems = append(problems, fmt.Sprintf("UNEXPECTED SKIP of %s. Have .ci/run install what it needs, or add this line to %s:\n%s", s.test, expectedSkips, s.line()))
		}
	}
	return problems
}
