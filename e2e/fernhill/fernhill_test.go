//go:build linux

// Package fernhill tests lull's main job on the sample fleet, and that the
// sample's checker can fail. The tests run one at a time, since a fleet needs
// about two cores to keep its own timeouts.
package fernhill

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// longPause is longer than each of Fernhill's timeouts, its leases included.
const longPause = 4 * time.Second

func TestMain(m *testing.M) { rig.Main(m) }

// A run is Fernhill under lull, on three hosts.
type run struct {
	rig.Fleet
	fernhill fleettest.Fernhill
}

func start(t *testing.T, planFlags ...string) run {
	fleet, fernhill := rig.StartFernhill(t, fleettest.Config{Hosts: 3}, planFlags...)
	return run{fleet, fernhill}
}

// resume clears the breakpoints and continues past any queued hits.
func (r run) resume() {
	r.Admin.Do("clear", "--all")
	for rig.Ask[api.FleetState](r.Admin, "continue").State == api.Paused {
	}
}

// expectClean lets the fleet run on, stops it, and returns the pause that was on at a moment.
func (r run) expectClean(paused fleettest.Moment) (fleettest.Verdict, fleettest.Pause) {
	r.T.Helper()
	time.Sleep(3 * time.Second) // long enough for a lease to expire
	r.Close()
	verdict, err := r.fernhill.Check(r.T.Context())
	rig.Check(r.T, err)
	if !verdict.Clean {
		r.T.Errorf("the services noticed:\n%s", strings.Join(verdict.Problems, "\n"))
	}
	pause, ok := verdict.PauseAt(paused)
	if !ok || pause.FirstResume.Sub(pause.LastStop) < longPause || len(pause.HostsStopped) != len(r.Hosts) {
		r.T.Fatalf("the record shows no pause of every host for %v: %+v", longPause, verdict.Pauses)
	}
	return verdict, pause
}

// TestMainJob finds the planted bug: ten services, in true order, with the right variables.
func TestMainJob(t *testing.T) {
	r := start(t)
	source, err := os.ReadFile("../../examples/fernhill/internal/shipping/pricing.go")
	rig.Check(t, err)
	before, _, _ := strings.Cut(string(source), "cents += craneCents")
	line := strings.Count(before, "\n") + 1

	if b := rig.Ask[api.Breakpoint](r.Admin, "break", "pricing", fmt.Sprint("pricing.go:", line)); b.Armed != 2 {
		t.Errorf("armed in %d members, want the planned one and the autoscaler's", b.Armed)
	}
	hit := r.Admin.Wait()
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
	for i, frame := range rig.Ask[api.Stack](r.Admin, "stack", "--locals").Frames {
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
		return r.Admin.Print(expression, "--frame", strconv.Itoa(frameOf[group]))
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

	time.Sleep(longPause)
	r.resume()
	r.expectClean(paused)
}

// TestSurgeMidPause starts 30 members while the fleet is stopped.
func TestSurgeMidPause(t *testing.T) {
	const surge = 30
	r := start(t)
	before := rig.Ask[api.Status](r.Admin, "status")
	r.Admin.Do("pause")
	paused := fleettest.Now()
	for _, host := range r.Hosts {
		cmd := r.fernhill.Command(context.Background(), "surge", "--fleet", r.fernhill.FleetFile(), "--host", host.Name,
			"--count", strconv.Itoa(surge/len(r.Hosts)), "--launcher", fleettest.Launcher(rig.Lull()))
		cmd.Env = append(os.Environ(), "LULL_HOME="+host.Home)
		starter, err := fleettest.Background(cmd, filepath.Join(r.fernhill.Dir, "surge.log"))
		rig.Check(t, err)
		host.Adopt(starter)
	}
	time.Sleep(longPause)
	if records, _ := filepath.Glob(filepath.Join(r.fernhill.Records(), "*surge*")); len(records) > 0 {
		t.Errorf("these ran during the pause: %v", records)
	}
	if clock := r.clock(); clock.Brake == "" {
		t.Errorf("no host has the brake on for the surge: %+v", clock)
	}
	r.resume()
	rig.Until(t, "the surge joined", func() bool {
		return len(rig.Ask[api.Status](r.Admin, "status").Processes) == len(before.Processes)+surge
	})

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

// TestPostgres pauses the fleet with PostgreSQL as its store. The stocktake holds a
// row lock most of the time, under a timeout of 200 ms.
func TestPostgres(t *testing.T) {
	debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if _, err := exec.LookPath("initdb"); err != nil && len(debian) == 0 {
		t.Skip("PostgreSQL is not installed")
	}
	r := start(t, "--store", "postgres")
	var paused fleettest.Moment
	for _, length := range []time.Duration{longPause / 8, longPause / 8, longPause} {
		time.Sleep(100 * time.Millisecond)
		r.Admin.Do("pause")
		paused = fleettest.Now()
		time.Sleep(length)
		r.resume()
	}
	r.expectClean(paused)
}
