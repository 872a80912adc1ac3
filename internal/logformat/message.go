package logformat

import (
	"strings"

	"lull.example/lull/internal/api"
)

// A Message is a logpoint's, with its values. Its zero value is empty.
type Message struct {
	text []byte
	// Inferred says that some value is: see api.Variable.
	Inferred bool
	// Fills has the values that may hold text.
	Fills []api.Fill
}

// Text returns the message so far.
func (m Message) Text() string { return string(m.text) }

// AddText adds a part that is no value.
func (m *Message) AddText(text string) {
	if m.text == nil {
		m.text = make([]byte, 0, 128)
	}
	m.text = append(m.text, text...)
}

// AddValue adds an expression's value, as print would show it. A string that needs no escapes loses its quotes.
func (m *Message) AddValue(source, value string, inferred bool) {
	text, unquoted := strings.CutPrefix(value, `"`)
	if unquoted = unquoted && len(text) > 1 && !strings.Contains(text, `\`); unquoted {
		value = strings.TrimSuffix(text, `"`)
	}
	if unquoted || strings.ContainsAny(value, `"[`) {
		m.Fills = append(m.Fills, api.Fill{Expr: source, Start: len(m.text), End: len(m.text) + len(value), Unquoted: unquoted})
	}
	m.AddText(value)
	m.Inferred = m.Inferred || inferred
}
