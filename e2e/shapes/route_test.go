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
	allPatterns   = []string{"direct", "dropped", "fanout", "spawn", "ownpool", "retry", "hedge", "pool", "timer", "orphan", "pooldrop", "lazypool", "condpool", "forget", "pollpool", "nested"}
	allTransports = []string{"http1", "https", "h2", "h2c", "xnet", "proxy", "grpc", "grpctls", "grpchttp", "body1", "body2", "watch", "chat", "shared", "abandon", "unread", "handed", "late1", "late2"}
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
	// proof says whether it must be shown as proven, if all below it were.
	proof proof
	// reused is set if what it hands its work to may have been started by another request.
	reused bool
}

type proof int

const (
	proven proof = iota
	unproven
	either // it depends on timing, or on whether the optimiser kept a context
)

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
		onStream := depth > 0 && slices.Contains([]string{"watch", "chat", "shared", "unread", "handed"}, r[depth-1].transport)
		// A channel leads to the sender of a job only if that works for a request, and the driver has none.
		switch handsOver := depth > 0; step.pattern {
		case "pooldrop":
			if !handsOver || onStream {
				parent.gaps, parent.hidden = []api.Gap{api.GapUntraced}, !handsOver
			}
		case "lazypool", "condpool", "pollpool": // an earlier request may have started the worker
			parent.gaps, parent.proof, parent.reused = []api.Gap{api.GapReturned}, unproven, true
			if handsOver && step.pattern == "lazypool" { // a worker's first job comes by no channel
				parent.proof = either
			}
		case "ownpool":
			if !handsOver {
				parent.proof = unproven
			}
		case "spawn", "nested":
			parent.proof = unproven
		case "pool", "timer": // a stream's handler has a goroutine that may have handed the job over
			if onStream || variablesMayBeUnread && step.transport == "here" {
				parent.gaps = []api.Gap{api.GapUntraced}
			}
		case "orphan":
			parent.gaps, parent.proof = []api.Gap{api.GapReturned}, unproven
		case "forget":
			parent.gaps, parent.passing = []api.Gap{api.GapReturned}, true
		}
		// A stream's goroutine is the handler's child, and a context proves only the handler.
		if parent.proof == proven && (onStream || variablesMayBeUnread && step.transport == "here") {
			parent.proof = either
		}
		caller := add(depth, "direct")
		switch step.transport {
		case "here":
			caller, ended = add(depth, "leaf"), true
		case "proxy":
			caller = add(depth, "proxy")
		case "body1", "body2", "late1", "late2", "watch", "chat", "unread": // between two reads, only a handler is proven
			if onStream || depth == 0 || !slices.Contains([]string{"direct", "dropped", "retry"}, step.pattern) {
				caller.proof = either
			}
		case "handed":
			caller.gaps, caller.proof = []api.Gap{api.GapReturned}, either
		case "shared":
			caller.gaps, caller.proof, caller.reused = []api.Gap{api.GapReturned, api.GapUntraced}, either, true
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
		fmt.Fprintf(&text, "\n\t%s %s %s %s unproven=%v", f.Process, cmp.Or(f.Function, "("+string(f.Gap)+")"), mark, f.Tie, f.Unproven)
	}
	return text.String()
}

// checkStack compares a stack with the truth. Each frame must be a true one, in
// order, and only a gap may stand for frames that are left out. If exact, the
// first gap must also be one that the route calls for. It reports whether the
// stack was whole. Unproven frames may be others' only where the route has a worker
// or a stream that an earlier request may have started.
func checkStack(frames []api.Frame, truth []trueFrame, markOf func(trueFrame) string, exact bool) (whole bool, _ error) {
	whole, afterGap, sure := true, false, true
	for _, f := range markedFrames(frames) {
		if f.Gap != "" {
			callsFor := func(i int) bool { return i < len(truth) && slices.Contains(truth[i].gaps, f.Gap) }
			if allowed := callsFor(0) || callsFor(1) && truth[0].passing; exact && whole && !allowed {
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
		case i < 0 && f.Unproven && slices.ContainsFunc(truth, func(want trueFrame) bool { return want.reused }):
			return false, nil
		case i < 0:
			return false, fmt.Errorf("%s with mark %s is not a caller here", f.Function, mark)
		case truth[i].hidden:
			return false, fmt.Errorf("%s with mark %s is shown, though nothing links to it", f.Function, mark)
		case !afterGap && (i > 1 || i == 1 && !truth[0].passing):
			return false, fmt.Errorf("frames are missing before %s with mark %s, and no gap says so", f.Function, mark)
		case sure && i == 0 && !afterGap && truth[0].proof != either && f.Unproven != (truth[0].proof == unproven):
			return false, fmt.Errorf("%s with mark %s has unproven = %v", f.Function, mark, f.Unproven)
		}
		sure = sure && whole && !f.Unproven && truth[i].proof == proven
		truth, afterGap = truth[i+1:], false
	}
	if len(truth) > 0 && !afterGap {
		return false, fmt.Errorf("false root: %d frames are missing", len(truth))
	}
	return whole, nil
}
