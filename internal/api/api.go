// Package api defines the one API that every front end uses, and the types that
// the coordinator and the agents share with it. It holds no logic beyond
// checking its own values.
//
// The JSON names here are also what `lull --json` prints, so scripts rely on them.
package api

import "lull.example/lull/internal/base/rpc"

// None is the request or reply of a method that needs no data.
type None struct{}

// Methods that read. Every role may call them.
var (
	GetStatus      = rpc.NewMethod[None, Status]("status")
	WhoAmI         = rpc.NewMethod[None, User]("whoami")
	Watch          = rpc.NewMethod[WatchRequest, FleetState]("watch")
	Wait           = rpc.NewMethod[None, FleetState]("wait") // returns once the fleet is stopped
	GetBreakpoints = rpc.NewMethod[None, BreakpointList]("breakpoints")
	GetHits        = rpc.NewMethod[HitsRequest, HitList]("hits")
	GetStack       = rpc.NewMethod[StackRequest, Stack]("stack")
	GetCalls       = rpc.NewMethod[StackRequest, CallList]("calls")
	GetTree        = rpc.NewMethod[StackRequest, Call]("tree")
	GetLocals      = rpc.NewMethod[LocalsRequest, VariableList]("locals")
	Eval           = rpc.NewMethod[EvalRequest, Variable]("eval")
	EvalGroup      = rpc.NewMethod[EvalGroupRequest, GroupValues]("eval-group")
	GetGoroutines  = rpc.NewMethod[GoroutinesRequest, GoroutineList]("goroutines")
	GetRequests    = rpc.NewMethod[RequestsRequest, RequestList]("requests")
	GetSource      = rpc.NewMethod[SourceRequest, Source]("source")
	GetSymbols     = rpc.NewMethod[SymbolsRequest, SymbolList]("symbols")
	Locate         = rpc.NewMethod[BreakpointSpec, Breakpoint]("locate") // says where it would be, and sets nothing
	GetTimeline    = rpc.NewMethod[None, Timeline]("timeline")
)

// Methods that change the fleet. They need RoleSnapshot, and those that may hold it RoleDebug.
var (
	Break    = rpc.NewMethod[BreakpointSpec, Breakpoint]("break") // returns once every member is armed
	Change   = rpc.NewMethod[ChangeRequest, Breakpoint]("change") // returns once every member has the change
	Clear    = rpc.NewMethod[ClearRequest, BreakpointList]("clear")
	Pause    = rpc.NewMethod[PauseRequest, FleetState]("pause") // takes or extends the caller's hold
	Continue = rpc.NewMethod[ContinueRequest, FleetState]("continue")
	Step     = rpc.NewMethod[StepRequest, FleetState]("step") // returns at the new stop
	Set      = rpc.NewMethod[SetRequest, Variable]("set")
	// EndSession drops the calling session's holds and breakpoints at once.
	EndSession = rpc.NewMethod[EndSessionRequest, None]("end-session")
)

// Methods that need RoleAdmin.
var (
	Invite        = rpc.NewMethod[InviteRequest, Invitation]("invite")
	Revoke        = rpc.NewMethod[User, Revocation]("revoke")  // ends every ticket of a user, or hosts' tickets with a label
	Forget        = rpc.NewMethod[NameRequest, None]("forget") // drops a silent host
	CatchUp       = rpc.NewMethod[CatchUpRequest, None]("catch-up")
	ReportOutside = rpc.NewMethod[OutsideReport, None]("report-outside")
	GetAudit      = rpc.NewMethod[AuditRequest, AuditLog]("audit")
)
