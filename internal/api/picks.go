package api

import (
	"errors"
	"strings"

	"lull.example/lull/internal/token"
)

// Pairs has a line for each NAME=VALUE. It is a string so that specs can be compared.
type Pairs string

// List returns the lines.
func (p Pairs) List() []string {
	return strings.FieldsFunc(string(p), func(r rune) bool { return r == '\n' })
}

func (p *Pairs) String() string { return string(*p) }

// Type implements pflag.Value.
func (*Pairs) Type() string { return "pair" }

// Set implements pflag.Value. It adds a line.
func (p *Pairs) Set(pair string) error {
	if !strings.Contains(pair, "=") || strings.Contains(pair, "\n") {
		return errors.New("write NAME=VALUE, on one line")
	}
	*p = Pairs(strings.Join(append(p.List(), pair), "\n"))
	return nil
}

// A PickOption is one of a breakpoint's options that pick requests.
type PickOption struct {
	Name  string
	In    token.TermKind
	Pairs Pairs
}

// Picks returns each of them, whether or not it is set.
func (s BreakpointSpec) Picks() []PickOption {
	return []PickOption{{"header", token.InHeader, s.Header}, {"query", token.InQuery, s.Query}, {"baggage", token.InBaggage, s.Baggage}}
}

// A CallList has the calls that a tagged or picked request has made. Each is followed by those that were made for it.
type CallList struct {
	Calls []LoggedCall `json:"calls"`
	// Notes say why some may be missing.
	Notes []string `json:"notes,omitempty"`
}

// A LoggedCall is a call or a message, as its sender saw it.
type LoggedCall struct {
	Operation string `json:"operation"`
	// Process and Group made the call. Depth counts the calls between them and the request's first service.
	Process string `json:"process"`
	Group   string `json:"group"`
	Depth   int    `json:"depth"`
	// StartMS is from when the request entered the fleet, less its time on the network. Both are in the fleet's time.
	StartMS    float64 `json:"start_ms"`
	DurationMS float64 `json:"duration_ms"`
	Finished   bool    `json:"finished"`
	// Status is HTTP's or gRPC's, the transport's error, or "sent" for a message. It is empty until there is one.
	Status string `json:"status"`
	// Request and Reply end in "…" if they were cut short.
	Request string `json:"request,omitempty"`
	Reply   string `json:"reply,omitempty"`
	// LeadsToHit says that the hit was inside this call.
	LeadsToHit bool `json:"leads_to_hit,omitempty"`
}
