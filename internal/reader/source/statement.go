package source

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// A Statement is how a line of one build is known again in another.
type Statement struct {
	File string `json:"file"` // by the name that it has in every build
	// Program is the main package of the build. A group may have several, such as a launcher and its service.
	Program string `json:"program,omitempty"`
	// Closeness is how well the build's file fitted a full path: how many parts at their ends are the same.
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
	// Others are what the location meant in the other versions of the file that ran when the breakpoint was set.
	// One of them counts only in a build that lacks this statement.
	Others []Statement `json:"others,omitempty"`
}

// isOfProgram reports whether another statement is of the same program. One that an earlier release stored is of any.
func (s Statement) isOfProgram(other Statement) bool {
	return other.Program == "" || other.Program == s.Program
}

// addOther keeps what the same location means in another build of the file, unless that is nothing new.
func (s *Statement) addOther(other Statement) {
	isSame := func(known Statement) bool {
		return known.Line == other.Line && known.Sum == other.Sum && (known.Sum != "" || known.Shape == other.Shape)
	}
	if !isSame(*s) && !slices.ContainsFunc(s.Others, isSame) {
		s.Others = append(s.Others, other)
	}
}

// A Pin is what a location carries besides the words of its user.
type Pin struct {
	InModule string `json:"in_module,omitempty"`
	// Own has the statement as the user's copy of the file has it, if the client could read that.
	Own []Statement `json:"own,omitempty"`
	// Statements has one for each file that the location has meant.
	Statements []Statement `json:"statements,omitempty"`
	// AnyGroup says that other programs may have the location in files of their own.
	AnyGroup bool `json:"any_group,omitempty"`
}

const pinMark = "\x00"

// Pinned returns the location to resolve for a breakpoint. With what Agree returned, it
// means the same statement in every build, on whichever line that is.
func Pinned(spec api.BreakpointSpec, agreed string) string {
	encoded, _ := json.Marshal(Pin{spec.InModule, decodeStatements(spec.OwnCopy), decodeStatements(agreed), spec.Group == api.AnyGroup})
	return spec.Location + pinMark + string(encoded)
}

// StatementIn identifies the statement on a line of a text, for api.BreakpointSpec.OwnCopy.
func StatementIn(text string, line int) string {
	return Encode(DigestOf(text).StatementOn(line))
}

// LineOf returns the line that a statement of another version of the file has, or zero if that cannot be told.
func (w wording) LineOf(known Statement) int { return w.passageNamed(known.Passage).find(known.Keys) }

// HasWording reports whether the statement can be looked for by its text.
func (s Statement) HasWording() bool { return s.Keys != lineKeys{} }

// StatementOn describes the statement on a line, as far as the text can.
func (w wording) StatementOn(line int) Statement {
	passage := w.passageOf(line)
	return Statement{Line: line, Sum: w.Sum, Passage: passage, Keys: w.passageNamed(passage).keysOf(line)}
}

// Unpin is the inverse of Pinned. It also takes a location as its user wrote it.
func Unpin(pinned string) (location string, p Pin) {
	at := strings.LastIndex(pinned, pinMark)
	if at < 0 || json.Unmarshal([]byte(pinned[at+len(pinMark):]), &p) != nil {
		return strings.TrimSpace(pinned), Pin{}
	}
	return strings.TrimSpace(pinned[:at]), p
}

// Encode returns the form in which a plan carries its statements.
func Encode(list ...Statement) string {
	if len(list) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(list)
	return string(encoded)
}

func decodeStatements(encoded string) (list []Statement) {
	_ = json.Unmarshal([]byte(encoded), &list) // a function's location has none
	return list
}

// Agree settles what a breakpoint means, from the Plan.Statement of each build that has
// it, or from its own earlier answer. For each file the first counts, and has the rest as its Others. A full path means
// only the file that fits it best, and is refused if several services have one that fits as well.
func Agree(spec api.BreakpointSpec, statements ...string) (string, error) {
	var agreed []Statement
	for _, encoded := range statements {
		for _, next := range decodeStatements(encoded) {
			ofFile := slices.IndexFunc(agreed, func(known Statement) bool { return known.File == next.File })
			switch {
			case len(agreed) == 0 || next.Closeness > agreed[0].Closeness:
				agreed = []Statement{next}
			case ofFile >= 0 && next.Closeness == agreed[ofFile].Closeness && next.isOfProgram(agreed[ofFile]):
				agreed[ofFile].addOther(next)
			case spec.Group != api.AnyGroup && slices.ContainsFunc(agreed, next.isOfProgram), next.Closeness < agreed[0].Closeness:
			case ofFile < 0:
				agreed = append(agreed, next)
			}
		}
	}
	if len(agreed) > 1 && agreed[0].Closeness > 0 {
		var files []string
		for _, each := range agreed {
			files = append(files, each.File)
		}
		return Encode(agreed[0]), Ambiguous(spec.Location, files, "name one of those, or the group")
	}
	return Encode(agreed...), nil
}

// In returns the statement that a breakpoint means in a file, which is nil if that has yet to be settled.
func (p Pin) In(program, file string, closeness int) (*Statement, error) {
	if i := slices.IndexFunc(p.Statements, func(known Statement) bool { return known.File == file }); i >= 0 {
		return &p.Statements[i], nil
	}
	switch own := slices.IndexFunc(p.Statements, Statement{Program: program}.isOfProgram); {
	case len(p.Statements) == 0:
		return nil, nil
	case !p.AnyGroup && own >= 0: // a new build may have moved the file
		return &p.Statements[own], nil
	case closeness > 0 && closeness <= p.Statements[0].Closeness:
		return nil, &NotFoundError{fmt.Sprintf("the breakpoint is in %s, and this build has %s", p.Statements[0].File, file)}
	}
	return nil, nil
}

// Ambiguous returns the error for a name that may mean several things.
func Ambiguous(name string, matches []string, advice string) error {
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
type NotFoundError struct{ Message string }

func (e *NotFoundError) Error() string { return e.Message }
