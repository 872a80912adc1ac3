package sharing

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/home"
)

func TestABreakpointThatALateAgentBringsEndsWithItsPrompt(t *testing.T) {
	c := startThree(t)
	restore := c.backUp(false)
	spec := api.BreakpointSpec{Group: "counter", Location: "main.serve", Log: "for nobody"}
	rig.Must(api.Break.Call(t.Context(), c.Admin.API().InSession("gone"), spec))
	c.Admin.Do("break", "counter", "main.serve", "--log", "stays")
	restore()
	c.bringAgentsBack()
	rig.Until(t, "the breakpoint ends", func() bool { return slices.Equal(c.logMessages(), []string{"stays"}) })
}

func TestAPromptThatIsToldToWaitKeepsItsBreakpoints(t *testing.T) {
	c := startCounters(t)
	prompt := rig.Must(client.Open(t.Context(), c.Invite("ada", api.RoleDebug).API()))
	defer prompt.Close()
	spec := api.BreakpointSpec{Group: "counter", Location: "main.serve", Log: "alive"}
	rig.Must(api.Break.Call(t.Context(), prompt.Client, spec))
	spec.Log = "gone"
	rig.Must(api.Break.Call(t.Context(), c.Admin.API().InSession("gone"), spec))
	c.backUp(true)()
	rig.Until(t, "the quiet session's time is up", func() bool { return !slices.Contains(c.logMessages(), "gone") })
	if got := c.logMessages(); !slices.Equal(got, []string{"alive"}) {
		t.Errorf("the breakpoints are %q", got)
	}
}

func TestAPromptShowsLateHitsAfterALostDatabase(t *testing.T) {
	c := startThree(t)
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}")
	crashAgent(t, c.Hosts[0])
	<-c.send(0, "late", "")
	<-c.send(1, "earlier", "")
	awaitHits(c.Admin, 1)
	prompt := rig.Must(client.Open(t.Context(), c.Admin.API()))
	defer prompt.Close()
	crashAgent(t, c.Hosts[1]) // so that the hits come back in the other order
	c.loseDatabase(rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).Identity())))
	rig.Check(t, c.Hosts[0].Restart())
	rig.Until(t, "the late hit is there", func() bool {
		list, _ := api.GetHits.Call(t.Context(), prompt.Client, api.HitsRequest{}) // the coordinator may still be starting
		return slices.ContainsFunc(list.Hits, func(hit api.Hit) bool { return hit.Host == c.Hosts[0].Name })
	})
	rig.Check(t, c.Hosts[1].Restart())
	c.awaitStatus("the hosts are back", func(s api.Status) bool { return len(s.Processes) == 2 })
	awaitHits(c.Admin, 2)
	<-c.send(1, "next", "")
	for _, want := range []string{"late", "next"} {
		select {
		case hit := <-prompt.Hits:
			if !strings.Contains(hit.Message, want) {
				t.Fatalf("got %s, want %s", hit.Message, want)
			}
		case <-time.After(rig.Patience):
			t.Fatalf("%s was never shown", want)
		}
	}
}

func TestASavedStopThatNobodyAskedForCanBeOpened(t *testing.T) {
	c := startCounters(t)
	ada := c.Invite("ada", api.RoleDebug)
	ada.Do("break", "counter", "main.serve")
	reply := c.send(0, "rescued", "")
	id := ada.Wait().ID
	_, _ = ada.Run(t.Context(), "pause", "--for", "1ms") // it may report that the hold has ended
	<-reply
	rig.Until(t, "the stop is kept", func() bool { return len(rig.Ask[api.SnapshotList](ada, "snapshots").Snapshots) == 1 })
	file := filepath.Join(c.Dir, "bug.lull")
	ada.Do("save", "--hit", id, file)
	if got := ada.Do("open", file, "print", "word"); !strings.Contains(got, "rescued") {
		t.Errorf("word is %s", got)
	}
}
