package requests

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestEachRequestIsListedWhereItWaits(t *testing.T) {
	o := threeDesks(t)
	ada := o.Invite("ada", api.RoleLook)
	const trace = "4bf92f3577b34da6a3ce929d0e0e4736"
	sent := time.Now()
	o.send("/via/via/stuck/1?secret=1", "Lull-Tag", "ada", "Traceparent", "00-"+trace+"-00f067aa0ba902b7-01")
	deep := o.await("/via/via/stuck/1", "back", "stuck")
	seen := time.Now()

	for path, mark := range map[string]string{"/via/timed/": "stuck", "/via/group/": "child", "/via/aside/": "aside", "/via/spin/": "spin"} {
		o.send(path)
		o.await(path, "middle", mark)
	}
	rig.Check(t, o.get(t.Context(), 1, "/release/"))
	rig.Check(t, o.get(t.Context(), 0, "/hasty/stuck/2"))
	if orphan := o.await("/stuck/2", "middle", "stuck"); orphan.Entry != "middle" {
		t.Errorf("a call whose request has been answered is listed as %+v", orphan)
	}
	rig.Until(t, "only the five that wait are listed", func() bool { return len(o.list().Requests) == 5 })

	least := time.Since(seen)
	mine := rig.Ask[api.RequestList](ada, "requests", "--mine").Requests
	if len(mine) != 1 {
		t.Fatalf("ada has %+v", mine)
	}
	if r := mine[0]; r.ID != deep.ID || r.Tag != "ada" || r.Trace != trace || r.Function != "main.stuck" || r.State != "sync.Mutex.Lock" || r.WaitsFor+r.MayWaitFor != "" ||
		!slices.Equal(r.Through, []string{"front", "middle", "back"}) || r.AgeMS < least.Milliseconds()-1 || r.AgeMS > time.Since(sent).Milliseconds()+1 {
		t.Errorf("her request, between %v and %v old, is %+v", least, time.Since(sent), r)
	}
	if got := ids(o.list("--group", "back")); !slices.Equal(got, []string{deep.ID}) {
		t.Errorf("the last group serves %v, want only %s", got, deep.ID)
	}
	if all := o.list(); all.Requests[0].ID != deep.ID || len(all.PossibleCycles)+len(all.Unlisted) > 0 || len(o.list("--older", "1h").Requests) > 0 {
		t.Errorf("the list is %+v, want the oldest first, none an hour old, and no remark", all)
	}
	none := o.Admin.Do("requests", "--older", "1h", "--json")
	if want := `{"requests":[],"cycles":[],"unlisted":[]}` + "\n"; none != want {
		t.Errorf("a script gets %q, want %q", none, want)
	}
	o.Admin.Refused(`has no members`, "requests", "--group", "cellar")
	o.Admin.Refused("such as 2s", "requests", "--older", "-1s")
	if clock := rig.Must(o.Status(t.Context())).Clock; clock.LagSeconds > 0.001 {
		t.Errorf("the fleet has lost time: %+v", clock)
	}
}

func TestCyclesOfLocksAreNamed(t *testing.T) {
	for _, flags := range [][]string{nil, {"--debug-main"}} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			o := threeDesks(t, flags...)
			for _, path := range []string{"/via/left/", "/via/right/", "/hold/via/via/hold/", "/read/via/via/write/"} {
				o.send(path)
			}
			left, right := o.await("/via/left/", "middle", "cross"), o.await("/via/right/", "middle", "cross")
			own, upgrade := o.await("/hold/via/via/hold/", "front", "hold"), o.await("/read/via/via/write/", "front", "write")
			o.send("/hold/")
			behind := o.await("/hold/", "front", "hold")

			want := map[string]string{left.ID: right.ID, right.ID: left.ID, own.ID: own.ID, upgrade.ID: upgrade.ID, behind.ID: own.ID}
			var list api.RequestList
			rig.Until(t, "each lock's holder is named", func() bool {
				list = o.list()
				return !slices.ContainsFunc(list.Requests, func(r api.Request) bool { return r.MayWaitFor != want[r.ID] })
			})
			if members := slices.Concat(list.PossibleCycles...); len(list.PossibleCycles) != 3 || len(members) != 4 || slices.Contains(members, behind.ID) {
				t.Errorf("the cycles are %v, among %+v", list.PossibleCycles, list.Requests)
			}
		})
	}
}

