package parity

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

const (
	// repeats is how often a test that differs is run again each way, to tell lull's doing from chance.
	repeats = 4
	// runLimit is in real time, which includes the pauses.
	runLimit = 15 * time.Minute
)

// A job is the comparison of one package.
type job struct {
	Package, Tests                    string
	Seed                              uint64
	AtLeast                           time.Duration
	Lull, Plain, Woven, Source, Fleet string // paths
}

type tally struct {
	Same, Different                                        int // tests and subtests
	Runs, Pauses, Breakpoints, Refused, Stops, Steps, Hits int
}

func (t *tally) add(more tally) {
	*t = tally{
		t.Same + more.Same, t.Different + more.Different, t.Runs + more.Runs, t.Pauses + more.Pauses, t.Breakpoints + more.Breakpoints,
		t.Refused + more.Refused, t.Stops + more.Stops, t.Steps + more.Steps, t.Hits + more.Hits,
	}
}

type findings struct {
	Tally       tally
	Differences []difference
	Problems    []string // of lull's own commands
}

// A difference is a test that did not fail plain, and failed or never ended under lull.
type difference struct {
	Test, Reason, Output   string
	PlainFails, FailsUnder int // of the repeats
}

func (d difference) isSteady() bool { return d.PlainFails == 0 && d.FailsUnder >= repeats/2 }

func (d difference) String() string {
	if d.Reason != "" {
		return d.Test + " differs"
	}
	return fmt.Sprintf("%s differs. Run %d more times, it failed %d plain and %d under lull", d.Test, repeats, d.PlainFails, d.FailsUnder)
}

// An outcome is what a test binary printed, and each test's PASS, FAIL or SKIP.
// One that began and did not end has RUN.
type outcome struct {
	output  string
	results map[string]string
}

var resultLine = regexp.MustCompile(`\x16(?:=== (RUN) +|\s*--- (PASS|FAIL|SKIP): )(\S+)`)

func parse(output string) outcome {
	o := outcome{output, map[string]string{}}
	for _, match := range resultLine.FindAllStringSubmatch(output, -1) {
		o.results[match[3]] = match[1] + match[2]
	}
	return o
}

func (o outcome) failed(test string) bool {
	return o.results[test] != "PASS" && o.results[test] != "SKIP"
}

// differs lists the innermost tests that began, and failed only in o. Some make up their subtests' names anew.
func (o outcome) differs(plain outcome) (tests []string) {
	for _, test := range slices.Backward(slices.Sorted(maps.Keys(o.results))) {
		isParent := func(other string) bool { return strings.HasPrefix(other, test+"/") }
		skipped := o.results[test] == "SKIP" && plain.results[test] == "PASS"
		if (o.failed(test) && !plain.failed(test) || skipped) && !slices.ContainsFunc(tests, isParent) {
			tests = append(tests, test)
		}
	}
	return tests
}

