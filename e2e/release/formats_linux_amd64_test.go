package release

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// The archives were written by the last commit of each format, with testdata/formats/write.sh.
func TestOlderFormatsOpenWhole(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"format1", "format2"} {
		t.Run(format+"/coordinator", func(t *testing.T) {
			old := unpack(t, format)
			old.startCoordinator()
			old.expectHits()
			old.expectBreakpoints()
			old.expectUsers()
			old.expect(old.shown("audit.json"), "audit")

			old.startAgents() // which have the same hits
			old.expectHits()
			old.expectBreakpoints()
		})
		t.Run(format+"/agents", func(t *testing.T) {
			old := unpack(t, format)
			rig.Check(t, os.Remove(old.home("coordinator").CoordinatorDB()))
			old.startCoordinator()
			old.startAgents()
			old.verdictsLost = format == "format1"
			old.expectHits()
			old.expectUsers()
		})
	}
}

// An oldFleet is the files that an earlier release left, and what it showed of them.
type oldFleet struct {
	desk
	address string
	admin   rig.User
	// In format 1 only the coordinator kept the verdicts of a hit count. Without them each pass is listed, and says so.
	verdictsLost bool
}

func unpack(t *testing.T, format string) oldFleet {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	run(t, "", nil, "tar", "-xzf", "testdata/formats/"+format+".tar.gz", "--no-same-owner", "-C", d.dir)
	if os.Geteuid() == 0 {
		run(t, "", nil, "chown", "-R", fmt.Sprint(nobody), d.dir)
	}
	return oldFleet{d, rig.Must(fleettest.FreeAddress()).String(), d.user("coordinator"), false}
}

func (f oldFleet) home(name string) home.Home { return home.Home(filepath.Join(f.dir, name)) }

func (f oldFleet) startCoordinator() {
	f.start("coordinator", "coordinator", "--listen", f.address)
	rig.Must(f.admin.Until(f.t.Context(), func(api.Status) bool { return true }))
}

func (f oldFleet) startAgents() {
	for _, host := range []string{"h1", "h2"} {
		f.start(host, "agent", "--join", strings.TrimSpace(f.admin.Do("invite", "--host")))
	}
	rig.Must(f.admin.Until(f.t.Context(), func(s api.Status) bool {
		return len(s.Hosts) == 2 && s.Hosts[0].AgentPID != 0 && s.Hosts[1].AgentPID != 0
	}))
	f.awaitHits()
}

func (f oldFleet) shown(name string) (value map[string]any) {
	rig.Check(f.t, json.Unmarshal(rig.Must(os.ReadFile(filepath.Join(f.dir, "shown", name))), &value))
	return value
}

func (f oldFleet) awaitHits() {
	rig.Until(f.t, "the hits are back", func() bool {
		hits := rig.Ask[api.HitList](f.admin, "hits").Hits
		return len(hits) >= len(f.shown("hits.json")["hits"].([]any))
	})
}

func (f oldFleet) expectHits() {
	want, got := f.shown("hits.json")["hits"].([]any), rig.Ask[map[string][]map[string]any](f.admin, "hits")["hits"]
	if f.verdictsLost {
		got = slices.DeleteFunc(got, func(h map[string]any) bool {
			return strings.Contains(fmt.Sprint(h["note"]), "not known whether") && !slices.ContainsFunc(want, func(w any) bool { return w.(map[string]any)["id"] == h["id"] })
		})
	}
	if len(got) != len(want) {
		f.t.Fatalf("%d hits are listed, want %d", len(got), len(want))
	}
	stacks := 0
	for _, hit := range want {
		id := hit.(map[string]any)["id"].(string)
		i := slices.IndexFunc(got, func(h map[string]any) bool { return h["id"] == id })
		if i < 0 {
			f.t.Fatalf("hit %s is gone", id)
		}
		if f.compare("hits", hit, got[i]); got[i]["kind"] != string(api.HitLog) {
			f.expect(f.shown(id+".stack.json"), "stack", "--hit", id, "--locals")
			f.expect(f.shown(id+".print.json"), "print", "--hit", id, "o")
			stacks++
		}
	}
	if stacks != 11 {
		f.t.Errorf("%d stacks were compared", stacks)
	}
}

// A breakpoint lasts a week at most, so one that has run out since must be in the audit log.
func (f oldFleet) expectBreakpoints() {
	for _, shown := range f.shown("breakpoints.json")["breakpoints"].([]any) {
		want := shown.(map[string]any)
		if time.Until(rig.Must(time.Parse(time.RFC3339, want["expires"].(string)))) < rig.Patience {
			rig.Until(f.t, "the breakpoint expires", func() bool {
				return slices.ContainsFunc(rig.Ask[api.AuditLog](f.admin, "audit").Entries, func(e api.AuditEntry) bool {
					return e.Action == "breakpoint expired" && e.User == want["owner"] && e.Detail == fmt.Sprint(want["id"])
				})
			})
			continue
		}
		got := rig.Ask[map[string][]map[string]any](f.admin, "breakpoints")["breakpoints"]
		i := slices.IndexFunc(got, func(b map[string]any) bool { return b["id"] == want["id"] })
		if i < 0 {
			f.t.Fatalf("breakpoint %v is gone", want["id"])
		}
		delete(want, "armed") // its services have ended
		f.compare("breakpoints", want, got[i])
	}
}

func (f oldFleet) expectUsers() {
	for _, name := range []string{"ada", "eve"} {
		ticket := rig.Must(f.home(name).Ticket())
		ticket.Address = f.address
		rig.Check(f.t, f.home(name).Login(ticket))
	}
	f.user("eve").Refused("revoked", "status")
	if mine := rig.Ask[api.HitList](f.user("ada"), "hits", "--mine").Hits; len(mine) != 11 && (!f.verdictsLost || len(mine) != 17) {
		f.t.Errorf("ada has %d hits", len(mine))
	}
}

func (f oldFleet) expect(want any, command string, args ...string) {
	f.compare(command+" "+strings.Join(args, " "), want, rig.Ask[any](f.admin, command, args...))
}

// compare allows new fields, and new entries in the audit log.
func (f oldFleet) compare(path string, want, got any) {
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name, value := range want {
			f.compare(path+"."+name, value, fields[name])
		}
	case []any:
		items, _ := got.([]any)
		if len(items) < len(want) || len(items) > len(want) && !strings.HasPrefix(path, "audit") {
			f.t.Fatalf("%s has %d items, want %d", path, len(items), len(want))
		}
		for i, item := range want {
			f.compare(fmt.Sprint(path, "[", i, "]"), item, items[i])
		}
	default:
		if got != want {
			f.t.Errorf("%s = %v, want %v", path, got, want)
		}
	}
}
