package inspect

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// A statement is how a line of one build is known again in another.
type statement struct {
	File string `json:"file"` // see symbols.lastingName
	// Closeness is how well the build's file fitted a full path: see symbols.closeness.
	Closeness int `json:"closeness,omitempty"`
	Line      int `json:"line"`
	// Sum is that of the file, in which the line's number is then enough.
	Sum string `json:"sum,omitempty"`
	// Passage and Keys find it by its text.
	Passage string   `json:"passage,omitempty"`
	Keys    lineKeys `json:"keys,omitzero"`
	// Function, Shape and Offset find it in a function whose code has not changed.
	Function string `json:"function,omitempty"`
	Shape    uint64 `json:"shape,omitempty"`
	Offset   int    `json:"offset,omitempty"`
}

// A pin is what a location carries besides the words of its user.
type pin struct {
	InModule string `json:"in_module,omitempty"`
	// Own has the statement as the user's copy of the file has it, if the client could read that.
	Own []statement `json:"own,omitempty"`
	// Statements has one for each file that the location has meant.
	Statements []statement `json:"statements,omitempty"`
	// AnyGroup says that other programs may have the location in files of their own.
	AnyGroup bool `json:"any_group,omitempty"`
}

const pinMark = "\x00"

// Pinned returns the location to resolve for a breakpoint. With what Agree returned, it
// means the same statement in every build, on whichever line that is.
func Pinned(spec api.BreakpointSpec, agreed string) string {
	encoded, _ := json.Marshal(pin{spec.InModule, decodeStatements(spec.OwnCopy), decodeStatements(agreed), spec.Group == api.AnyGroup})
	return spec.Location + pinMark + string(encoded)
}

// StatementIn identifies the statement on a line of a text, for api.BreakpointSpec.OwnCopy.
func StatementIn(text string, line int) string {
	return encodeStatements(digestOf(text).statementOn(line))
}

func (w wording) statementOn(line int) statement {
	passage := w.passageOf(line)
	return statement{Line: line, Sum: w.Sum, Passage: passage, Keys: w.passageNamed(passage).keysOf(line)}
}

func unpin(pinned string) (location string, p pin) {
	at := strings.LastIndex(pinned, pinMark)
	if at < 0 || json.Unmarshal([]byte(pinned[at+len(pinMark):]), &p) != nil {
		return strings.TrimSpace(pinned), pin{}
	}
	return strings.TrimSpace(pinned[:at]), p
}

func encodeStatements(list ...statement) string {
	if len(list) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(list)
	return string(encoded)
}

func decodeStatements(encoded string) (list []statement) {
	_ = json.Unmarshal([]byte(encoded), &list) // a function's location has none
	return list
}

// Agree settles what a breakpoint means, from the Location.Statement of each build that has
// it, or from its own earlier answer. For each file the first counts. A full path means
// only the file that fits it best, and is refused if several services have one that fits as well.
func Agree(spec api.BreakpointSpec, statements ...string) (string, error) {
	var agreed []statement
	for _, encoded := range statements {
		for _, next := range decodeStatements(encoded) {
			switch {
			case len(agreed) == 0 || next.Closeness > agreed[0].Closeness:
				agreed = []statement{next}
			case spec.Group != api.AnyGroup || next.Closeness < agreed[0].Closeness:
			case !slices.ContainsFunc(agreed, func(known statement) bool { return known.File == next.File }):
				agreed = append(agreed, next)
			}
		}
	}
	if len(agreed) > 1 && agreed[0].Closeness > 0 {
		var files []string
		for _, each := range agreed {
			files = append(files, each.File)
		}
		return encodeStatements(agreed[0]), ambiguous(spec.Location, files, "name one of those, or the group")
	}
	return encodeStatements(agreed...), nil
}

// in returns the statement that a breakpoint means in a file, which is nil if that has yet to be settled.
func (p pin) in(file string, closeness int) (*statement, error) {
	if i := slices.IndexFunc(p.Statements, func(known statement) bool { return known.File == file }); i >= 0 {
		return &p.Statements[i], nil
	}
	switch {
	case len(p.Statements) == 0:
		return nil, nil
	case !p.AnyGroup: // a new build may have moved the file
		return &p.Statements[0], nil
	case closeness > 0 && closeness <= p.Statements[0].Closeness:
		return nil, &NotFoundError{fmt.Sprintf("the breakpoint is in %s, and this build has %s", p.Statements[0].File, file)}
	}
	return nil, nil
}

func ambiguous(name string, matches []string, advice string) error {
	const maxListed = 5
	slices.Sort(matches)
	list := strings.Join(matches[:min(len(matches), maxListed)], ", ")
	if len(matches) > maxListed {
		list += fmt.Sprintf(" and %d more", len(matches)-maxListed)
	}
	return fmt.Errorf("%s is ambiguous: it may be %s; %s", name, list, advice)
}

// A NotFoundError says that a build has no such file or function. Another build
// may well have it.
type NotFoundError struct{ message string }

func (e *NotFoundError) Error() string { return e.message }
