package token

import (
	"fmt"
	"strings"

	"lull.example/lull/internal/token/abi"
)

// A TraceID is the W3C trace id of a request. Zero is none.
type TraceID abi.LullTraceID

// ParseTrace reads what a user gives: 32 hexadecimal digits, or a whole traceparent. No text is no id.
func ParseTrace(text string) (TraceID, error) {
	parent := strings.ToLower(strings.TrimSpace(text))
	if !strings.Contains(parent, "-") {
		parent = "00-" + parent + "-0000000000000001-00"
	}
	id := TraceID(abi.LullTraceIn(parent))
	if id.IsZero() && text != "" {
		return id, fmt.Errorf("%.80q is not a trace id: give its 32 hexadecimal digits, which are not all 0, or the whole traceparent", text)
	}
	return id, nil
}

// IsZero reports whether there is no id.
func (id TraceID) IsZero() bool { return id == TraceID{} }

// String returns the id as a traceparent has it, or "" for none.
func (id TraceID) String() string {
	if id.IsZero() {
		return ""
	}
	return fmt.Sprintf("%016x%016x", id[0], id[1])
}

// A Selector picks requests by all of its fields that are not zero.
type Selector struct {
	Owner Tag     `json:"owner,omitempty"`
	Trace TraceID `json:"trace,omitzero"`
	Pick  Pick    `json:"pick,omitempty"`
}

// IsFor reports whether the work is proven to be for a request that s picks. The zero Selector picks all work.
func (c Chain) IsFor(s Selector) bool {
	return s == Selector{} || !c.Unproven && c.MayBeFor(s) && (s.Pick == 0 || c.Picks.Has(s.Pick))
}

// MayBeFor is IsFor with no need of proof: it is enough that such a request started the work.
func (c Chain) MayBeFor(s Selector) bool {
	return (s.Owner == 0 || c.Token.Tag == s.Owner) && (s.Trace.IsZero() || c.Trace == s.Trace) && (s.Pick == 0 || c.Picks.More || c.Picks.Has(s.Pick))
}

// ProvenTrace returns the trace id of the request that the work is proven to be for, or "".
func (c Chain) ProvenTrace() string {
	if c.Unproven {
		return ""
	}
	return c.Trace.String()
}

// HasTraces reports whether any request had come with a trace id when the process was opened.
func (p *Process) HasTraces() bool { return p.core.traces }
