package inspect

import (
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/expr"
)

// A Message is a logpoint's, with its values.
type Message struct {
	Text string
	// Inferred says that some value is: see api.Variable.
	Inferred bool
	// Fills has the values that may hold text.
	Fills []api.Fill
}

// Log returns a logpoint's message at a parked hit. An expression that fails is
// shown as its error.
func (p *Process) Log(hit trap.Hit, message string) (logged Message, _ error) {
	parts, err := expr.ParseMessage(message)
	if err != nil {
		return logged, err
	}
	st, err := p.stillAtHit(hit)
	if err != nil {
		return logged, err
	}
	var out strings.Builder
	err = st.read(st.top, func() error {
		s := st.scope(st.top)
		for _, part := range parts {
			out.WriteString(part.Text)
			if part.Source != "" {
				text, unquoted, inferred := s.logText(part.Source)
				if unquoted || strings.ContainsAny(text, `"[`) {
					logged.Fills = append(logged.Fills, api.Fill{Expr: part.Source, Start: out.Len(), End: out.Len() + len(text), Unquoted: unquoted})
				}
				out.WriteString(text)
				logged.Inferred = logged.Inferred || inferred
			}
		}
		return nil
	})
	logged.Text = out.String()
	return logged, err
}
