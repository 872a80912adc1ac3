package abi

// A call that has a traceparent carries its token as a member of the W3C tracestate.
// A service in any language passes that on, if it propagates traces.

const (
	LullStateHeader, LullStateField = "Tracestate", "tracestate"
	// LullStateKey begins lull's member.
	LullStateKey = "lull="
	// LullMemberLen is the length of that member.
	LullMemberLen = len(LullStateKey) + LullTextLen

	// Tracers drop members past these limits, and some then drop the whole list.
	lullMaxMembers, lullMaxState = 32, 512
)

// LullOtherMembers joins the lines of a tracestate, without any member of lull's. Each member
// comes after a comma, so that lull's can go in front. It reports whether there is room for that.
func LullOtherMembers(lines []string) (others string, fits bool) {
	count := 0
	for _, list := range lines {
		for list != "" {
			var member string
			member, list = lullCut(list, ',')
			if member = lullTrim(member); member == "" || lullIsMember(member) {
				continue
			}
			if count++; count >= lullMaxMembers {
				return "", false
			}
			others += "," + member
		}
	}
	if LullMemberLen+len(others) > lullMaxState {
		return "", false
	}
	return others, true
}

// LullStateToken returns the value of lull's member in one line of a tracestate, or "".
func LullStateToken(list string) string {
	for list != "" {
		var member string
		member, list = lullCut(list, ',')
		if member = lullTrim(member); lullIsMember(member) {
			return member[len(LullStateKey):]
		}
	}
	return ""
}

func lullIsMember(member string) bool {
	return len(member) >= len(LullStateKey) && member[:len(LullStateKey)] == LullStateKey
}

// LullSpanOf folds a traceparent's ids into a number. That is zero only if the traceparent is not valid.
func LullSpanOf(parent string) uint32 {
	trace := LullTraceIn(parent)
	if trace == (LullTraceID{}) {
		return 0
	}
	span, _ := lullHex(parent[36:52])
	return max(uint32(((trace[0]*lullOdd+trace[1])*lullOdd+span)*lullOdd>>32), 1)
}

// lullOdd mixes the bits of a number that it multiplies.
const lullOdd = 0x9e3779b97f4a7c15
