// Package record is Fernhill's own account of a run. Each process appends JSON
// lines to one file in a shared folder, so the records of many machines merge by
// copying folders. The checker reads nothing else.
//
// Two kinds of time appear, both in nanoseconds. Real time is the machine's
// CLOCK_MONOTONIC, read by a system call. Clock time is what time.Now returns,
// counted from the Unix epoch; every timeout in the fleet follows it.
package record

// Extension ends the name of every record file.
const Extension = ".jsonl"

// An Entry is one line of a record. Exactly one field besides Real is set.
type Entry struct {
	Real     int64     `json:"real"`
	Start    *Start    `json:"start,omitempty"`
	Phase    Phase     `json:"phase,omitempty"`
	Incident *Incident `json:"incident,omitempty"`
	Counts   *Counts   `json:"counts,omitempty"`
	Trace    []Knot    `json:"trace,omitempty"`
	Acked    *Writes   `json:"acked,omitempty"`
	Audit    *Audit    `json:"audit,omitempty"`
	Survey   *Survey   `json:"survey,omitempty"`
}

// Start is the first entry of a record.
type Start struct {
	Name    string `json:"name"`
	Group   string `json:"group"`
	Host    string `json:"host"`
	PID     int    `json:"pid"`
	Machine string `json:"machine"` // processes of one machine share real time
	Epoch   int64  `json:"epoch"`   // the kernel's Unix time less real time
	Period  int64  `json:"period"`  // real time between samples of the clock
}

// A Phase is a turning point in a process's life.
type Phase string

// Only load generators become steady, and only consensus members lead.
const (
	Filling  Phase = "filling"  // it began to fill its cache
	Filled   Phase = "filled"   // its cache is full
	Leading  Phase = "leading"  // it won an election
	Steady   Phase = "steady"   // every route has been answering for a while
	Stopping Phase = "stopping" // the process was asked to stop
)

// A Kind is a kind of incident.
type Kind string

// None of these happens in a healthy fleet.
const (
	Election     Kind = "election"
	Abort        Kind = "abort"
	Deadline     Kind = "deadline"
	Failure      Kind = "failure"
	LeaseExpired Kind = "lease_expired"
	Backward     Kind = "backward_step"
	WallStep     Kind = "wall_step" // the wall clock moved against the monotonic one
)

// An Incident stands for Count incidents of one kind in quick succession. The
// entry's time and the detail are those of the first.
type Incident struct {
	Kind   Kind   `json:"kind"`
	Count  int    `json:"count"`
	Detail string `json:"detail"`
}

// Counts are totals since the process started.
type Counts struct {
	Calls    int64 `json:"calls,omitempty"`    // calls served
	Requests int64 `json:"requests,omitempty"` // front-door requests answered
	Depth    int64 `json:"depth,omitempty"`    // the sum of those requests' depths
}

// Writes names writes of the recording process to one store, by their numbers.
type Writes struct {
	Store   string   `json:"store"`
	Numbers []uint64 `json:"numbers"`
}

// An Audit is what a store held of the writes numbered From to To, inclusive. It
// was read after every earlier entry of the record had been made.
type Audit struct {
	Writes
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// A Survey relates this machine's real time to another's.
type Survey struct {
	Machine   string `json:"machine"`
	Offset    int64  `json:"offset"`     // the other machine's real time less ours
	RoundTrip int64  `json:"round_trip"` // the offset is right to within half of this
}

// A Knot is one sample of the clock. A trace keeps only the samples at which
// the clock's rate changes or sampling is interrupted.
type Knot struct {
	Real  int64 `json:"r"`
	Clock int64 `json:"c"`
	// Straight says that the clock was seen to follow a straight line from the
	// knot before. Otherwise there was no sample between the two.
	Straight bool `json:"s,omitempty"`
}
