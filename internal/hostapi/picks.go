package hostapi

import (
	"math"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/token"
)

const maxTermBytes = 8192

// TermsOf returns what a request must have as it enters the fleet, for a breakpoint to fire.
func TermsOf(spec api.BreakpointSpec) (terms []token.Term, _ error) {
	if len(spec.Header)+len(spec.Query)+len(spec.Baggage) > maxTermBytes {
		return nil, rpc.Errorf(rpc.TooLarge, "--header, --query and --baggage may have %d bytes in all", maxTermBytes)
	}
	for _, option := range spec.Picks() {
		for _, pair := range option.Pairs.List() {
			name, value, hasValue := strings.Cut(pair, "=")
			if !hasValue || name == "" || option.In != token.InQuery && !httpguts.ValidHeaderFieldName(name) {
				return nil, rpc.Errorf(rpc.Invalid, "--%s takes NAME=VALUE, not %.80q", option.Name, pair)
			}
			if option.In == token.InHeader {
				name, value = strings.ToLower(name), strings.TrimSpace(value)
			}
			terms = append(terms, token.Term{In: option.In, Name: name, Value: value})
		}
	}
	if len(terms) > token.MaxTerms {
		return nil, rpc.Errorf(rpc.Invalid, "a breakpoint takes --header, --query and --baggage at most %d times in all", token.MaxTerms)
	}
	return terms, nil
}

// PickFor returns the number for the terms of a new breakpoint. Those with the same terms share one. A new number follows
// the breakpoint's id, so that it is long before one comes to mean something else to a request that is under way.
func PickFor(id int, spec api.BreakpointSpec, standing map[int]Intent) (token.Pick, error) {
	terms, err := TermsOf(spec)
	if len(terms) == 0 {
		return 0, err
	}
	isTaken := map[token.Pick]bool{0: true}
	for _, intent := range standing {
		others, _ := TermsOf(intent.BreakpointSpec) // they have been checked
		if slices.Equal(others, terms) {
			return intent.Pick, nil
		}
		isTaken[intent.Pick] = true
	}
	if len(isTaken) > token.MaxSelectors {
		return 0, rpc.Errorf(rpc.Conflict, "the fleet's breakpoints pick requests in %d different ways, which is the limit; some must be cleared", token.MaxSelectors)
	}
	pick := token.Pick(id & math.MaxUint16)
	for isTaken[pick] {
		pick++
	}
	return pick, nil
}
