package breakpoints

import (
	"slices"
	"strings"
	"unicode"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/reader/expr"
)

const (
	maxBreakpointsPerUser = 500
	maxSpecBytes          = 4096
)

func CheckSpec(spec api.BreakpointSpec) error {
	switch {
	case strings.TrimSpace(spec.Group) == "" || strings.TrimSpace(spec.Location) == "":
		return rpc.Errorf(rpc.Invalid, "a breakpoint needs a group and a location, such as `lull break pricing quote.go:42`")
	case len(spec.Group)+len(spec.Location)+len(spec.Condition)+len(spec.Log) > maxSpecBytes:
		return rpc.Errorf(rpc.TooLarge, "a breakpoint's location, condition and message may have %d bytes in all", maxSpecBytes)
	case len(spec.InModule)+len(spec.OwnCopy) > maxSpecBytes:
		return rpc.Errorf(rpc.TooLarge, "a breakpoint's in_module and own_copy may have %d bytes in all", maxSpecBytes)
	}
	if err := hostapi.CheckOptions(spec); err != nil {
		return err
	}
	_, err := expr.ParseMessage(spec.Log)
	return err
}

// checkGroup refuses what looks like a mistyped group. Any other unknown group
// may get its first member later.
func (c *Service) checkGroup(spec api.BreakpointSpec) error {
	known := c.Hosts.KnownGroups()
	if spec.Group == api.AnyGroup || spec.NewGroup || slices.Contains(known, spec.Group) {
		return nil
	}
	if nearest, edits := suggest.Nearest(spec.Group, known); nearest != "" && LooksMistyped(spec.Group, nearest, edits) {
		return rpc.Errorf(rpc.NotFound, "there is no group %q; did you mean %q? If it has yet to start, add --new-group", spec.Group, nearest)
	}
	return nil
}

// LooksMistyped tells a slip from a sibling's name, such as shard-b beside shard-a.
func LooksMistyped(name, nearest string, edits int) bool {
	stem := func(s string) string {
		if dash := strings.LastIndexAny(s, "-_."); dash >= 0 && dash == len(s)-2 {
			return s[:dash]
		}
		return strings.TrimRight(strings.TrimRightFunc(s, unicode.IsDigit), "-_.")
	}
	return stem(name) != stem(nearest) && edits <= min(2, len(nearest)/3)
}

func checkQuota(standing map[int]hostapi.Intent, user string, spec api.BreakpointSpec) error {
	count, counted := 0, 0
	for _, intent := range standing {
		if intent.Owner == user {
			count++
		}
		if intent.Counts() {
			counted++
		}
	}
	if (hostapi.Intent{BreakpointSpec: spec}).Counts() && counted >= hitcount.MaxCounted {
		return rpc.Errorf(rpc.Conflict, "the fleet has %d breakpoints with --hit-count, --times, --snapshot or --record, which is the limit; some must be cleared", counted)
	}
	if count >= maxBreakpointsPerUser {
		return rpc.Errorf(rpc.Conflict, "you have %d breakpoints, which is the limit; clear some", count)
	}
	return nil
}
