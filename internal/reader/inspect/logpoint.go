package inspect

import (
	"strings"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/expr"
)

// Log returns a logpoint's message at a parked hit. An expression that fails is
// shown as its error.
func (p *Process) Log(hit trap.Hit, message string) (string, error) {
	parts, err := expr.ParseMessage(message)
	if err != nil {
		return "", err
	}
	st, err := p.stillAtHit(hit)
	if err != nil {
		return "", err
	}
	var out strings.Builder
	err = st.read(st.top, func() error {
		s := st.scope(st.top)
		for _, part := range parts {
			out.WriteString(part.Text)
			if part.Source != "" {
				out.WriteString(s.logText(part.Source))
			}
		}
		return nil
	})
	return out.String(), err
}
