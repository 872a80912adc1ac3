package fleettest

import (
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

// FreightFunction is in the pricing group. Only Fernhill's deepest route reaches it.
const FreightFunction = "shipping.priceFreight"

// FreightRoute lists the groups on that route, innermost first.
var FreightRoute = []string{"pricing", "tariffs", "customs", "carriers", "routing", "freight", "contracts", "checkout", "orders", "gateway"}

// BuildFernhill builds the sample fleet into bin, with go or a lull binary.
func BuildFernhill(ctx context.Context, tool, bin string, flags ...string) error {
	return Build(ctx, tool, "examples/fernhill", append(flags, "-o", bin+"/", "./cmd/...")...)
}

// BuildRealSizedFernhill is BuildFernhill for `plan --real-size`. With empty caches it takes some minutes.
func BuildRealSizedFernhill(ctx context.Context, tool, bin string) error {
	root, err := Root(ctx)
	if err != nil {
		return err
	}
	build := exec.CommandContext(ctx, "go", "run", "./cmd/fernhill", "build", "--tool", tool, "--bin", bin)
	build.Dir = filepath.Join(root, "examples/fernhill")
	_, err = output(build)
	return err
}

// A Fernhill is one run of the sample fleet.
type Fernhill struct {
	Bin string // its programs
	Dir string // its fleet file, data and record
}

// FleetFile is the path that Plan writes.
func (f Fernhill) FleetFile() string { return filepath.Join(f.Dir, "fleet.yaml") }

// Records is the record's folder.
func (f Fernhill) Records() string { return filepath.Join(f.Dir, "records") }

// Command returns a fernhill command that has not been started.
func (f Fernhill) Command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, filepath.Join(f.Bin, "fernhill"), args...)
}

// Launcher returns the words with which Fernhill starts members under a lull binary.
func Launcher(lull string) string { return lull + " run --group {group} --name {name} --" }

// Plan writes the fleet file.
func (f Fernhill) Plan(ctx context.Context, flags ...string) error {
	_, err := output(f.Command(ctx, append([]string{"plan", "--fleet", f.FleetFile()}, flags...)...))
	return err
}

// RunPlain runs the planned fleet without lull, and returns once it is steady.
// SIGUSR1 to the process stops the fleet with SIGSTOP, and SIGUSR2 continues it.
func (f Fernhill) RunPlain(ctx context.Context) (*Process, error) {
	run := f.Command(context.WithoutCancel(ctx), "run", "--fleet", f.FleetFile())
	p, err := Background(run, filepath.Join(f.Dir, "fernhill.log"))
	if err != nil {
		return nil, err
	}
	if err := f.Wait(ctx); err != nil {
		Stop(p)
		return nil, err
	}
	return p, nil
}

// RunUnder runs the planned fleet under lull, and returns once it is steady.
// It sets the configuration's Dir and FleetFile.
func (f Fernhill) RunUnder(ctx context.Context, config Config) (*Fleet, error) {
	config.Dir, config.FleetFile = f.Dir, f.FleetFile()
	fleet, err := Start(ctx, config)
	if err != nil {
		return nil, err
	}
	if err := f.Wait(ctx); err != nil {
		fleet.Close()
		return nil, errors.Join(err, errors.New(fleet.Logs()))
	}
	return fleet, nil
}

// Wait returns once the fleet is steady.
func (f Fernhill) Wait(ctx context.Context) error {
	_, err := output(f.Command(ctx, "wait", "--records", f.Records()))
	return err
}

// Check runs the checker, during the run or after it. A verdict that is not
// clean is no error.
func (f Fernhill) Check(ctx context.Context, flags ...string) (Verdict, error) {
	var v Verdict
	text, err := output(f.Command(ctx, append([]string{"check", "--json", "--records", f.Records()}, flags...)...))
	if text == "" {
		return v, err
	}
	return v, json.Unmarshal([]byte(text), &v)
}

// A Verdict is the part of the checker's report that tests and benchmarks read.
// Fernhill's README describes the fields.
type Verdict struct {
	Clean       bool              `json:"clean"`
	Problems    []string          `json:"problems"`
	Processes   int               `json:"processes"`
	Hosts       int               `json:"hosts"`
	Leaders     map[string]string `json:"leaders"`
	Requests    int64             `json:"requests"`
	RequestRate float64           `json:"requests_per_second"`
	CallRate    float64           `json:"calls_per_second"`
	Incidents   map[string]int    `json:"incidents"`
	ReadBack    int               `json:"read_back_writes"`
	LostWrites  int               `json:"lost_writes"`
	SurveyError float64           `json:"survey_error_ms"`
	WorstSkew   float64           `json:"worst_skew_ms"`
	ResumeSkew  *float64          `json:"skew_after_resume_ms"`
	ClockRate   float64           `json:"clock_rate"`
	OverallRate float64           `json:"overall_clock_rate"`
	Jumps       Spread            `json:"jumps"`
	SinceHold   Spread            `json:"jumps_since_hold"`
	WakeGaps    Spread            `json:"gaps_after_resume"`
	OtherGaps   Spread            `json:"gaps_elsewhere"`
	Pauses      []Pause           `json:"pauses"`
	Joiners     []struct {
		Name  string  `json:"name"`
		Began Moment  `json:"began"`
		Skew  float64 `json:"skew_ms"`
		Calls int     `json:"calls"`
	} `json:"joiners"`
}

// A Spread sums up some lengths of time, in milliseconds.
type Spread struct {
	Count  int     `json:"count"`
	Median float64 `json:"median_ms"`
	P90    float64 `json:"p90_ms,omitempty"` // Fernhill's checker has none
	P99    float64 `json:"p99_ms"`
	Max    float64 `json:"max_ms"`
}

// SpreadOf sums up some milliseconds.
func SpreadOf(values []float64) Spread {
	n := len(values)
	if n == 0 {
		return Spread{}
	}
	values = slices.Sorted(slices.Values(values))
	return Spread{Count: n, Median: (values[(n-1)/2] + values[n/2]) / 2, P90: values[n*90/100], P99: values[n*99/100], Max: values[n-1]}
}

// A Pause is a stretch in which none of Fernhill's processes ran.
type Pause struct {
	HostsStopped   map[string]Moment `json:"hosts_stopped"`
	LastStop       Moment            `json:"last_stop"`
	FirstResume    Moment            `json:"first_resume"`
	LastResume     Moment            `json:"last_resume"`
	HeldSkew       float64           `json:"held_skew_ms"`
	HeldSkewAtMost float64           `json:"held_skew_at_most_ms"`
}

// A Moment is real time, in nanoseconds since the Unix epoch.
type Moment int64

// Now returns the present moment.
func Now() Moment { return Moment(time.Now().UnixNano()) }

// Sub returns the time from an earlier moment to m.
func (m Moment) Sub(earlier Moment) time.Duration { return time.Duration(m - earlier) }

// PauseAt returns the pause that was on at a moment.
func (v Verdict) PauseAt(m Moment) (Pause, bool) {
	for _, p := range v.Pauses {
		if p.LastStop <= m && m <= p.FirstResume {
			return p, true
		}
	}
	return Pause{}, false
}
