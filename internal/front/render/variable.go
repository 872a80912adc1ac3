package render

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"lull.example/lull/internal/api"
)

// widestValue is the length past which a value is cut short in a list, and
// shown one child a line when it is asked for.
const widestValue = 100

// Variables writes one line for each variable.
func (p *Printer) Variables(variables []api.Variable) {
	if len(variables) == 0 {
		p.line(faint.of("(none)"))
	}
	p.variables("", variables)
}

func (p *Printer) variables(indent string, variables []api.Variable) {
	for _, v := range variables {
		if !v.Unavailable && utf8.RuneCountInString(v.Value) > widestValue {
			v.Value = fmt.Sprintf("%.*s…", widestValue, v.Value)
		}
		p.line(plain.of("%s%s", indent, v.Name), faint.of(" = "), value(v), inferred(v.Inferred), basis(v.Basis))
	}
}

// InferredMark follows a value that is inferred from optimised code.
const InferredMark = "  (inferred)"

// Marked returns a value's one line, with its mark if it has one.
func Marked(v api.Variable) string {
	if v.Inferred {
		v.Value += InferredMark
	}
	return v.Value + BasisMark(v.Basis)
}

func inferred(isInferred bool) span {
	if isInferred {
		return warning.of(InferredMark)
	}
	return plain.of("")
}

// LineInferredMark follows a frame, or the end of a step, whose line is inferred from optimised code.
const LineInferredMark = "  (line inferred)"

func lineInferred(isInferred bool) span {
	if isInferred {
		return warning.of(LineInferredMark)
	}
	return plain.of("")
}

func value(v api.Variable) span {
	if v.Unavailable {
		return faint.of("%s", v.Value)
	}
	return plain.of("%s", v.Value)
}

// Value writes the result of an expression, whose children are those of a page.
func (p *Printer) Value(v api.Variable, page api.Page) {
	end := int64(page.Start + len(v.Children))
	partial := v.Indexed && (page.Start > 0 || end < v.Len)
	unfolded := slices.ContainsFunc(v.Children, func(child api.Variable) bool { return len(child.Children) > 0 })
	if len(v.Children) == 0 && (page.Start == 0 || !v.Indexed) || !partial && (v.Readable || !unfolded && len(v.Value) <= widestValue) {
		p.line(value(v), inferred(v.Inferred), basis(v.Basis))
		return
	}
	p.line(strong.of("%s", typeOf(v)), lengthOf(v), inferred(v.Inferred), basis(v.Basis))
	p.children(indentation, v.Children)
	if v.Indexed && end < v.Len {
		p.line(faint.of("%s… %d more; see them with --start %d", indentation, v.Len-end, end))
	}
}

const indentation = "    "

func typeOf(v api.Variable) string {
	if v.Dynamic != "" {
		return v.Type + "(" + v.Dynamic + ")"
	}
	return v.Type
}

func lengthOf(v api.Variable) span {
	if v.Indexed {
		return plain.of(", length %d", v.Len)
	}
	return plain.of("")
}

// children writes each on a line, or with its own children below it.
func (p *Printer) children(indent string, list []api.Variable) {
	for _, v := range list {
		name := plain.of("%s%s", indent, v.Name)
		if len(v.Children) == 0 {
			p.line(name, faint.of(" = "), value(v))
			continue
		}
		p.line(name, faint.of(" = "), strong.of("%s", v.Value), lengthOf(v))
		p.children(indent+indentation, v.Children)
		if more := v.Len - int64(len(v.Children)); v.Indexed && more > 0 {
			p.line(faint.of("%s%s… %d more", indent, indentation, more))
		}
	}
}
