package check

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"lull.example/fernhill/internal/record"
)

// Millis is a length of time in milliseconds.
type Millis float64

func millis(nanoseconds int64) Millis { return Millis(nanoseconds/1000) / 1000 }

func (m Millis) String() string { return fmt.Sprintf("%.2f ms", float64(m)) }

// A Report is the checker's result. Its moments are real time, in nanoseconds
// since the Unix epoch, on the reference machine.
type Report struct {
	Clean    bool     `json:"clean"`
	Problems []string `json:"problems"`

	From      int64             `json:"from"`
	To        int64             `json:"to"`
	Processes int               `json:"processes"`
	Hosts     int               `json:"hosts"`
	Leaders   map[string]string `json:"leaders"` // the host of each consensus group's latest leader
	// SurveyError is how far off another machine's real time may be.
	SurveyError Millis `json:"survey_error_ms"`
	// Unsurveyed machines are placed by their kernel's wall clock. Skew is then
	// measured only from held clocks.
	Unsurveyed int `json:"unsurveyed_machines"`

	Requests    int64   `json:"requests"`
	RequestRate float64 `json:"requests_per_second"` // of real time outside pauses
	CallRate    float64 `json:"calls_per_second"`
	MeanDepth   float64 `json:"mean_depth"`

	Incidents   map[record.Kind]int `json:"incidents"`
	AckedWrites int                 `json:"acked_writes"`
	ReadBack    int                 `json:"read_back_writes"`
	LostWrites  int                 `json:"lost_writes"`

	WorstSkew Millis `json:"worst_skew_ms"`
	// ResumeSkew is the worst skew one second after a resume; null if no resume was followed by a second of running.
	ResumeSkew  *Millis `json:"skew_after_resume_ms"`
	ClockRate   float64 `json:"clock_rate"` // outside pauses
	OverallRate float64 `json:"overall_clock_rate"`
	Jumps       Spread  `json:"jumps"`             // across pauses, one for each process and pause
	SinceHold   Spread  `json:"jumps_since_hold"`  // the same, less any wait for a core before the pause
	WakeGaps    Spread  `json:"gaps_after_resume"` // late samples in the first 100 ms after a resume
	OtherGaps   Spread  `json:"gaps_elsewhere"`    // ordinary scheduling
	Pauses      []Pause `json:"pauses"`
	Joiners     []Join  `json:"joiners"`
	// HostGaps is by the host's name.
	HostGaps map[string]HostGaps `json:"gaps_by_host"`

	worstJump gap
}

// HostGaps are the longest gaps of one host's processes.
type HostGaps struct {
	Jump      Millis `json:"jump_ms"`      // across a pause
	Elsewhere Millis `json:"elsewhere_ms"` // away from any pause
}

// A Pause is a stretch of real time in which no process ran.
type Pause struct {
	// Hosts has the moment of each host's last sample.
	Hosts          map[string]int64 `json:"hosts_stopped"`
	LastStop       int64            `json:"last_stop"`
	FirstResume    int64            `json:"first_resume"`
	LastResume     int64            `json:"last_resume"`
	HeldSkew       Millis           `json:"held_skew_ms"` // at least; needs no agreement on real time
	HeldSkewAtMost Millis           `json:"held_skew_at_most_ms"`
	WorstJump      Millis           `json:"worst_jump_ms"`
	Processes      []Stop           `json:"processes,omitempty"`
}

// A Stop is one process's part in a pause: its last sample before, and its first after.
type Stop struct {
	Name    string `json:"name"`
	Host    string `json:"host"`
	Stopped int64  `json:"stopped"`
	Resumed int64  `json:"resumed"`
	Jump    Millis `json:"jump_ms"`
}

// A Join is a process that began after start-up.
type Join struct {
	Name  string `json:"name"`
	Began int64  `json:"began"`
	// Skew is the fleet's skew at its first sample, its own clock included.
	Skew  Millis `json:"skew_ms"`
	Calls int64  `json:"calls"`
}

// A Spread sums up some lengths of time.
type Spread struct {
	Count  int    `json:"count"`
	Median Millis `json:"median_ms"`
	P99    Millis `json:"p99_ms"`
	Max    Millis `json:"max_ms"`
}

func spreadOf(values []Millis) Spread {
	n := len(values)
	if n == 0 {
		return Spread{}
	}
	slices.Sort(values)
	return Spread{Count: n, Median: values[n/2], P99: values[n*99/100], Max: values[n-1]}
}

func (s Spread) String() string {
	if s.Count == 0 {
		return "none"
	}
	return fmt.Sprintf("%d: median %v, p99 %v, worst %v", s.Count, s.Median, s.P99, s.Max)
}

// incidentNames gives the order and wording of the report's counts.
var incidentNames = []struct {
	kind record.Kind
	name string
}{
	{record.Election, "election events"},
	{record.Abort, "aborts"},
	{record.Deadline, "deadline errors"},
	{record.Failure, "other failed requests"},
	{record.LeaseExpired, "expired leases"},
	{record.Backward, "backward clock steps"},
	{record.WallStep, "wall clock steps"},
}

// Print writes the report for a person.
func (r *Report) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	fmt.Fprintf(w, "checked\t%d processes on %d hosts for %v\n", r.Processes, r.Hosts, rounded(r.To-r.From))
	fmt.Fprintf(w, "requests\t%d (%.0f/s, %.0f calls/s, mean depth %.1f)\n", r.Requests, r.RequestRate, r.CallRate, r.MeanDepth)
	fmt.Fprintf(w, "writes\t%d acknowledged, %d read back, %d lost\n", r.AckedWrites, r.ReadBack, r.LostWrites)
	for _, i := range incidentNames {
		fmt.Fprintf(w, "%s\t%d\n", i.name, r.Incidents[i.kind])
	}
	fmt.Fprintf(w, "pauses\t%d, %v in all\n", len(r.Pauses), rounded(r.paused()))
	fmt.Fprintf(w, "worst skew\t%v\n", r.WorstSkew)
	if r.ResumeSkew != nil {
		fmt.Fprintf(w, "skew 1 s after a resume\t%v\n", *r.ResumeSkew)
	}
	if r.SurveyError > 0 || r.Unsurveyed > 0 {
		fmt.Fprintf(w, "real time across machines\twithin %v; %d not surveyed\n", r.SurveyError, r.Unsurveyed)
	}
	fmt.Fprintf(w, "jumps at pauses\t%v\njumps since the hold\t%v\n", r.Jumps, r.SinceHold)
	fmt.Fprintf(w, "gaps just after a resume\t%v\nscheduling gaps elsewhere\t%v\n", r.WakeGaps, r.OtherGaps)
	fmt.Fprintf(w, "clock rate outside pauses\t%.2f\n", r.ClockRate)
	for i, p := range r.Pauses {
		for _, s := range p.Processes {
			fmt.Fprintf(w, "pause %d: %s\tstopped at %v, resumed at %v, jump %v\n", i+1, s.Name, millis(s.Stopped-r.From), millis(s.Resumed-r.From), s.Jump)
		}
	}
	if r.Clean {
		fmt.Fprintln(w, "CLEAN: no service noticed anything")
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(w, "FAILED:", problem)
	}
}

func (r *Report) paused() (total int64) {
	for _, p := range r.Pauses {
		total += min(p.FirstResume, r.To) - p.LastStop
	}
	return total
}

func rounded(nanoseconds int64) time.Duration {
	return time.Duration(nanoseconds).Round(time.Millisecond)
}
