//go:build linux

package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// fernhillPause is longer than each of Fernhill's timeouts, its leases included.
const fernhillPause = 4 * time.Second

// TestFernhill builds once for its subtests. They run one at a time, since a
// fleet needs about two cores to keep its own timeouts.
func TestFernhill(t *testing.T) {
	bin := t.TempDir()
	lull, err := fleettest.BuildLull(t.Context(), bin)
	if err != nil {
		t.Fatal(err)
	}
	if err := fleettest.BuildFernhill(t.Context(), lull, bin, "--debug-main"); err != nil {
		t.Fatal(err)
	}
	s := fernhillSuite{lull: lull, bin: bin}
	t.Run("MainJob", s.mainJob)
	t.Run("ControlFails", s.controlFails)
	t.Run("SurgeMidPause", s.surgeMidPause)
	t.Run("Postgres", s.postgres)
}

type fernhillSuite struct{ lull, bin string }

// A fernhillRun is Fernhill under lull, with methods that end the test on an error.
type fernhillRun struct {
	t        *testing.T
	fleet    *fleettest.Fleet
	fernhill fleettest.Fernhill
}

func (s fernhillSuite) plan(t *testing.T, flags ...string) fleettest.Fernhill {
	t.Helper()
	dir, err := fleettest.TempDir()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	fernhill := fleettest.Fernhill{Bin: s.bin, Dir: dir}
	if err := fernhill.Plan(t.Context(), append(flags, "--hosts", "3")...); err != nil {
		t.Fatal(err)
	}
	return fernhill
}

func (s fernhillSuite) start(t *testing.T, flags ...string) fernhillRun {
	t.Helper()
	fernhill := s.plan(t, append(flags, "--launcher", fleettest.Launcher(s.lull))...)
	fleet, err := fernhill.RunUnder(t.Context(), fleettest.Config{Lull: s.lull, Hosts: 3})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		fleet.Close()
		if t.Failed() {
			t.Log(fleet.Logs())
		}
	})
	return fernhillRun{t, fleet, fernhill}
}

func askFernhill[Result any](r fernhillRun, command string, args ...string) Result {
	r.t.Helper()
	result, err := fleettest.Ask[Result](r.t.Context(), r.fleet.Client, command, args...)
	if err != nil {
		r.t.Fatal(err)
	}
	return result
}

// resume clears the breakpoints and continues past any queued hits.
func (r fernhillRun) resume() {
	r.t.Helper()
	askFernhill[api.BreakpointList](r, "clear", "--all")
	for askFernhill[api.FleetState](r, "continue").State == api.Paused {
	}
}

// expectClean lets the fleet run on, stops it, and returns the pause that was on at a moment.
func (r fernhillRun) expectClean(paused fleettest.Moment) (fleettest.Verdict, fleettest.Pause) {
	r.t.Helper()
	time.Sleep(3 * time.Second) // long enough for a lease to expire
	r.fleet.Close()
	verdict, err := r.fernhill.Check(r.t.Context())
	if err != nil {
		r.t.Fatal(err)
	}
	if !verdict.Clean {
		r.t.Errorf("the services noticed:\n%s", strings.Join(verdict.Problems, "\n"))
	}
	pause, ok := verdict.PauseAt(paused)
	if !ok || pause.FirstResume.Sub(pause.LastStop) < fernhillPause || len(pause.HostsStopped) != 3 {
		r.t.Fatalf("the record shows no pause of three hosts for %v: %+v", fernhillPause, verdict.Pauses)
	}
	return verdict, pause
}

// mainJob finds the planted bug: ten services, in true order, with the right variables.
func (s fernhillSuite) mainJob(t *testing.T) {
	r := s.start(t)
	source, err := os.ReadFile("../examples/fernhill/internal/shipping/pricing.go")
	if err != nil {
		t.Fatal(err)
	}
	before, _, _ := strings.Cut(string(source), "cents += craneCents")
	line := strings.Count(before, "\n") + 1

	if b := askFernhill[api.Breakpoint](r, "break", "pricing", fmt.Sprint("pricing.go:", line)); b.Armed != 2 {
		t.Errorf("armed in %d members, want the planned one and the autoscaler's", b.Armed)
	}
	hit := askFernhill[api.FleetState](r, "wait", "--timeout", "2m").Hit
	paused := fleettest.Now()
	if hit == nil || hit.Group != "pricing" || hit.Line != line {
		t.Fatalf("stopped at %+v, want line %d in pricing", hit, line)
	}

	handlers := map[string]string{
		"pricing": "priceFreight", "tariffs": "applyTariff", "customs": "clearCustoms", "carriers": "tenderToCarrier",
		"routing": "chooseRoute", "freight": "planFreight", "contracts": "applyContract", "checkout": "totalOrder",
		"orders": "placeOrder", "gateway": "acceptFreight",
	}
	var groups []string
	frameOf := map[string]int{}
	for i, frame := range askFernhill[api.Stack](r, "stack", "--locals").Frames {
		if frame.Gap != "" {
			groups = append(groups, "gap: "+string(frame.Gap))
			continue
		}
		groups = append(groups, frame.Group)
		if handler := handlers[frame.Group]; handler != "" && strings.HasSuffix(frame.Function, "."+handler) {
			frameOf[frame.Group] = i
			if !slices.ContainsFunc(frame.Locals, func(v api.Variable) bool { return v.Name == "parcel" || v.Name == "order" }) {
				t.Errorf("%s has no request among its locals: %+v", frame.Function, frame.Locals)
			}
		}
	}
	if got, want := slices.Compact(groups), slices.Concat(fleettest.FreightRoute, []string{"load"}); !slices.Equal(got, want) || len(frameOf) != len(handlers) {
		t.Fatalf("the stack passes through %v, with handlers at %v; want %v", got, frameOf, want)
	}

	value := func(group, expression string) string {
		return askFernhill[api.Variable](r, "print", expression, "--frame", strconv.Itoa(frameOf[group])).Value
	}
	order, grams := value("pricing", "parcel.Order"), value("pricing", "parcel.Grams")
	for i, group := range fleettest.FreightRoute {
		expression := "parcel.Order"
		if i > slices.Index(fleettest.FreightRoute, "freight") {
			expression = "order.ID"
		}
		if got := value(group, expression); got != order || order == "0" {
			t.Errorf("%s in %s is %s, but pricing has order %s", expression, group, got, order)
		}
	}
	if unit, weight := value("contracts", "order.Unit"), value("contracts", "order.Weight"); unit != `"g"` || weight+"000" != grams {
		t.Errorf("contracts has %s %s and pricing has %s grams, which is not the planted bug", weight, unit, grams)
	}

	time.Sleep(fernhillPause)
	r.resume()
	r.expectClean(paused)
}

