//go:build linux

package shapes

// Routes for the fleet in testdata/shapes, and the stacks that they must give.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

var (
	allPatterns   = []string{"direct", "dropped", "fanout", "spawn", "ownpool", "retry", "hedge", "pool", "timer", "orphan", "pooldrop", "lazypool", "condpool", "forget", "pollpool"}
	allTransports = []string{"http1", "https", "h2", "h2c", "xnet", "proxy", "grpc", "grpctls", "grpchttp", "body1", "body2", "watch", "chat", "shared", "abandon"}
	// Those that come first never leave a gap.
	gaplessPatterns, gaplessTransports = allPatterns[:9], allTransports[:9]
)

const (
	driverName  = "driver" // a pure client, and so the root
	plainMember = "plain"  // built without hooks
)

// A routeStep is how a member makes its call. The transport "here" ends the route.
type routeStep struct{ pattern, transport, to string }

type requestRoute []routeStep

func (r requestRoute) String() string {
	var words []string
	for _, s := range r {
		words = append(words, s.pattern+"/"+s.transport+"/"+s.to)
	}
	return strings.Join(words, " ")
}

func pick(random *rand.Rand, from []string) string { return from[random.IntN(len(from))] }

// randomRoute passes through any of the members in through, and ends at one of ends.
func randomRoute(random *rand.Rand, depth int, patterns, transports, through, ends []string) requestRoute {
	route := make(requestRoute, depth)
	for i := range route {
		route[i] = routeStep{pick(random, patterns), pick(random, transports), pick(random, through)}
	}
	route[0].pattern, route[depth-1].to = "direct", pick(random, ends)
	if route[0].transport == "proxy" { // the driver has no server
		route[0].transport = "http1"
	}
	if random.IntN(3) == 0 {
		route = append(route, routeStep{pick(random, patterns), "here", route[depth-1].to})
	}
	return route
}

// A trueFrame is a frame that holds a mark.
type trueFrame struct {
	member, function string
	depth            int
	// gaps are the labels that may stand in its place. If hidden, one of them must.
	gaps   []api.Gap
	hidden bool
	// passing is set if it may have returned while its callers have not.
	passing bool
}

// trueFrames lists a route's frames, innermost first. If variables may be
// unavailable, so may the context that ties a hit in a pool to its request.
func (r requestRoute) trueFrames(variablesMayBeUnread bool) []trueFrame {
	var frames []trueFrame
	member, ended := driverName, false
	add := func(depth int, function string) *trueFrame {
		frames = append(frames, trueFrame{member: member, function: function, depth: depth})
		return &frames[len(frames)-1]
	}
	for depth, step := range r {
		parent := add(depth, "handle")
		if !slices.Contains([]string{"direct", "dropped", "retry", "forget"}, step.pattern) {
			parent = add(depth, "await")
		}
		switch step.pattern {
		case "pooldrop", "lazypool", "condpool", "pollpool":
			parent.gaps, parent.hidden = []api.Gap{api.GapUntraced}, step.pattern == "pooldrop" || step.pattern == "pollpool"
		case "pool", "timer": // a stream's handler has a goroutine that may have handed the job over
			onStream := depth > 0 && slices.Contains([]string{"watch", "chat", "shared"}, r[depth-1].transport)
			if onStream || variablesMayBeUnread && step.transport == "here" {
				parent.gaps = []api.Gap{api.GapUntraced}
			}
		case "orphan":
			parent.gaps = []api.Gap{api.GapReturned}
		case "forget":
			parent.gaps, parent.passing = []api.Gap{api.GapReturned}, true
		}
		// An earlier message may have cost the stream's goroutine its link to the stream.
		if depth > 0 && r[depth-1].transport == "shared" {
			parent.gaps = append(parent.gaps, api.GapUntraced)
		}
		caller := add(depth, "direct")
		switch step.transport {
		case "here":
			caller, ended = add(depth, "leaf"), true
		case "proxy":
			caller = add(depth, "proxy")
		case "body1", "body2", "watch", "chat": // the caller may be between two reads
			caller.gaps = []api.Gap{api.GapReturned}
		case "shared":
			caller.gaps = []api.Gap{api.GapReturned, api.GapUntraced}
		case "abandon":
			caller.gaps, caller.hidden = []api.Gap{api.GapReturned}, true
		}
		if member == plainMember {
			caller.gaps, caller.hidden = []api.Gap{api.GapUntraced}, true
		}
		member = step.to
	}
	if !ended {
		add(len(r), "handle")
		add(len(r), "leaf")
	}
	slices.Reverse(frames)
	return frames
}

func markIn(f api.Frame) string {
	i := slices.IndexFunc(f.Locals, func(v api.Variable) bool { return v.Name == "mark" })
	if i < 0 {
		return ""
	}
	return strings.Trim(f.Locals[i].Value, `"`)
}

func hasUnreadMark(f api.Frame) bool {
	return slices.ContainsFunc(f.Locals, func(v api.Variable) bool { return v.Name == "mark" && v.Unavailable })
}

// markedFrames keeps gaps, and the frames of the functions that hold a mark.
func markedFrames(frames []api.Frame) []api.Frame {
	return slices.DeleteFunc(slices.Clone(frames), func(f api.Frame) bool {
		return f.Gap == "" && !slices.Contains([]string{"main.handle", "main.await", "main.direct", "main.proxy", "main.leaf"}, f.Function)
	})
}

func describeFrames(frames []api.Frame) string {
	var text strings.Builder
	for _, f := range markedFrames(frames) {
		mark := markIn(f)
		fmt.Fprintf(&text, "\n\t%s %s %s", f.Process, cmp.Or(f.Function, "("+string(f.Gap)+")"), mark)
	}
	return text.String()
}

// checkStack compares a stack with the truth. Each frame must be a true one, in
// order, and only a gap may stand for frames that are left out. If exact, the
// first gap must also be one that the route calls for. It reports whether the
// stack was whole.
func checkStack(frames []api.Frame, truth []trueFrame, markOf func(trueFrame) string, exact bool) (whole bool, _ error) {
	whole, afterGap := true, false
	for _, f := range markedFrames(frames) {
		if f.Gap != "" {
			if exact && whole && (len(truth) == 0 || !slices.Contains(truth[0].gaps, f.Gap)) {
				return false, fmt.Errorf("nothing calls for a %s gap with %d frames to go", f.Gap, len(truth))
			}
			whole, afterGap = false, true
			continue
		}
		mark := markIn(f)
		i := slices.IndexFunc(truth, func(want trueFrame) bool {
			return f.Process == want.member && f.Function == "main."+want.function && (mark == markOf(want) || hasUnreadMark(f))
		})
		switch {
		case i < 0:
			return false, fmt.Errorf("%s with mark %s is not a caller here", f.Function, mark)
		case truth[i].hidden:
			return false, fmt.Errorf("%s with mark %s is shown, though nothing links to it", f.Function, mark)
		case !afterGap && (i > 1 || i == 1 && !truth[0].passing):
			return false, fmt.Errorf("frames are missing before %s with mark %s, and no gap says so", f.Function, mark)
		}
		truth, afterGap = truth[i+1:], false
	}
	if len(truth) > 0 && !afterGap {
		return false, fmt.Errorf("false root: %d frames are missing", len(truth))
	}
	return whole, nil
}
