package hostapi

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// Calls that make a snapshot.
var (
	// Survey, from the coordinator, waits for a process to be frozen, and says where a request goes on from it.
	Survey = rpc.NewMethod[Start, Surveyed]("agent/survey")
	// Dump, from the coordinator, waits likewise and has the host hold a copy of the process under a name.
	Dump = rpc.NewMethod[DumpRequest, Dumped]("agent/dump")
	// GetDump, from a reader, describes the copy with a name.
	GetDump = rpc.NewMethod[string, image.Image]("agent/get-dump")
	// LookAhead, from a reader, returns what the stack in that copy is likely to need. Read gives the rest.
	LookAhead = rpc.NewMethod[string, View]("agent/look-ahead")
	// WriteDump, from the coordinator, puts that copy in segments on its host's disk. The segments stay pinned until DropDump.
	WriteDump = rpc.NewMethod[string, Written]("agent/write-dump")
	// RenewDump, from the coordinator, keeps that copy for another DumpLife. It reports whether the host is getting on with some WriteDump.
	RenewDump = rpc.NewMethod[string, bool]("agent/renew-dump")
	// FreeDump gives back the memory of a copy that is read from its segments now. DropDump does that too, and forgets the name.
	FreeDump = rpc.NewMethod[string, api.None]("agent/free-dump")
	DropDump = rpc.NewMethod[string, api.None]("agent/drop-dump")
	// AwaitSnapshot, from the agent of a hit, returns once its snapshot can be read or has failed.
	AwaitSnapshot = rpc.NewMethod[string, Taken]("host/await-snapshot")
	// AwaitStored returns once that is safe too.
	AwaitStored = rpc.NewMethod[string, Taken]("host/await-stored")
)

// Calls that make a snapshot while the fleet runs.
var (
	// CheckGlance, from the coordinator, says of each Go member whether a glance at it would be whole. With false it only makes the round trip.
	CheckGlance = rpc.NewMethod[bool, []Forkable]("agent/check-glance")
	// Glance, from the coordinator, keeps a process as it is now, under a name. Dump, RenewDump and DropDump take that name.
	Glance = rpc.NewMethod[DumpRequest, Glanced]("agent/glance")
	// LinksAbove returns the links above a caller, as far as its host can follow them by itself.
	LinksAbove = rpc.NewMethod[token.Link, []token.Link]("agent/links-above")
	// SurveyRunning is Survey for a caller that is not frozen.
	SurveyRunning = rpc.NewMethod[token.Link, Surveyed]("agent/survey-running")
	// Sight, from the agent of a pass, returns once the request's other processes have been glanced at.
	Sight = rpc.NewMethod[Sighting, Sighted]("host/sight")
	// KeepSighting then makes a snapshot of them, or drops them.
	KeepSighting = rpc.NewMethod[SightingVerdict, api.None]("host/keep-sighting")
)

// A Forkable is one member's part of the answer to CheckGlance.
type Forkable struct {
	Group string `json:"group"`
	// HasLinks says that it is from `lull build`, so it can be in the snapshot of another group's hit.
	HasLinks bool `json:"has_links,omitempty"`
	// Problem says why a glance at it would not be whole.
	Problem string `json:"problem,omitempty"`
	// IsPreparing says that it has no problem, but cannot be forked until its heap is in huge pages.
	IsPreparing bool `json:"is_preparing,omitempty"`
	// IsFar is set by the coordinator, with a Problem, if a request could not wait for its host.
	IsFar bool `json:"-"`
}

// A Shortfall is why a snapshot lacks something that another could have. A higher one has more need of a pause.
type Shortfall int

// The shortfalls.
const (
	Whole    Shortfall = iota // or as whole as any can be
	Lost                      // a host did not answer, or lost its copy
	Late                      // a caller had gone on before its host was reached
	Unforked                  // a process could not be copied whole while it ran
)

// A Sighting is a pass that may be a snapshot's hit. Its agent glances at its process, under its name.
type Sighting struct {
	Name string     `json:"name"`
	At   Start      `json:"at"`
	Cost GlanceCost `json:"cost"`
	Surveyed
}

// Sighted answers a Sighting.
type Sighted struct {
	// Cost is how soon the request's hosts could take another.
	Cost    time.Duration `json:"cost"`
	Waiting []Work        `json:"waiting,omitempty"` // in its callers
}

// A SightingVerdict says what has come of a Sighting.
type SightingVerdict struct {
	Name string   `json:"name"`
	Hit  *api.Hit `json:"hit,omitempty"` // nil if it is not to be kept
	// IsInTime says that the request had not been answered when Sight returned.
	IsInTime bool `json:"is_in_time,omitempty"`
}