var (
	speaker = regexp.MustCompile(`^\x16=== (?:RUN|CONT|NAME) +(\S*)`)
	crash   = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIG[A-Z]+: )`)
)

// excerpt returns the start of what a test printed, or of the crash that it did not outlast.
func (o outcome) excerpt(test string) string {
	const size = 2000
	if at := crash.FindStringIndex(o.output); at != nil && o.results[test] != "FAIL" && o.results[test] != "SKIP" {
		return o.output[at[0]:min(len(o.output), at[0]+size)]
	}
	var text, current string
	for line := range strings.Lines(o.output) {
		if match := speaker.FindStringSubmatch(line); match != nil {
			current = match[1]
		} else if current == test && len(text) < size && line[0] != '\x16' {
			text += line
		}
	}
	return cmp.Or(text, o.output[max(0, len(o.output)-size):])
}

// A transcript is what a test binary prints.
type transcript struct {
	text  bytes.Buffer
	begun atomic.Bool
}

func (t *transcript) Write(b []byte) (int, error) {
	t.begun.Store(true)
	return t.text.Write(b)
}

func (j job) run(command func(ctx context.Context, args ...string) *exec.Cmd, pattern string, output *transcript) outcome {
	ctx, cancel := context.WithTimeout(context.Background(), runLimit)
	defer cancel()
	cmd := command(ctx, "-test.v=test2json", "-test.short", "-test.timeout=10m", "-test.run="+pattern)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.WaitDelay = j.Source, output, output, 5*time.Second
	cmd.Env = append(cmd.Environ(), "PWD="+j.Source)
	_ = cmd.Run() // the results say what failed
	return parse(output.text.String())
}

// only is the pattern of one test.
func only(test string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
}

func (j job) compare() (found findings) {
	fleet := rig.Must(fleettest.Start(context.Background(), fleettest.Config{Lull: j.Lull, Dir: j.Fleet, Hosts: 1}))
	defer fleet.Close()
	d := newDisturber(fleet.Client, j, &found)
	runPlain := func(pattern string) outcome {
		return j.run(func(ctx context.Context, args ...string) *exec.Cmd { return exec.CommandContext(ctx, j.Plain, args...) }, pattern, new(transcript))
	}
	runUnder := func(pattern string) outcome {
		var output transcript
		defer d.start(&output.begun)()
		return j.run(func(ctx context.Context, args ...string) *exec.Cmd {
			return fleet.Hosts[0].Command(ctx, append([]string{"run", "--group", group, "--", j.Woven}, args...)...)
		}, pattern, &output)
	}

	plain := runPlain(j.Tests)
	// Quick tests run again, with other breakpoints, until something differs that need not.
	var under outcome
	isNew := func(test string) bool { return reasonFor(j.Package, test) == "" }
	for until := time.Now().Add(j.AtLeast); ; {
		under = runUnder(j.Tests)
		if found.Tally.Runs++; time.Now().After(until) || len(under.results) < len(plain.results) || slices.ContainsFunc(under.differs(plain), isNew) {
			break
		}
	}
	var unreached []string
	for test, result := range plain.results {
		if under.results[test] == result {
			found.Tally.Same++
		} else if under.results[test] == "" && !strings.Contains(test, "/") {
			unreached = append(unreached, test)
		}
	}
	if len(unreached) > 0 {
		found.Problems = append(found.Problems, fmt.Sprintf("%d tests never began under lull:\n%s", len(unreached), under.excerpt(unreached[0])))
	}
	for _, test := range under.differs(plain) {
		diff := difference{Test: test, Reason: reasonFor(j.Package, test), Output: under.excerpt(test)}
		if under.results[test] == "RUN" && len(unreached) == 0 && len(found.Problems) == 0 {
			found.Problems = append(found.Problems, "the tests did not end under lull:\n"+diff.Output)
		}
		for i := 0; i < repeats && diff.Reason == "" && len(found.Problems) == 0; i++ {
			if runPlain(only(test)).results[test] != plain.results[test] {
				diff.PlainFails++
			}
			if runUnder(only(test)).results[test] != plain.results[test] {
				diff.FailsUnder++
			}
		}
		found.Differences = append(found.Differences, diff)
	}
	found.Tally.Different = len(found.Differences)
	return found
}

func TestOnlyNewFailuresDiffer(t *testing.T) {
	outcomeOf := func(lines string) outcome { return parse("\x16" + strings.ReplaceAll(lines, ", ", " (0s)\n\x16")) }
	plain := outcomeOf("--- PASS: A, --- PASS: A/x, --- PASS: A/y, --- FAIL: B, --- PASS: C, --- PASS: D, --- PASS: E")
	under := outcomeOf("--- FAIL: A, --- FAIL: A/x, --- PASS: A/y, --- FAIL: B, === RUN   C, --- PASS: C, --- SKIP: D, === RUN   E")
	if got, want := under.differs(plain), []string{"E", "D", "A/x"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
