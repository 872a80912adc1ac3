package inspect

import (
	"strings"

	"lull.example/lull/internal/inject/trap"
)

// Log returns a logpoint's message at a parked hit. An expression that fails is
// shown as its error.
func (p *Process) Log(hit trap.Hit, message string) (string, error) {
	parts, err := parseLog(message)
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
			out.WriteString(part.text)
			if part.expr == nil {
				continue
			}
			if v, err := s.evaluate(part.expr, localLoad); err != nil {
				out.WriteString(unavailable(err.Error()))
			} else {
				if s.isUnsure(part.expr) {
					out.WriteString(unsureMark)
				}
				out.WriteString((&renderer{mem: st.mem, width: maxLine}).variable(v, "", 0, 0).Value)
			}
		}
		return nil
	})
	return out.String(), parkError(err)
}