// controlFails shows that the checker can fail: the same pause, by SIGSTOP alone.
func (s fernhillSuite) controlFails(t *testing.T) {
	fernhill := s.plan(t)
	fleet, err := fernhill.RunPlain(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer fleettest.Stop(fleet)
	for _, signal := range []syscall.Signal{syscall.SIGUSR1, syscall.SIGUSR2} {
		if err := fleet.Signal(signal); err != nil {
			t.Fatal(err)
		}
		time.Sleep(fernhillPause)
	}
	verdict, err := fernhill.Check(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	// Which of these happens depends on what was in flight.
	harm := verdict.Incidents["election"] + verdict.Incidents["abort"] + verdict.Incidents["deadline"]
	if verdict.Clean || harm == 0 || verdict.Jumps.Max < 0.9*float64(fernhillPause.Milliseconds()) {
		t.Errorf("the checker missed a pause that nothing hid: %+v", verdict)
	}
}

// surgeMidPause starts 30 members while the fleet is stopped.
func (s fernhillSuite) surgeMidPause(t *testing.T) {
	const surge = 30
	r := s.start(t)
	before := askFernhill[api.Status](r, "status")
	askFernhill[api.FleetState](r, "pause")
	paused := fleettest.Now()
	for _, host := range r.fleet.Hosts {
		cmd := r.fernhill.Command(context.Background(), "surge", "--fleet", r.fernhill.FleetFile(), "--host", host.Name,
			"--count", strconv.Itoa(surge/len(r.fleet.Hosts)), "--launcher", fleettest.Launcher(s.lull))
		cmd.Env = append(os.Environ(), "LULL_HOME="+host.Home)
		starter, err := fleettest.Background(cmd, filepath.Join(r.fernhill.Dir, "surge.log"))
		if err != nil {
			t.Fatal(err)
		}
		host.Adopt(starter)
	}
	time.Sleep(fernhillPause)
	if records, _ := filepath.Glob(filepath.Join(r.fernhill.Records(), "*surge*")); len(records) > 0 {
		t.Errorf("these ran during the pause: %v", records)
	}
	r.resume()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := r.fleet.Until(ctx, func(s api.Status) bool { return len(s.Processes) == len(before.Processes)+surge }); err != nil {
		t.Fatal(err)
	}

	verdict, pause := r.expectClean(paused)
	if len(verdict.Joiners) != surge {
		t.Errorf("%d processes joined, want %d", len(verdict.Joiners), surge)
	}
	calls := 0
	for _, joiner := range verdict.Joiners {
		calls += joiner.Calls
		// A process that kept real time would be a whole pause ahead.
		if joiner.Began < pause.FirstResume || joiner.Skew > 15 {
			t.Errorf("%s began %v after the resume, with a skew of %.1f ms", joiner.Name, joiner.Began.Sub(pause.FirstResume), joiner.Skew)
		}
	}
	if calls == 0 {
		t.Error("the new members served no calls")
	}
}

// postgres pauses the fleet with PostgreSQL as its store. The stocktake holds a
// row lock most of the time, under a timeout of 200 ms.
func (s fernhillSuite) postgres(t *testing.T) {
	debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if _, err := exec.LookPath("initdb"); err != nil && len(debian) == 0 {
		t.Skip("PostgreSQL is not installed")
	}
	r := s.start(t, "--store", "postgres")
	var paused fleettest.Moment
	for _, length := range []time.Duration{fernhillPause / 8, fernhillPause / 8, fernhillPause} {
		time.Sleep(100 * time.Millisecond)
		askFernhill[api.FleetState](r, "pause")
		paused = fleettest.Now()
		time.Sleep(length)
		r.resume()
	}
	r.expectClean(paused)
}
