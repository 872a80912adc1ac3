// Package record holds what a run leaves behind: every process appends events to a file of its
// own, so that the records of many machines are merged by copying them into one folder.
package record

import (
	"strconv"
	"strings"
	"time"
)

// A Time is real time in nanoseconds since the Unix epoch, on the machine that read it.
type Time int64

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// An Event has exactly one of its pointers set, or a Milestone.
type Event struct {
	At      Time   `json:"at"`
	Process string `json:"-"`
	Host    string `json:"-"`
	Group   string `json:"-"`

	Milestone Milestone `json:"milestone,omitempty"`
	Start     *Start    `json:"start,omitempty"`
	Op        *Op       `json:"op,omitempty"`
	Pass      *Pass     `json:"pass,omitempty"`
	Linger    *Pass     `json:"linger,omitempty"` // a long wait, in place of the watched line
	Visit     *Visit    `json:"visit,omitempty"`
	Role      *Role     `json:"role,omitempty"`
	Clock     *Clock    `json:"clock,omitempty"`
	Pulse     *Pulse    `json:"pulse,omitempty"`
	Stall     *Stall    `json:"stall,omitempty"`
	Context   *Context  `json:"context,omitempty"`
	Command   *Command  `json:"command,omitempty"`
	Listing   *Listing  `json:"listing,omitempty"`
	Fault     *Fault    `json:"fault,omitempty"`
}

// A Milestone marks a stage of the run.
type Milestone string

// Only what happens between Begin and End is judged.
const (
	Steady    Milestone = "steady"     // a client has had a run of answers
	Wide      Milestone = "wide"       // the run has a wide layout, and its engineers
	BurstOver Milestone = "burst-over" // a member has made all of its passes
	Begin     Milestone = "begin"
	Rest      Milestone = "rest" // from here on only logpoints are set, and lull has had time to settle
	End       Milestone = "end"
)

// Start is the first event of each file, and says whose the others are.
type Start struct {
	Process, Host, Group string
	Clock                int64 // the process's first reading of its wall clock
}

// An Op is one request of the store's clients. It ended at its event's time.
type Op struct {
	Sent   Time     `json:"sent"`
	Ticket uint64   `json:"ticket"` // unique; a swap stores it
	Key    int      `json:"key"`
	Swap   bool     `json:"swap,omitempty"`
	Got    uint64   `json:"got,omitempty"` // the key's value before the request
	Error  string   `json:"error,omitempty"`
	Way    []string `json:"way,omitempty"` // the hosts that a failed request needed
}

// A Pass is written just before a request runs the watched line, and again just after.
type Pass struct {
	Ticket uint64   `json:"ticket"`
	Trail  []string `json:"trail,omitempty"` // the processes that the request came through, this one last
	Done   bool     `json:"done,omitempty"`
}

// A Visit is an engineer's own request, sent from outside the fleet to a stop with --mine. It ended at its event's time.
type Visit struct {
	Sent       Time
	Ticket     uint64
	Breakpoint int
	Error      string `json:",omitempty"`
}

// Role is a store member's change of role.
type Role struct{ State string }

// Clock is what a witness saw since its previous event, which was at Since.
type Clock struct {
	Since Time          `json:"since"`
	Now   int64         `json:"now"`            // the wall clock
	Back  time.Duration `json:"back,omitempty"` // the largest step backward
	// Gap is the most that the clock moved between two readings, less the sleep between them
	// and the time spent waiting for a core.
	Gap time.Duration `json:"gap,omitempty"`
	// Moved is the same with nothing taken off.
	Moved time.Duration `json:"moved,omitempty"`
	// Stopped means that this event spans two readings only, with a stop between them.
	Stopped bool `json:"stopped,omitempty"`
	// Behind is the most by which a message's send time lay ahead of its arrival: a proven skew.
	Behind time.Duration `json:"behind,omitempty"`
	// Retransmits is how many TCP segments the machine sent again, for any of its programs.
	Retransmits int64 `json:"retransmits,omitempty"`
}