// A GlanceCost is how long a host needs before its next glance.
type GlanceCost struct {
	CPU     time.Duration `json:"cpu,omitempty"`     // for its idle cores to make up for this one
	Backlog time.Duration `json:"backlog,omitempty"` // more, since forks are waiting to be copied
}

// Glanced answers a Glance.
type Glanced struct {
	Surveyed
	Cost    GlanceCost `json:"cost"`
	Waiting Work       `json:"waiting,omitzero"` // for the start's call
	// Returned says that the start's call was over.
	Returned bool `json:"returned,omitempty"`
}

// DumpLife is how long a host keeps a copy that nobody asks for.
const DumpLife = 20 * time.Second

// Surveyed answers a Survey.
type Surveyed struct {
	Callers []token.Link `json:"callers,omitempty"`
	Calls   []token.Link `json:"calls,omitempty"` // that the request has in flight here
}

// DumpRequest names a process by where the request is in it.
type DumpRequest struct {
	Start
	G          uint64   `json:"g,omitempty"`          // the address of its goroutine, if the start has neither a hit nor a link
	Goroutines []uint64 `json:"goroutines,omitempty"` // the addresses of more that work for it
	Name       string   `json:"name"`
	// Record is set for the steps of one, and Follows if the coordinator has the process's last dump for it.
	Record   string `json:"record,omitempty"`
	Follows  bool   `json:"follows,omitempty"`
	HasBuild bool   `json:"has_build,omitempty"` // as in a CopyRequest
	// Step is the id of a record's hit, in the request for that hit's own process. The next step may run that process once it is copied.
	Step string `json:"step,omitempty"`
	// IsGlanced says that the copy is to be made from the glance with its name.
	IsGlanced bool `json:"is_glanced,omitempty"`
	// StackLinks asks for the process's parts of the snapshot's stack: one for each call that it waits on. The zero link stands for the hit, or for G.
	StackLinks []token.Link `json:"stack_links,omitempty"`
}

// Dumped answers a DumpRequest.
type Dumped struct {
	// Unchanged says that there is none, because the process has not run since the dump that it follows.
	Unchanged bool `json:"unchanged,omitempty"`

	Build target.BuildID `json:"build,omitempty"`
	Lacks string         `json:"lacks,omitempty"`
	Hit   *target.Thread `json:"hit,omitempty"` // the thread of the start's hit
	// Stack has the parts that StackLinks asked for, with no names. They are of the same moment as the copy.
	Stack []image.Part `json:"stack,omitempty"`
	// NeedsPause says that a pause would mend what it lacks.
	NeedsPause bool `json:"needs_pause,omitempty"`
	// Surveyed is set for a request that has a Step.
	Surveyed Surveyed `json:"surveyed,omitzero"`
	// Crowded says that the host has little room for more, until its copies are written.
	Crowded bool `json:"crowded,omitempty"`
}

// Written answers WriteDump. Either image may be zero.
type Written struct {
	// Whole has the process's heap. Own has only the request's own pages, can be read alone, and is kept for longer.
	Whole snapshot.Stored `json:"whole,omitzero"`
	Own   snapshot.Stored `json:"own,omitzero"`
	Lacks string          `json:"lacks,omitempty"`
	// NeedsPause is as in Dumped. It may have become true since.
	NeedsPause bool `json:"needs_pause,omitempty"`
}

// Taken says whether a hit has a snapshot, and what that lacks or why it has none.
type Taken struct {
	LetGo bool   `json:"let_go,omitempty"` // as in api.Hit
	Kept  bool   `json:"kept"`
	Note  string `json:"note,omitempty"`
	// Storing says that it is not safe yet, so the other fields may still change.
	Storing bool `json:"storing,omitempty"`
	// Stack is set while it is not safe. It is stored with the hit, and is what remains if the snapshot is lost.
	Stack image.Stack `json:"stack,omitempty"`
}

// Of returns a hit's record with this outcome.
func (t Taken) Of(record HitRecord) HitRecord {
	record.Note, record.Skipped, record.Storing, record.LetGo = t.Note, !t.Kept, t.Storing, t.LetGo || record.Missed && !t.Kept
	switch {
	case t.Kept && !t.Storing: // the snapshot has the stack, which must go when that is discarded
		record.Stack, record.Builds, record.Revision = nil, nil, 0
	case t.Stack != nil:
		record.Stack, record.Builds, record.Revision = t.Stack.Bytes(), t.Stack.Builds(), t.Stack.Images()
	}
	return record
}
