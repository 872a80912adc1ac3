package release

import (
	"archive/zip"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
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

// A fixture is what one release left, as testdata/formats/write.sh wrote it.
type fixture struct {
	name      string
	stacks    int // of its hits
	adasHits  int
	snapshots bool // it has one, and a saved file
}

var fixtures = []fixture{{"format1", 11, 11, false}, {"format2", 11, 11, false}, {"format3", 12, 12, true}, {"release4", 12, 12, true}, {"release6", 12, 12, true}}

// Breakpoints and snapshots expire, so the coordinator runs at a date that follows from the fixture's.
const (
	soonAfter = time.Minute
	longAfter = 365 * 24 * time.Hour
)

func TestOlderFormatsOpenWhole(t *testing.T) {
	t.Parallel()
	for _, format := range fixtures {
		t.Run(format.name+"/coordinator", func(t *testing.T) {
			old := unpack(t, format)
			old.startCoordinator(soonAfter)
			old.hostsAway = true
			old.expect(old.shown("audit.json"), "audit")
			old.expectHits()
			old.expectBreakpoints()
			old.expectSnapshots()
			old.expectUsers()
			old.expect(old.shown("audit.json"), "audit")

			old.startAgents() // which have the same hits
			old.hostsAway = false
			old.expectHits()
			if old.snapshots {
				old.expect(old.shown("snapshots.json"), "snapshots")
			}
			old.expectBreakpoints()
			old.expectUsers()
		})
		t.Run(format.name+"/expired", func(t *testing.T) {
			old := unpack(t, format)
			old.startCoordinator(longAfter)
			old.snapshotsLost, old.hostsAway = true, true
			old.expectExpiry()
			old.expectHits()
		})
		t.Run(format.name+"/agents", func(t *testing.T) {
			old := unpack(t, format)
			rig.Check(t, os.Remove(old.home("coordinator").CoordinatorDB()))
			old.recoverFromAgents()
			old.verdictsLost = format.name == "format1"
			old.expectHits()
			if format.name == "release4" { // its hosts have the audit log
				old.expect(old.shown("audit.json"), "audit")
			}
			old.user("ada").Do("login", strings.TrimSpace(old.admin.Do("invite", "--user", "ada"))) // a recovery ends every user's tickets
			old.expectUsers()
		})
	}
}

func TestOlderSavedFilesOpenWhole(t *testing.T) {
	t.Parallel()
	for _, format := range fixtures {
		if !format.snapshots {
			continue
		}
		t.Run(format.name, func(t *testing.T) {
			old := unpack(t, format)
			old.expectSteps(func(want any, command string, args ...string) {
				cmd := old.commandAt(longAfter, "nowhere", slices.Concat([]string{"open", savedFile, command, "--json"}, args)...)
				var problem strings.Builder
				cmd.Stderr = &problem
				output, err := cmd.Output()
				var got any
				if err := cmp.Or(err, json.Unmarshal(output, &got)); err != nil {
					t.Fatalf("%s: %v: %s", cmd, err, &problem)
				}
				old.compare(command+" "+strings.Join(args, " "), want, got)
			})
		})
	}
}

const savedFile = "saved.lull"

// An oldFleet is the files that an earlier release left, and what it showed of them.
type oldFleet struct {
	desk
	fixture
	address string
	admin   rig.User
	// In format 1 only the coordinator kept the verdicts of a hit count. Without them each pass is listed, and says so.
	verdictsLost  bool
	snapshotsLost bool
	// Until a host calls, the coordinator cannot tell that its file is the newest, and says so.
	hostsAway bool
}

func unpack(t *testing.T, format fixture) oldFleet {
	t.Parallel()
	d := newDesk(t, rig.Lull())
	run(t, "", nil, "tar", "-xzf", "testdata/formats/"+format.name+".tar.gz", "--no-same-owner", "-C", d.dir)
	if format.snapshots {
		restoreBuilds(t, d.dir)
	}
	if os.Geteuid() == 0 {
		run(t, "", nil, "chown", "-R", fmt.Sprint(nobody), d.dir)
	}
	return oldFleet{desk: d, fixture: format, address: rig.Must(fleettest.FreeAddress()).String(), admin: d.user("coordinator")}
}

// restoreBuilds fills the coordinator's binaries, which the archive has only once, in the saved file.
func restoreBuilds(t *testing.T, dir string) {
	saved := rig.Must(zip.OpenReader(filepath.Join(dir, savedFile)))
	defer saved.Close()
	for _, path := range rig.Must(filepath.Glob(filepath.Join(dir, "coordinator/builds/*"))) {
		build, _, _ := strings.Cut(filepath.Base(path), ".")
		rig.Check(t, os.WriteFile(path, rig.Must(fs.ReadFile(saved, "builds/"+build)), 0o600))
	}
}

func (f oldFleet) home(name string) home.Home { return home.Home(filepath.Join(f.dir, name)) }

// commandAt returns a lull command whose clock starts some time after the fixture was written.
func (f oldFleet) commandAt(age time.Duration, home string, args ...string) *exec.Cmd {
	entries := f.shown("audit.json")["entries"].([]any)
	written := rig.Must(time.Parse(time.RFC3339, entries[len(entries)-1].(map[string]any)["time"].(string)))
	user := f.user(home)
	user.Binary = rig.Program("go", "e2e/release/testdata/formats/at")
	cmd := user.Command(context.Background(), append([]string{home + ".clock", written.Add(age).Format(time.RFC3339), f.lull}, args...)...)
	cmd.Dir, cmd.SysProcAttr = f.dir, asUser()
	return cmd
}

func (f oldFleet) startCoordinator(age time.Duration) {
	f.background("coordinator", f.commandAt(age, "coordinator", "coordinator", "--listen", f.address))
	rig.Must(f.admin.Until(f.t.Context(), func(api.Status) bool { return true }))
}

func (f oldFleet) recoverFromAgents() {
	f.background("coordinator", f.commandAt(soonAfter, "coordinator", "coordinator", "--listen", f.address))
	awaitRefusal := func(callers string) {
		rig.Until(f.t, "the coordinator refuses", func() bool {
			_, err := f.admin.Status(f.t.Context())
			return err != nil && strings.Contains(err.Error(), "have called: "+callers)
		})
	}
	awaitRefusal("none")
	f.inviteAgents()
	awaitRefusal("h1, h2")
	f.admin.Do("recover")
	f.awaitAgents()
}

func (f oldFleet) startAgents() {
	f.inviteAgents()
	f.awaitAgents()
}

func (f oldFleet) inviteAgents() {
	for _, host := range []string{"h1", "h2"} {
		f.start(host, "agent", "--join", strings.TrimSpace(f.admin.Do("invite", "--host")))
	}
}

func (f oldFleet) awaitAgents() {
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

func (f oldFleet) listHits() (hits []map[string]any) {
	if !f.hostsAway {
		list := rig.Ask[struct {
			Hits  []map[string]any
			Notes []string
		}](f.admin, "hits")
		for _, note := range list.Notes { // an archive lacks its hosts' shared memory, which only the sixth release's roster names
			if f.name != "release6" || !strings.Contains(note, "was lost by") {
				f.t.Errorf("the hits have the note %q", note)
			}
		}
		return list.Hits
	}
	f.admin.Refused("host h1, h2 has not yet given", "hits")
	list := rig.Must(api.GetHits.Call(f.t.Context(), f.admin.API(), api.HitsRequest{}))
	rig.Check(f.t, json.Unmarshal(rig.Must(json.Marshal(list.Hits)), &hits))
	return hits
}

func (f oldFleet) expectHits() {
	want, got := f.shown("hits.json")["hits"].([]any), f.listHits()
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
		if f.snapshotsLost && hit.(map[string]any)["kept"] == true {
			hit.(map[string]any)["kept"] = nil
		}
		f.compare("hits", hit, got[i])
		switch {
		case got[i]["kind"] == string(api.HitLog):
			continue
		case got[i]["kind"] == string(api.HitSnapshot) && f.snapshotsLost:
			f.admin.Refused("snapshot", "stack", "--hit", id)
		default:
			f.expectStack(id, f.expect)
		}
		stacks++
	}
	if stacks != f.stacks {
		f.t.Errorf("%d stacks were compared", stacks)
	}
}

// An expectation compares the JSON of a command with what the old release printed.
type expectation func(want any, command string, args ...string)

func (f oldFleet) expectStack(id string, expect expectation) {
	expect(f.shown(id+".stack.json"), "stack", "--hit", id, "--locals")
	expect(f.shown(id+".print.json"), "print", "--hit", id, "o")
}

func (f oldFleet) expectSnapshots() {
	if f.snapshots {
		f.compare("snapshots", f.shown("snapshots.json"), rig.Ask[any](f.admin, "snapshots"))
		f.expectSteps(f.expect)
	}
}

func (f oldFleet) expectSteps(expect expectation) {
	var ids []string
	for _, step := range f.shown("steps.json")["steps"].([]any) {
		ids = append(ids, step.(map[string]any)["id"].(string))
	}
	for _, command := range []string{"steps", "goroutines", "tree"} {
		expect(f.shown(command+".json"), command, "--hit", ids[0])
	}
	for _, id := range ids {
		f.expectStack(id, expect)
	}
}

// expectExpiry wants each breakpoint's end in the audit log.
func (f oldFleet) expectExpiry() {
	for _, shown := range f.shown("breakpoints.json")["breakpoints"].([]any) {
		want := shown.(map[string]any)
		rig.Until(f.t, "the breakpoint expires", func() bool {
			return slices.ContainsFunc(rig.Ask[api.AuditLog](f.admin, "audit").Entries, func(e api.AuditEntry) bool {
				return e.Action == "breakpoint expired" && e.User == want["owner"] && e.Detail == fmt.Sprint(want["id"])
			})
		})
	}
	rig.Until(f.t, "the snapshots expire", func() bool { return len(rig.Ask[api.SnapshotList](f.admin, "snapshots").Snapshots) == 0 })
	if left := rig.Ask[api.BreakpointList](f.admin, "breakpoints").Breakpoints; len(left) > 0 {
		f.t.Errorf("%d breakpoints still stand", len(left))
	}
}

func (f oldFleet) expectBreakpoints() {
	for _, shown := range f.shown("breakpoints.json")["breakpoints"].([]any) {
		want := shown.(map[string]any)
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
	if f.hostsAway {
		f.user("ada").Refused("waits for h1, h2", "status")
		return
	}
	if mine := rig.Ask[api.HitList](f.user("ada"), "hits", "--mine").Hits; len(mine) != f.adasHits && (!f.verdictsLost || len(mine) != 17) {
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