func TestWhatCannotBeListedIsNamed(t *testing.T) {
	o := threeDesks(t)
	rig.Must(o.Hosts[0].Launch("plain", "plain", rig.Program("go", "e2e/requests/testdata/desk"), "127.0.0.1:0", ""))
	rig.Until(t, "the plain build is named", func() bool {
		return strings.Contains(o.Admin.Do("requests"), "Not listed: plain: the program has no caller context")
	})
	o.send("/via/via/stuck/")
	o.await("/via/via/stuck/", "back", "stuck")

	watchdog, agent := o.Hosts[1].Pid, rig.Must(o.Hosts[1].AgentPID(t.Context()))
	for _, pid := range []int{watchdog, agent} {
		rig.Halt(t, pid)
		defer func() { rig.Check(t, syscall.Kill(pid, syscall.SIGCONT)) }()
	}
	list := o.list()
	if !slices.Contains(list.Unlisted, api.Unlisted{Host: "h2", Why: "it does not answer"}) {
		t.Errorf("the silent host is not among %+v", list.Unlisted)
	}
	for process, mark := range map[string]string{"front": "forward", "back": "stuck"} {
		if !slices.ContainsFunc(list.Requests, func(r api.Request) bool { return r.Process == process && isAt(r.File, r.Line, mark) }) {
			t.Errorf("the part in %s is not among %+v", process, list.Requests)
		}
	}
}

// Each connection's goroutine serves red and blue requests in turn, and each request has a path of its own.
func TestUnderLoadNoRequestIsMixedWithAnother(t *testing.T) {
	const clients, wanted = 16, 2000
	o := threeDesks(t)
	var began, ended sync.Map // of times, by operation
	o.load(clients, func(client, n int) string {
		path := fmt.Sprintf("%s/%s/%d-%d", strings.Repeat("/via", client%3), []string{"red", "red", "blue"}[n%3], client, n)
		began.Store("GET "+path, time.Now())
		return path
	}, func(path string) { ended.Store("GET "+path, time.Now()) })
	connection, placed, operations := o.Admin.API(), map[string]int{}, map[string]string{}
	for placed["red"]+placed["blue"] < wanted || placed["red"] == 0 {
		asked := time.Now()
		list := rig.Must(api.GetRequests.Call(t.Context(), connection, api.RequestsRequest{}))
		if len(list.Unlisted) > 0 {
			t.Fatalf("not listed: %+v", list.Unlisted)
		}
		for _, r := range list.Requests {
			start, isReal := began.Load(r.Operation)
			end, hasEnded := ended.Load(r.Operation)
			if !isReal || hasEnded && end.(time.Time).Before(asked) || r.AgeMS > time.Since(start.(time.Time)).Milliseconds()+1 {
				t.Fatalf("asked at %v, and got a request that lasted from %v to %v: %+v", asked, start, end, r)
			}
			depth := 1 + strings.Count(r.Operation, "/via")
			if earlier := operations[r.ID]; earlier != "" && earlier != r.Operation || r.Entry != "front" || len(r.Through) > depth {
				t.Fatalf("%+v has a wrong path, or the id of %q", r, earlier)
			}
			operations[r.ID] = r.Operation
			for _, colour := range []string{"red", "blue"} {
				if !isAt(r.File, r.Line, colour) {
					continue
				}
				placed[colour]++
				if !strings.Contains(r.Operation, colour) || len(r.Through) != depth {
					t.Fatalf("%+v is at another's place", r)
				}
			}
		}
	}
}
