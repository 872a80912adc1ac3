package hostapi

import (
	"cmp"

	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/target"
)

var (
	// GetPlans, from an agent, has readers resolve breakpoints for the build of one of its processes. After
	// PlanPoll it answers with the first that are done, so that a slow reader is told from a lost coordinator.
	GetPlans = rpc.NewMethod[PlanRequest, []Plan]("host/plans")
	// GetBuild, from the coordinator, reads a part of a binary that the host runs or has kept.
	GetBuild = rpc.NewMethod[BuildRequest, BuildPart]("agent/build")
)

// PlanPoll is the longest that GetPlans keeps an agent waiting.
const PlanPoll = 500 * time.Millisecond

// MaxGoals keeps a PlanRequest within MaxRequestBytes.
const MaxGoals = 2048

// A Goal is all of a breakpoint that its plan depends on.
type Goal struct {
	Location  string `json:"location"`
	InModule  string `json:"in_module,omitempty"`
	OwnCopy   string `json:"own_copy,omitempty"`
	AnyGroup  bool   `json:"any_group,omitempty"`
	Statement string `json:"statement,omitempty"`
	Condition string `json:"condition,omitempty"`
	Log       string `json:"log,omitempty"`
}

// Goal returns what the intent's plans are made from.
func (i Intent) Goal() Goal {
	return Goal{Location: i.Location, InModule: i.InModule, OwnCopy: i.OwnCopy, AnyGroup: i.Group == api.AnyGroup, Statement: i.Statement, Condition: i.Condition, Log: i.Log}
}

// PlanRequest asks for plans of a process's build. The coordinator may not know the process yet.
type PlanRequest struct {
	Process api.Process `json:"process"`
	Goals   []Goal      `json:"goals"`
}

// A Plan is a breakpoint resolved for one build. Its addresses are those of the binary's file.
type Plan struct {
	// Problem, if not empty, says why the breakpoint cannot be set in this build.
	Problem string `json:"problem,omitempty"`
	// Lacks marks the problem of a build that simply has no such file or function.
	Lacks bool `json:"lacks,omitempty"`

	File     string `json:"file,omitempty"`
	Line     int    `json:"line,omitempty"`
	Function string `json:"function,omitempty"`
	Warning  string `json:"warning,omitempty"`
	// WhySlow says why some place has no Message, if the breakpoint is a logpoint.
	WhySlow string `json:"why_slow,omitempty"`
	// Statement identifies the line across builds.
	Statement string `json:"statement,omitempty"`
	// Places has one entry for each generic or inlined copy of the code.
	Places []trap.Place `json:"places,omitempty"`
	// Ahead says that some places only lead into Line, as a branch does.
	Ahead bool `json:"ahead,omitempty"`
	// Depths has each place's target.Thread.Depth, by its address.
	Depths map[uint64]int `json:"depths,omitempty"`
	// Functions has, by address, the function of each place that is not in Function.
	// A literal has another name wherever the function that makes it is inlined.
	Functions map[uint64]string `json:"functions,omitempty"`
	// Lines has, by address, the file and line of each place that is not at File and Line, as in a second init function.
	Lines map[uint64]SourceLine `json:"lines,omitempty"`
	// AgentTests says that the process cannot test all of the condition.
	AgentTests bool `json:"agent_tests,omitempty"`
	// Tests has the rest of it, by the address of each place.
	Tests map[uint64]string `json:"tests,omitempty"`
	// Sure has, for some places, code that is true only if their test is. No reader is then asked.
	Sure map[uint64]*cond.Expr `json:"sure,omitempty"`
	// Needs has what is copied for that, and for a logpoint's message, besides the frame.
	Needs map[uint64]image.Needs `json:"needs,omitempty"`
}

// A SourceLine is a line of a source file.
type SourceLine struct {
	File string `json:"file"`
	Line int    `json:"line"`
}

// At returns where one of the plan's places is in the source.
func (p *Plan) At(pc uint64) (file string, line int, function string) {
	at := cmp.Or(p.Lines[pc], SourceLine{p.File, p.Line})
	return at.File, at.Line, cmp.Or(p.Functions[pc], p.Function)
}

// BuildPartBytes is the most that a BuildPart has.
const BuildPartBytes = 256 << 10

// BuildRequest names a part of a binary.
type BuildRequest struct {
	Build  target.BuildID `json:"build"`
	Offset int64          `json:"offset"`
	// IsSlow says that nobody waits for the build, so its parts come too seldom to need the brake.
	IsSlow bool `json:"is_slow,omitempty"`
	// Rushes says that the parts come at full speed from this one on.
	Rushes bool `json:"rushes,omitempty"`
}

// A BuildPart answers a BuildRequest.
type BuildPart struct {
	Size int64    `json:"size"` // of the whole
	Data PartData `json:"data"`
	// IdleCores is how many its host has to spare.
	IdleCores float64 `json:"idle_cores,omitempty"`
	// IsPutOff is the whole answer to a slow request for the first part, while the host's services need all its cores.
	IsPutOff bool `json:"is_put_off,omitempty"`
}

// PlanCommand is the subcommand of lull that is an agent's own reader. It gets
// the binary as descriptor 3, and a PlanOrder as its input.
const PlanCommand = "plan-child"

// A PlanOrder asks for plans for the build of a process on the same host.
type PlanOrder struct {
	PID   int    `json:"pid"`
	Goals []Goal `json:"goals"`
}
