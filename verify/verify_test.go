package verify

import (
	"os"
	"slices"
	"testing"
	"time"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/check"
	"lull.example/lull/verify/local"
	"lull.example/lull/verify/record"
)

// A busy machine stalls processes for tenths of a second by itself, so the short form has a store
// that tolerates that, and lets a thread wait as long. Skew and jumps have the limits that are promised.
const (
	election = 2 * time.Second
	wait     = 500 * time.Millisecond
)

// run returns the folder of a run's record, which is kept if the test fails.
func run(t *testing.T, config local.Config) string {
	t.Helper()
	var err error
	if config.Dir, err = fleettest.TempDir(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the record and the logs are in", config.Dir)
		} else if err := os.RemoveAll(config.Dir); err != nil {
			t.Error(err)
		}
	})
	config.Hosts, config.Think, config.Starters, config.Seed = 6, 40*time.Millisecond, 3, 1
	if err := local.Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	return config.Records()
}

func judge(t *testing.T, records string, options check.Options, tamper func([]record.Event) []record.Event) check.Report {
	t.Helper()
	events, err := record.Read(records)
	if err != nil {
		t.Fatal(err)
	}
	report, err := check.Check(tamper(events), options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func untouched(events []record.Event) []record.Event { return events }

func TestPromisesHold(t *testing.T) {
	records := run(t, local.Config{
		Mode: local.Debugged, Election: election, Calm: 8 * time.Second, Faults: []string{
			"revoke-host", "kill-coordinator", "kill-agents", "kill-agent-at-hit",
			"stall-coordinator@waiting-step", "nothing@keep", "cut-calls-agent@announcement", "revoke-user@record", "reboot-host@start",
		},
	})
	options := check.Options{Jump: check.PromisedJump, Skew: check.PromisedSkew, Wait: wait}
	report := judge(t, records, options, untouched)
	t.Log(report)
	for _, result := range report.Results {
		t.Run(result.Name, func(t *testing.T) {
			t.Parallel()
			if len(result.Violations) > 0 {
				t.Fatalf("%d violations, such as %s", len(result.Violations), result.Violations[0])
			}
			if result.Checked == 0 {
				t.Fatal("the run gave this check nothing to judge")
			}
			if len(forgeries[result.Name]) == 0 {
				t.Fatal("no forgery shows that this check can fail")
			}
			for name, forge := range forgeries[result.Name] {
				if !slices.Contains(judge(t, records, options, forge).Broken(), result.Name) {
					t.Errorf("a record with %s passes", name)
				}
			}
		})
	}
	if broken := judge(t, records, options, refusedStep("next", "ada", by("ada", "pause"))).Broken(); slices.Contains(broken, "commands") {
		t.Error("a step must be refused while another user holds the fleet, yet that is flagged")
	}
}

func TestPlainStopsAreNoticed(t *testing.T) {
	records := run(t, local.Config{Mode: local.Signals, Election: election / 4, Calm: time.Second})
	report := judge(t, records, check.Options{Control: true, Jump: check.PromisedJump, Wait: wait}, untouched)
	t.Log(report)
	for _, name := range []string{"jumps", "frozen", "elections"} {
		if !slices.Contains(report.Broken(), name) {
			t.Errorf("stops by SIGSTOP pass the check of %s", name)
		}
	}
}
