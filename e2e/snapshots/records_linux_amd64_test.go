package snapshots

import (
	"fmt"
	"slices"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// One kind of record returns from the router to its caller, and the other goes from there into the router. So each has a step that needs the fleet.
func recordOf(city int, into bool) []string {
	if into {
		return []string{"front", fmt.Sprint("main.go:", lineOf("// SEND")), "--if", fmt.Sprintf(`peer == "router" && from == "c%d"`, city), "--record", "4", "--into"}
	}
	return []string{"router", route, "--if", fmt.Sprint("start.Miles[0] == ", city), "--record", "15"}
}

// courseOf gives the places of a record's steps. It fails unless each is in the request for a city.
func courseOf(u rig.User, hit api.Hit, city int) (course []string) {
	u.T.Helper()
	if !hit.Kept || hit.LetGo || hit.Note != "" {
		u.T.Fatalf("the record of c%d is %+v", city, hit)
	}
	ctx, c := u.T.Context(), u.API()
	for _, step := range rig.Must(api.GetSteps.Call(ctx, c, api.HitRequest{Hit: hit.ID})).Steps {
		frames := rig.Must(api.GetStack.Call(ctx, c, api.StackRequest{Hit: step.ID})).Frames
		front := slices.IndexFunc(frames, func(f api.Frame) bool { return f.Function == "main.front" })
		from := rig.Must(api.Eval.Call(ctx, c, api.EvalRequest{Scope: api.Scope{Hit: step.ID, Frame: front}, Expr: "from"}))
		equal(u.T, "a step's request", from.Value, fmt.Sprintf(`"c%d"`, city))
		equal(u.T, "a step's line", frames[0].Line, step.Line)
		course = append(course, fmt.Sprint(step.Process, ":", step.Line))
	}
	return course
}

func TestRecordsThatCoincideAreAsIfEachWereAlone(t *testing.T) {
	t.Parallel()
	a := startAtlas(t, fleettest.Config{}, 0)
	ann, bob := a.Invite("ann", api.RoleDebug), a.Invite("bob", api.RoleDebug)
	alone := map[bool]string{}
	for _, into := range []bool{false, true} {
		alone[into] = fmt.Sprint(courseOf(ann, a.take(ann, 9, recordOf(9, into)...), 9))
		has(t, alone[into], "front:")
		has(t, alone[into], "router:")
	}

	// Two records and a stop share the first city's thread.
	records := []struct {
		city, breakpoint int
		into             bool
	}{{city: 1}, {city: 1}, {city: 2}, {city: 3, into: true}, {city: 4, into: true}}
	a.Admin.Do("pause")
	for i, r := range records {
		records[i].breakpoint = rig.Ask[api.Breakpoint](ann, "break", recordOf(r.city, r.into)...).ID
	}
	stop := rig.Ask[api.Breakpoint](bob, "break", "router", route, "--if", "start.Miles[0] == 1", "--times", "1")
	answers := []func() string{a.ask(1), a.ask(2), a.ask(3), a.ask(4)}
	a.Admin.Do("continue")

	equal(t, "the stop's line", bob.Wait().Line, stop.Line)
	equal(t, "its total", bob.Print("total"), "0")
	equal(t, "the line after a step", rig.Ask[api.FleetState](bob, "next").Hit.Line, stop.Line+1)
	equal(t, "the process after a step out", rig.Ask[api.FleetState](bob, "stepout").Hit.Process, "front")
	equal(t, "its request", bob.Print("from"), `"c1"`)
	bob.Do("continue")
	for range 3 {
		bob.Do("pause")
		bob.Do("continue")
	}
	for i, answer := range answers {
		has(t, answer(), fmt.Sprint("c", i+1))
	}
	for _, r := range records {
		hits := awaitHits(ann, r.breakpoint)
		equal(t, "the number of hits", len(hits), 1)
		equal(t, "the steps", fmt.Sprint(courseOf(ann, hits[0], r.city)), alone[r.into])
	}
}
