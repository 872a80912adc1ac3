package sharing

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/scope"
	"lull.example/lull/internal/fleettest"
)

const tillSource = "../private/testdata/till/main.go"

// othersData matches what only the groups front and back have: their functions, their lines and their values.
var othersData = regexp.MustCompile(`main\.(buy|price)|/buy|pin-4711|total|\\"(front|back)\\"|Quote","process":"front"`)

// A chain is a fleet in which front calls middle, which calls back. Its user's ticket is only for middle.
type chain struct {
	rig.Fleet
	user rig.User
}

func startChain(t *testing.T) chain {
	program := rig.Program(rig.Lull(), "e2e/private/testdata/till")
	c := chain{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	for _, role := range []string{"back", "middle", "front"} {
		rig.Must(c.Hosts[0].Launch(role, role, program, c.Dir, role))
		rig.Until(t, role+" listens", func() bool { return c.addressOf(role) != "" })
	}
	c.user = c.inviteTo("mia", "middle")
	c.buy("")()
	return c
}

func (c chain) inviteTo(name, groups string) rig.User {
	user := rig.User{Client: fleettest.Client{Binary: c.Binary, Home: filepath.Join(c.Dir, "users", name)}, T: c.T}
	user.Do("login", rig.Ask[api.Invitation](c.Admin, "invite", "--user", name, "--groups", groups).Ticket)
	return user
}

func (c chain) addressOf(role string) string {
	text, _ := os.ReadFile(filepath.Join(c.Dir, role))
	return string(text)
}

// buy sends a request, and returns a wait for its end.
func (c chain) buy(tag string) (wait func()) {
	done := make(chan struct{})
	request := rig.Must(http.NewRequestWithContext(c.T.Context(), http.MethodGet, "http://"+c.addressOf("front")+"/buy?grams=7&pin=pin-4711", nil))
	request.Header.Set("Lull-Tag", tag)
	go func() {
		defer close(done)
		if response, err := http.DefaultClient.Do(request); err == nil { // a test that misses its hit says so
			_, _ = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
	}()
	return func() { <-done }
}

// snapshot has a user take one at a line of middle or back, and returns its hit.
func (c chain) snapshot(user rig.User, group, mark string, flags ...string) (hit api.Hit) {
	set := rig.Ask[api.Breakpoint](user, "break", append([]string{group, tillLine(mark)}, flags...)...)
	c.buy("")()
	rig.Until(c.T, "the snapshot is stored", func() bool {
		hits := rig.Must(api.GetHits.Call(c.T.Context(), user.API(), api.HitsRequest{Breakpoint: set.ID})).Hits
		if i := slices.IndexFunc(hits, func(h api.Hit) bool { return h.Kept && !h.Storing }); i >= 0 {
			hit = hits[i]
		}
		return hit.Kept
	})
	return hit
}

func tillLine(mark string) string {
	before, _, _ := strings.Cut(string(rig.Must(os.ReadFile(tillSource))), "// at "+mark+"\n")
	return fmt.Sprint("main.go:", 1+strings.Count(before, "\n"))
}

// A probe is one call of a route.
type probe struct {
	name string
	// want is "hidden" if an administrator's reply has othersData and the user's has none, "same" if neither has any, and "refused" if only the user is refused.
	// It is "clean" or "denied" for a call that only the user makes.
	want    string
	request any
}

// ask returns the reply as JSON.
func (p probe) ask(ctx context.Context, c *rpc.Client) (string, error) {
	reply, err := rpc.NewMethod[any, any](p.name).Call(ctx, c, p.request)
	return string(rig.Must(json.Marshal(withTextKeys(reply)))), err
}

func withTextKeys(value any) any {
	switch value := value.(type) {
	case map[any]any:
		fields := map[string]any{}
		for key, field := range value {
			fields[fmt.Sprint(key)] = withTextKeys(field)
		}
		return fields
	case []any:
		for i := range value {
			value[i] = withTextKeys(value[i])
		}
	}
	return value
}

func (c chain) check(probes []probe) {
	user, admin := c.user.API(), c.Admin.API()
	for _, p := range probes {
		got, err := p.ask(c.T.Context(), user)
		isRefused := rpc.CodeOf(err) == rpc.Denied && strings.Contains(err.Error(), "only for the groups middle")
		if wantRefusal := p.want == "refused" || p.want == "denied"; isRefused != wantRefusal || !isRefused && err != nil || othersData.MatchString(fmt.Sprint(got, err)) {
			c.T.Errorf("%s %+v should be %s, and the user got %q in %.2000s, %v", p.name, p.request, p.want, othersData.FindString(got), got, err)
		}
		if p.want == "clean" || p.want == "denied" {
			continue
		}
		if all, err := p.ask(c.T.Context(), admin); err != nil || p.want != "refused" && othersData.MatchString(all) != (p.want == "hidden") {
			c.T.Errorf("%s %+v should be %s, and the administrator got %.2000s, %v", p.name, p.request, p.want, all, err)
		}
	}
}

// methodNames returns that of every method which a coordinator may serve.
func methodNames() (names []string) {
	declared := regexp.MustCompile(`rpc\.NewMethod\[.*\]\("([^"]+)"\)`)
	for _, folder := range []string{"api", "hostapi", "readerapi"} {
		for _, file := range rig.Must(filepath.Glob("../../internal/" + folder + "/*.go")) {
			for _, match := range declared.FindAllStringSubmatch(string(rig.Must(os.ReadFile(file))), -1) {
				names = append(names, match[1])
			}
		}
	}
	return names
}

func TestEveryRouteKeepsToATicketsGroups(t *testing.T) {
	t.Parallel()
	c := startChain(t)
	theirs, own := c.snapshot(c.Admin, "back", "weigh", "--snapshot").ID, c.snapshot(c.user, "middle", "tax", "--snapshot").ID
	c.Admin.Do("break", "back", tillLine("weigh"), "--log", "total {total}", "--if", "total > 0")
	capture := rig.Ask[api.Breakpoint](c.Admin, "break", "back", tillLine("rates"), "--capture")
	c.Admin.Do("break", "back", tillLine("cents"), "--mine")
	defer c.buy("admin")()
	live := c.Admin.Wait()
	var captured string
	rig.Until(t, "the capture is listed", func() bool {
		for _, hit := range rig.Must(api.GetHits.Call(t.Context(), c.Admin.API(), api.HitsRequest{Breakpoint: capture.ID})).Hits {
			captured = hit.ID
		}
		return captured != ""
	})
	request := rig.Ask[api.RequestList](c.Admin, "requests").Requests[0].ID
	file, none, full := live.File, api.None{}, api.Detail{Locals: true, Library: true}
	inBack, inMiddle := api.BreakpointSpec{Group: "back", Location: "main.weigh", Capture: true}, api.BreakpointSpec{Group: "*", Location: "main.quote", Log: "x"}
	private := rig.Ask[api.CopyStep](c.Admin, "next", "--hit", theirs).Hit.ID

	probes := []probe{
		{"whoami", "same", none}, {"masks", "same", none}, {"timeline", "same", none}, {"clock-history", "same", none}, {"end-session", "clean", none},
		{"ready", "clean", api.ReadyRequest{Lease: "a", End: true}},
		{"status", "hidden", none}, {"watch", "hidden", none}, {"wait", "hidden", none},
		{"breakpoints", "hidden", none}, {"hits", "hidden", none}, {"hits", "hidden", api.HitsRequest{Back: true, Latest: 9}},
		{"snapshots", "hidden", none}, {"steps", "hidden", api.HitRequest{Hit: theirs}}, {"steps", "hidden", api.HitRequest{Hit: captured}},
		{"requests", "hidden", none}, {"requests", "refused", api.RequestsRequest{Group: "back"}},
		{"calls", "refused", none}, {"calls", "hidden", api.StackRequest{Process: "middle", Goroutine: rig.Ask[api.RequestList](c.user, "requests").Requests[0].Goroutine}},
		{"stack", "refused", api.StackRequest{Hit: private}}, {"stack", "refused", api.StackRequest{Process: "back", Goroutine: 1}},
		{"set", "refused", api.SetRequest{Target: "total", Value: "1"}}, {"set", "denied", api.SetRequest{Scope: api.Scope{Process: "back"}, Target: "main.rates[0]", Value: "3"}},
		{"locate", "refused", inBack}, {"locate", "same", inMiddle}, {"break", "denied", inBack}, {"break", "clean", inMiddle},
		{"change", "clean", api.ChangeRequest{ID: capture.ID + 2, Condition: new("true")}}, {"clear", "clean", api.ClearRequest{All: true}},
		{"step", "denied", api.StepRequest{Kind: api.StepUntil, Group: "front", Location: "main.buy"}},
		{"step-copy", "refused", api.CopyStepRequest{Scope: api.Scope{Hit: theirs}, Kind: api.StepOver}},
		{"step-copy", "same", api.CopyStepRequest{Scope: api.Scope{Hit: own}, Kind: api.StepOver}},
		{"step-copy", "denied", api.CopyStepRequest{Scope: api.Scope{Hit: own}, Kind: api.StepUntil, Group: "front", Location: "main.buy"}},
		{"take-snapshot", "denied", api.TakeRequest{Group: "back"}},
		{"saved", "refused", api.SavedRequest{Hit: own}},
	}
	for _, hit := range []string{"", theirs, captured} {
		probes = append(probes, []probe{
			{"stack", "hidden", api.StackRequest{Hit: hit, Detail: full}}, {"tree", "hidden", api.StackRequest{Hit: hit, Detail: full}},
			{"locals", "refused", api.Scope{Hit: hit}}, {"locals", "hidden", api.Scope{Hit: hit, Opening: true}},
			{"eval", "refused", api.EvalRequest{Scope: api.Scope{Hit: hit}, Expr: "total"}},
			{"source", "refused", api.SourceRequest{Hit: hit, Process: "back", File: file}},
			{"symbols", "refused", api.SymbolsRequest{Hit: hit, Process: "back", Kind: api.Functions, Own: true}},
			{"symbols", "same", api.SymbolsRequest{Hit: hit, Process: "middle", Kind: api.Functions, Filter: "main.quote"}},
		}...)
	}
	for _, hit := range []string{"", theirs} {
		probes = append(probes, []probe{
			{"eval", "refused", api.EvalRequest{Scope: api.Scope{Hit: hit, Process: "front"}, Expr: "main.role"}},
			{"eval-group", "refused", api.EvalGroupRequest{Hit: hit, Group: "back", Expr: "main.role"}},
			{"eval-group", "hidden", api.EvalGroupRequest{Hit: hit, Group: "*", Expr: "main.role"}},
			{"goroutines", "refused", api.GoroutinesRequest{Hit: hit}}, {"goroutines", "hidden", api.GoroutinesRequest{Hit: hit, Group: "*"}},
		}...)
	}
	probes = append(probes, probe{"pause", "clean", none}, probe{"continue", "clean", none}, probe{"discard", "clean", api.HitRequest{Hit: own}})
	c.check(probes)
	c.user.Refused("no request", "snapshot", "--request", request)
	c.Admin.Finish()
	c.check([]probe{{"goroutines", "refused", api.GoroutinesRequest{Group: "back"}}})

	scoped := scope.Filters()
	for _, name := range methodNames() {
		_, hasFilter := scoped["/api/"+name]
		if hasRow := slices.ContainsFunc(probes, func(p probe) bool { return p.name == name }); hasRow != hasFilter {
			t.Errorf("the route %s has a filter: %v, and a row in the table: %v", name, hasFilter, hasRow)
		}
		if hasFilter {
			continue
		}
		// A coordinator has no route for the methods of agents and readers.
		if _, err := (probe{name: name, request: none}).ask(t.Context(), c.user.API()); rpc.CodeOf(err) != rpc.Denied && rpc.CodeOf(err) != rpc.NotFound {
			t.Errorf("the route %s has no filter, and gave %v", name, err)
		}
	}
}

func TestBreakpointsAndStepsStayInATicketsGroups(t *testing.T) {
	t.Parallel()
	c := startChain(t)
	c.Admin.Refused("for the whole fleet", "invite", "--user", "eve", "--role", "admin", "--groups", "middle")
	c.Admin.Refused("cannot be one of a ticket's groups", "invite", "--user", "eve", "--groups", "")
	c.user.Refused(`needs "admin"`, "invite", "--user", "eve")
	if set := rig.Ask[api.Breakpoint](c.user, "break", "*", tillLine("middle-call"), "--times", "1"); set.Armed != 1 {
		t.Errorf("a breakpoint on * is armed in %d processes, want only middle", set.Armed)
	}
	wait := c.buy("mia")
	c.user.Wait()
	var gaps []string
	for _, frame := range rig.Ask[api.Stack](c.user, "stack").Frames {
		if frame.Gap == api.GapNotAllowed {
			gaps = append(gaps, frame.Process)
		}
	}
	if !slices.Equal(gaps, []string{"front"}) {
		t.Errorf("the stack has not-allowed gaps for %q, want one for front", gaps)
	}
	if hit := rig.Ask[api.FleetState](c.user, "step").Hit; hit.Group != "middle" {
		t.Errorf("a step at a call to back ended in %s", hit.Group)
	}
	c.user.Do("stepout") // to the function that gRPC called
	if hit := rig.Ask[api.FleetState](c.user, "stepout").Hit; hit.Group != "middle" || !strings.Contains(hit.Note, "a step into the caller front is not allowed") {
		t.Errorf("a step out of the handler ended in %s, with the note %q", hit.Group, hit.Note)
	}
	c.user.Do("stack")
	c.user.Finish()
	wait()

	record := c.snapshot(c.user, "middle", "middle-call", "--record", "20", "--into")
	steps := rig.Ask[api.StepList](c.Admin, "steps", "--hit", record.ID).Steps
	if len(steps) < 3 || slices.ContainsFunc(steps, func(h api.Hit) bool { return h.Group != "middle" }) {
		t.Errorf("a record of middle has the steps %+v", steps)
	}

	theirs := c.snapshot(c.Admin, "middle", "middle-call", "--record", "3", "--into").ID
	if changes := rig.Ask[api.StepList](c.user, "steps", "--hit", theirs, "--changes", "grams.Value"); len(changes.Steps) != 1 {
		t.Errorf("in a record that goes on into back, the changes are %+v", changes)
	}

	c.Admin.Do("break", "middle", tillLine("tax"), "--times", "1")
	wait = c.buy("")
	c.Admin.Wait()
	c.Admin.Refused("main.weigh", "until", "back", "main.weigh")
	if notice := rig.Ask[api.Status](c.user, "status").Notice; notice != api.StepFailed {
		t.Errorf("after a colleague's step to another group has failed, the notice is %q", notice)
	}
	c.Admin.Finish()
	wait()

	// A colleague's private step in the caller is of no use to the user, whose own copy has no such process.
	own := rig.Ask[api.CopyStep](c.user, "stepout", "--hit", c.snapshot(c.user, "middle", "tax", "--snapshot").ID).Hit.ID
	if hit := rig.Ask[api.CopyStep](c.user, "stepout", "--hit", own).Hit; hit.Group != "middle" || !strings.Contains(hit.Note, "leaves out the group of its caller (front)") {
		t.Errorf("a private step out of the handler ended in %s, with the note %q", hit.Group, hit.Note)
	} else if shared := rig.Ask[api.Stack](c.Admin, "stack", "--hit", hit.ID).Hit; shared.Group != "middle" || shared.Line != hit.Line {
		t.Errorf("for a colleague with every group, its id leads to %+v", shared)
	}
	if out := rig.Ask[api.CopyStep](c.Admin, "stepout", "--hit", own); out.Hit.Group == "front" { // unless the caller was on a core
		c.user.Refused("a step that leads through front is not allowed", "stack", "--hit", out.Hit.ID)
	}
	both := c.inviteTo("bo", "middle,front,"+strings.Repeat("x", 16_000)) // near the longest list
	both.Do("save", "--hit", c.snapshot(both, "middle", "tax", "--snapshot").ID, filepath.Join(c.Dir, "saved.lull"))
}