// A Pulse is the most that a service's clock moved in one nap since its previous event,
// less that nap and the time spent waiting for a core.
type Pulse struct {
	From    Time          `json:"from"`
	To      Time          `json:"to"`
	Gap     time.Duration `json:"gap"`
	Stopped bool          `json:"stopped,omitempty"` // time was erased in this nap
}

// A Stall is time that a thread outside lull lost on some core, and that no wait for that
// core explains. It ended at its event's time.
type Stall struct {
	Since Time          `json:"since"`
	Lost  time.Duration `json:"lost"`
}

// Context is the size on the wire of the headers that a call had and its code did not set.
type Context struct{ Depth, Bytes int }

// A Command is one run of the lull command line. It ended at its event's time.
type Command struct {
	User  string   `json:"user"`
	Args  []string `json:"args"`
	Sent  Time     `json:"sent"`
	Exit  int      `json:"exit,omitempty"`
	Error string   `json:"error,omitempty"`
	Reply Reply    `json:"reply"`
	Intent
}

// Revoked is the user of the commands that come with a revoked ticket.
const Revoked = "revoked"

// Intent is what the user knew when sending a command.
type Intent struct {
	Watch    *Watch `json:"watch,omitempty"`    // for break
	About    *Hit   `json:"about,omitempty"`    // for stack, print and steps
	Stepped  bool   `json:"stepped,omitempty"`  // the request has left the hit
	Late     bool   `json:"late,omitempty"`     // for a continue that names a stop before About's, and the status after it
	Again    bool   `json:"again,omitempty"`    // for a stack that was read before, and is now a recording
	Lingerer uint64 `json:"lingerer,omitempty"` // the ticket for which a stack's snapshot was taken
}

// A Watch says which passes a breakpoint is for: those in Group with ticket%Modulus == Remainder.
type Watch struct {
	Group              string
	Modulus, Remainder uint64
	Tagged             bool   // it picks them by their tag, and not by a condition
	Pick               string `json:",omitempty"` // likewise, by this option
	Every              int    // if set, only every so many of them, counted across the fleet, are hits
	Times              int    // if set, only the first so many are hits
}

// Reply has the fields of lull's JSON that are judged.
type Reply struct {
	ID          int          `json:"id,omitempty"`
	Stop        uint64       `json:"stop,omitempty"`
	Holds       []Hold       `json:"holds,omitempty"`
	Hit         *Hit         `json:"hit,omitempty"`
	Frames      []Frame      `json:"frames,omitempty"`
	Value       string       `json:"value,omitempty"`
	Breakpoints []Breakpoint `json:"breakpoints,omitempty"`
	Kept        *Hit         `json:"kept,omitempty"`
	Warning     string       `json:"warning,omitempty"`
	Unreached   []string     `json:"unreached,omitempty"` // the hosts that are not known to have a new breakpoint
	Notice      string       `json:"notice,omitempty"`
	Costs       []Cost       `json:"costs,omitempty"`
	Undecided   []Hit        `json:"undecided,omitempty"`
	Notes       []string     `json:"notes,omitempty"` // of lull hits, about hosts whose hits may be missing
	Steps       []Hit        `json:"steps,omitempty"`
	Requests    []Request    `json:"requests,omitempty"`
	Unlisted    []Unlisted   `json:"unlisted,omitempty"`
}

// A Cost is something that has slowed the clock. It is recorded to explain a violation, and is not judged.
type Cost struct {
	Kind   string `json:"kind"`
	Host   string `json:"host,omitempty"`
	Reason string `json:"reason,omitempty"`
	Now    bool   `json:"now,omitempty"`
}

// Request is an entry of `lull requests`.
type Request struct {
	ID        string `json:"id"`
	Operation string `json:"operation"`
	Process   string `json:"process"`
	Function  string `json:"function"`
	Tag       string `json:"tag,omitempty"`
	AgeMS     int64  `json:"age_ms"`
}

// Ticket returns the ticket in the request's path. A call whose first service could not be read has none.
func (r Request) Ticket() (uint64, bool) {
	ticket, err := strconv.ParseUint(strings.TrimPrefix(r.Operation, "POST /"), 10, 64)
	return ticket, err == nil
}

