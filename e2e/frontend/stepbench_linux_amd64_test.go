package frontend

import (
	"bufio"
	"io"
	"strings"
	"testing"
	"time"

	delve "github.com/go-delve/delve/service/api"
	"github.com/go-delve/delve/service/rpc2"
	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// stepsTimed is few enough to stay short of the end of Fernhill's deepest route.
const stepsTimed = 80

// Each turn takes a snapshot at the bottom of that route, under load. It then times `next` and the reading of the variables, as one client does them.
func BenchmarkAPrivateStepThroughEachInterface(b *testing.B) {
	fleet, _ := rig.StartFernhill(b, fleettest.Config{Hosts: 1}, "--size", "25")
	for _, client := range []struct {
		name string
		open func(user) (step func())
	}{{"api", stepByAPI}, {"command", stepByCommand}, {"prompt", stepByPrompt}, {"dap", stepByEditor}, {"dlv", stepByDelve}, {"mcp", stepByAgent}, {"page", stepByPage}} {
		b.Run(client.name, func(b *testing.B) {
			var times []float64
			for b.Loop() {
				step := client.open(user{rig.User{Client: fleet.Client, T: b}, rig.Dir(b)})
				for range stepsTimed {
					began := time.Now()
					step()
					times = append(times, time.Since(began).Seconds()*1e3)
				}
			}
			spread := fleettest.SpreadOf(times)
			b.ReportMetric(spread.Median, "median-ms")
			b.ReportMetric(spread.P99, "p99-ms")
		})
	}
}

// freightSnapshot takes snapshots until one leads far enough. The `until` that finds that out puts none of the timed steps in a cache.
func (u user) freightSnapshot() string {
	for c := u.API(); ; {
		set := rig.Must(api.Break.Call(u.T.Context(), c, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Snapshot: true}))
		var hits []api.Hit
		rig.Until(u.T, "the snapshot is stored", func() bool {
			hits = rig.Must(api.GetHits.Call(u.T.Context(), c, api.HitsRequest{Breakpoint: set.ID})).Hits
			return len(hits) > 0 && !hits[0].Storing
		})
		_, _ = api.Clear.Call(u.T.Context(), c, api.ClearRequest{ID: set.ID}) // it has usually cleared itself
		if _, err := api.StepCopy.Call(u.T.Context(), c, api.CopyStepRequest{Scope: api.Scope{Hit: hits[0].ID}, Kind: api.StepUntil, Group: "contracts", Location: "contracts.go:23"}); err == nil {
			return hits[0].ID
		}
	}
}

func stepByAPI(u user) func() {
	c, scope := u.API(), api.Scope{Hit: u.freightSnapshot()}
	return func() {
		scope.Hit = rig.Must(api.StepCopy.Call(u.T.Context(), c, api.CopyStepRequest{Scope: scope, Kind: api.StepOver})).Hit.ID
		rig.Must(api.GetLocals.Call(u.T.Context(), c, api.LocalsRequest{Scope: scope}))
	}
}

func stepByCommand(u user) func() {
	hit := u.freightSnapshot()
	return func() {
		hit = rig.Ask[api.CopyStep](u.User, "next", "--hit", hit).Hit.ID
		u.Do("locals", "--hit", hit)
	}
}

func stepByPrompt(u user) func() {
	cmd := u.command("debug")
	in, out := rig.Must(cmd.StdinPipe()), bufio.NewReader(rig.Must(cmd.StdoutPipe()))
	rig.Check(u.T, cmd.Start())
	u.T.Cleanup(func() { _ = in.Close(); _ = cmd.Wait() })
	enter := func(line string) {
		rig.Must(io.WriteString(in, line+"\nhelp whatis\n")) // which makes no call
		for !strings.Contains(rig.Must(out.ReadString('\n')), "whatis") {
		}
	}
	enter("hit " + u.freightSnapshot())
	return func() { enter("next") } // it shows the variables that have changed
}

// stepByEditor makes the requests that VS Code does after a stop.
func stepByEditor(u user) func() {
	e := u.openEditor()
	e.attach(object{"hit": u.freightSnapshot()})
	request[*dap.ConfigurationDoneResponse](e, "configurationDone", nil)
	read := func() {
		equal(u.T, "why the step failed", await[*dap.StoppedEvent](e).Body.Text, "")
		request[*dap.ThreadsResponse](e, "threads", nil)
		e.localsOfTop()
	}
	read()
	return func() {
		request[*dap.NextResponse](e, "next", object{"threadId": 1})
		read()
	}
}

func stepByDelve(u user) func() {
	c := rpc2.NewClient("127.0.0.1:" + u.listenAs("dlv", "--group", "pricing", "--snapshot"))
	u.T.Cleanup(func() { _ = c.Disconnect(false) })
	rig.Must(c.CreateBreakpoint(&delve.Breakpoint{FunctionName: fleettest.FreightFunction}))
	rig.Check(u.T, (<-c.Continue()).Err)
	scope, load := delve.EvalScope{GoroutineID: -1}, delve.LoadConfig{FollowPointers: true, MaxVariableRecurse: 1, MaxStringLen: 64, MaxArrayValues: 64, MaxStructFields: -1}
	return func() {
		rig.Must(c.Next())
		rig.Must(c.ListFunctionArgs(scope, load))
		rig.Must(c.ListLocalVariables(scope, load))
	}
}

func stepByAgent(u user) func() {
	a, hit := u.startCodingAgent(), u.freightSnapshot()
	a.use("status", object{})
	return func() { hit = a.privateStep("step_snapshot", object{"hit": hit, "kind": "next"}) }
}

// stepByPage counts until the new step's stack and variables are in the document, and leaves out their painting.
func stepByPage(u user) func() {
	b := openBrowser(u.T)
	b.logIn(u, "hit/"+u.freightSnapshot(), "sam", "snapshot")
	b.shows("#variables", "parcel")
	return func() {
		b.await(`new Promise((resolve) => {
			const before = location.hash, observer = new MutationObserver(() => {
				const isDrawn = location.hash !== before && document.querySelector("nav a[href*='tab=calls']").hash.startsWith(location.hash);
				if (isDrawn && document.querySelector("#variables") && !document.querySelector(".reading[aria-busy=true] #stack, #variables :is([aria-busy=true], .loading)")) {
					observer.disconnect();
					resolve(true);
				}
			});
			observer.observe(document.body, { subtree: true, childList: true, attributes: true });
			document.querySelector("#stepping [name=next]").click();
		})`)
	}
}
