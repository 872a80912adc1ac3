package api

import (
	"crypto/sha256"
	"encoding/hex"
	"path"
	"slices"
	"strings"
)

// SourceRequest asks for a source file of a process's build.
type SourceRequest struct {
	Hit     string `json:"hit,omitempty"` // if it has a snapshot, the process is one of that
	Process string `json:"process"`
	File    string `json:"file"`
	// Sum is the frame's SourceSum. The process may run another build by now.
	Sum string `json:"sum,omitempty"`
	// MarksOnly leaves out the text, so the answer comes even if the process's host lacks the file.
	MarksOnly bool `json:"marks_only,omitempty"`
}

// Source is a source file.
type Source struct {
	Text string `json:"text"`
	// Notice, if not empty, says that the text is not the one that was built, or not the user's own.
	Notice string `json:"notice,omitempty"`
	// Unchecked, if not empty, says that nothing proves the text to be the one that was built.
	Unchecked string      `json:"unchecked,omitempty"`
	Marks     SourceMarks `json:"marks,omitzero"`
}

// SourceMarks are what a build shows of one of its files.
type SourceMarks struct {
	// Sum is the file's SourceSum, if lull build made the program.
	Sum string `json:"sum,omitempty"`
	// A plain build shows only which lines of a Go file have code, and which begin a function.
	Code  []int `json:"code,omitempty"`
	Funcs []int `json:"funcs,omitempty"`
}

// SourceSum is the same for checkouts that differ only in how their lines end.
func SourceSum(text string) string {
	sum := sha256.Sum256([]byte(strings.ReplaceAll(text, "\r\n", "\n")))
	return hex.EncodeToString(sum[:8])
}

// Fit reports whether a text may be the one that was built.
func (m SourceMarks) Fit(text string) bool {
	if m.Sum != "" {
		return m.Sum == SourceSum(text)
	}
	if strings.Contains(text, "\n//line ") || strings.Contains(text, "/*line ") {
		return true // the build's numbers are not this file's
	}
	lines := strings.Split(text, "\n")
	line := func(n int) string {
		if n < 1 || n > len(lines) {
			return ""
		}
		return strings.TrimSpace(lines[n-1])
	}
	return !slices.ContainsFunc(m.Code, func(n int) bool { return line(n) == "" || strings.HasPrefix(line(n), "//") }) &&
		!slices.ContainsFunc(m.Funcs, func(n int) bool { return !strings.Contains(line(n), "func") })
}

// ChangedSource is the notice for a text that does not fit its build.
func ChangedSource(file string) string {
	return path.Base(file) + " has changed since the program was built, so these may not be the lines that it runs"
}

// UncheckedSource is the mark of a file that the build has no sum of.
func UncheckedSource(file string) string {
	return path.Base(file) + " cannot be checked against this build, which has no sum of it"
}

// OtherCopy is in every message about a user's file that does not fit a build.
const OtherCopy = "is not the one that was built"