// Unlisted is a host or a process that `lull requests` could not read.
type Unlisted struct {
	Host    string `json:"host"`
	Process string `json:"process,omitempty"`
	Why     string `json:"why"`
}

// A Hold keeps the fleet paused.
type Hold struct {
	Owner string `json:"owner"`
}

// Breakpoint is an entry of `lull breakpoints`.
type Breakpoint struct {
	ID int `json:"id"`
}

// Hit is lull's description of a hit.
type Hit struct {
	ID         string `json:"id"`
	Breakpoint int    `json:"breakpoint"`
	Process    string `json:"process"`
	Host       string `json:"host,omitempty"` // as lull names it
	Goroutine  int    `json:"goroutine,omitempty"`
	Kind       string `json:"kind,omitempty"`
	Message    string `json:"message,omitempty"`
	Note       string `json:"note,omitempty"`
	Kept       bool   `json:"kept,omitempty"`
	Storing    bool   `json:"storing,omitempty"`
	LetGo      bool   `json:"let_go,omitempty"` // it does not count toward --times
	Missed     bool   `json:"missed,omitempty"` // it should have stopped the fleet
}

// Frame is a frame or a gap of `lull stack`.
type Frame struct {
	Process  string     `json:"process,omitempty"`
	Function string     `json:"function,omitempty"`
	Gap      string     `json:"gap,omitempty"`
	Locals   []Variable `json:"locals,omitempty"`
}

// Variable is a local variable of a frame.
type Variable struct {
	Name  string `json:"name"`
	Value string `json:"value"`
}

// A Listing is an answer of `lull hits`: the first Keep hits of the previous one, then Rest.
type Listing struct {
	Keep int
	Rest []Hit
}

// A Fault began at its event's time.
type Fault struct {
	Name           string
	Effect         Effect
	Hosts          []string
	For            time.Duration
	Moment         Moment `json:",omitempty"` // at which it was aimed
	Destroys       string `json:",omitempty"` // lull's name for a host that never returns
	LosesSnapshots bool   `json:",omitempty"` // the coordinator's disk does not survive it
}

func (f *Fault) String() string {
	if f.Moment == "" {
		return f.Name
	}
	return f.Name + "@" + string(f.Moment)
}

// A Moment is a short time in which lull has much under way.
type Moment string

// The moments.
const (
	InStep         Moment = "step"         // of a request, from service to service
	InWaitingStep  Moment = "waiting-step" // over a sleep
	InKeep         Moment = "keep"         // continue --keep
	InSnapshot     Moment = "snapshot"
	InRecord       Moment = "record"
	InAnnouncement Moment = "announcement" // a stopping hit is on its way to the coordinator
	InCondition    Moment = "condition"    // of a stop, which a reader must test
	InRescue       Moment = "rescue"       // of a stop whose prompt has vanished
	InStart        Moment = "start"        // of members, while breakpoints are set for them

	// These need a wide layout.
	InGate  Moment = "gate"  // a request is on its way to a stop with --mine
	InLink  Moment = "link"  // a stop beyond the queue is read
	InBurst Moment = "burst" // members pass logpoints thousands of times a second
)

// Moments lists those that any layout has.
var Moments = []Moment{InStep, InWaitingStep, InKeep, InSnapshot, InRecord, InAnnouncement, InCondition, InRescue, InStart}

// An Effect says what a fault does by itself, and so what it may excuse.
type Effect string

// The effects.
const (
	Slow        Effect = "slow"        // delay or loss; it excuses nothing that services see
	Reader      Effect = "reader"      // only readers fail; it excuses a refused command, and nothing else
	Daemon      Effect = "daemon"      // only lull's processes, links or disks fail
	Uplink      Effect = "uplink"      // the hosts cannot reach the coordinator, but can their peers
	Coordinator Effect = "coordinator" // the same, and no host can reach the coordinator
	Crash       Effect = "crash"       // a service dies, and its host lives
	Outage      Effect = "outage"      // the hosts' services are stopped or cut off too
	PowerLoss   Effect = "power-loss"  // the hosts' services die too
)
