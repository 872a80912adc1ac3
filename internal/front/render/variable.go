package render

import (
	"fmt"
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
		p.line(plain.of("%s%s", indent, v.Name), faint.of(" = "), value(v))
	}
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
	if len(v.Children) == 0 && page.Start == 0 || !partial && len(v.Value) <= widestValue {
		p.line(value(v))
		return
	}
	if v.Indexed {
		p.line(strong.of("%s", v.Type), plain.of(", length %d", v.Len))
	} else {
		p.line(strong.of("%s", v.Type))
	}
	p.variables("    ", v.Children)
	if v.Indexed && end < v.Len {
		p.line(faint.of("    … %d more; see them with --start %d", v.Len-end, end))
	}
}
