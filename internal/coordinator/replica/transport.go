package replica

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

const (
	// transferTimeout is for a call that carries entries, or a part of the state file.
	transferTimeout = 30 * time.Second
	partBytes       = 4 << 20
	maxCallBytes    = 2 << 30
)

// ofThisFormat ends the names of the calls for votes, so that only members of one release elect each other. In an upgrade,
// the earlier release therefore leads until two of the three are replaced, and never again. Any member follows any leader.
var ofThisFormat = fmt.Sprint("-", store.Format)

// The calls between members.
var (
	askStanding   = rpc.NewMethod[string, answer]("members/standing")
	contest       = rpc.NewMethod[claim, bool]("members/contest")
	askHears      = rpc.NewMethod[string, bool]("members/hears")
	askHasCommit  = rpc.NewMethod[Mark, bool]("members/has-commit")
	admit         = rpc.NewMethod[string, api.None]("members/admit")
	appendEntries = rpc.NewMethod[*raft.AppendEntriesRequest, raft.AppendEntriesResponse]("members/append")
	requestVote   = rpc.NewMethod[*raft.RequestVoteRequest, raft.RequestVoteResponse]("members/vote" + ofThisFormat)
	preVote       = rpc.NewMethod[*raft.RequestPreVoteRequest, raft.RequestPreVoteResponse]("members/pre-vote" + ofThisFormat)
	takeOver      = rpc.NewMethod[*raft.TimeoutNowRequest, raft.TimeoutNowResponse]("members/take-over")
	sendPart      = rpc.NewMethod[part, raft.InstallSnapshotResponse]("members/state")
)

// Register serves the other members' calls on mux.
func (m *Member) Register(mux *http.ServeMux) {
	const small = 4 << 10
	askStanding.Handle(mux, small, m.Guard, m.answerPoll)
	contest.Handle(mux, small, m.Guard, m.answerContest)
	askHears.Handle(mux, small, m.guardEra, m.hears)
	askHasCommit.Handle(mux, small, m.guardEra, m.hasCommit)
	admit.Handle(mux, small, m.guardEra, m.admit)
	appendEntries.Handle(mux, maxCallBytes, m.guardRaft, serve[*raft.AppendEntriesRequest, raft.AppendEntriesResponse](m))
	requestVote.Handle(mux, small, m.guardRaft, serve[*raft.RequestVoteRequest, raft.RequestVoteResponse](m))
	preVote.Handle(mux, small, m.guardRaft, serve[*raft.RequestPreVoteRequest, raft.RequestPreVoteResponse](m))
	takeOver.Handle(mux, small, m.guardRaft, serve[*raft.TimeoutNowRequest, raft.TimeoutNowResponse](m))
	sendPart.Handle(mux, 2*partBytes, m.guardRaft, m.takePart)
}

var (
	errSilent      = rpc.Errorf(rpc.Unavailable, "this coordinator takes no part in the log at present")
	errBehindFloor = rpc.Errorf(rpc.Conflict, "that log may lack entries that this coordinator has had")
)

// A transport carries Raft's calls over lull's own, and enforces the gate's verdict: a raft.Transport.
type transport struct {
	member    *Member
	floor     entryID
	calls     chan raft.RPC
	handovers atomic.Uint64 // how often it has asked another to take over
	heartbeat atomic.Pointer[func(raft.RPC)]
}

// refusal says why a call may neither be sent nor taken.
func (t *transport) refusal(request any) error {
	var candidate entryID
	switch r := request.(type) {
	case *raft.RequestVoteRequest:
		candidate = entryID{r.LastLogTerm, r.LastLogIndex}
	case *raft.RequestPreVoteRequest:
		candidate = entryID{r.LastLogTerm, r.LastLogIndex}
	default:
		candidate = t.floor
	}
	if t.member.isSilent() {
		return errSilent
	}
	if candidate.isBefore(t.floor) {
		return errBehindFloor
	}
	return nil
}

// deliver gives Raft a call, and returns its response.
func (t *transport) deliver(ctx context.Context, request any, data io.Reader) (any, error) {
	err := t.refusal(request)
	if err != nil {
		return nil, err
	}
	done := make(chan raft.RPCResponse, 1)
	t.vouchForCandidate(request)
	call := raft.RPC{Command: request, Reader: data, RespChan: done}
	if !t.takeHeartbeat(call) {
		select {
		case t.calls <- call:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	select {
	case response := <-done:
		return response.Response, cmp.Or(response.Error, t.refusal(request)) // a write may have failed meanwhile
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// vouchForCandidate lets a candidate be judged by its log alone. Raft refuses one that has no vote in this member's configuration,
// which may lack the very entry that gave it one. Raft uses the id only for that test, and votes by the address.
func (t *transport) vouchForCandidate(request any) {
	var header *raft.RPCHeader
	switch r := request.(type) {
	case *raft.RequestVoteRequest:
		header = &r.RPCHeader
	case *raft.RequestPreVoteRequest:
		header = &r.RPCHeader
	default:
		return
	}
	if voting := voters(t.member.configuration()); len(voting) > 0 {
		header.ID = []byte(voting[0])
	}
}

// takeHeartbeat answers a heartbeat beside Raft's main loop, so that it waits behind no write. It leaves to that loop any that changes
// the term: a leader could otherwise store its own entry under the next leader's term (hashicorp/raft#695).
func (t *transport) takeHeartbeat(call raft.RPC) (taken bool) {
	if !isHeartbeat(call.Command) {
		return false
	}
	r, log, term := t.member.raft.Load(), t.member.log.Load(), call.Command.(*raft.AppendEntriesRequest).Term
	log.raising.RLock()
	defer log.raising.RUnlock()
	if r.State() != raft.Follower || r.CurrentTerm() != term || log.highestTerm.Load() != term {
		return false
	}
	(*t.heartbeat.Load())(call)
	return true
}

func isHeartbeat(request any) bool {
	r, ok := request.(*raft.AppendEntriesRequest)
	return ok && r.PrevLogEntry == 0 && len(r.Entries) == 0 && r.LeaderCommitIndex == 0
}

func receive[Reply any](ctx context.Context, m *Member, request any, data io.Reader) (reply Reply, err error) {
	if m.IsAlone() {
		m.yieldToGroup(request)
	}
	r := m.raft.Load()
	if r == nil {
		return reply, errSilent
	}
	response, err := r.transport.deliver(ctx, request, data)
	if err != nil {
		return reply, err
	}
	return *response.(*Reply), nil
}

func serve[Request, Reply any](m *Member) func(context.Context, Request) (Reply, error) {
	return func(ctx context.Context, request Request) (Reply, error) { return receive[Reply](ctx, m, request, nil) }
}

func send[Request, Reply any](t *transport, method rpc.Method[Request, Reply], to raft.ServerAddress, timeout time.Duration, request Request, reply *Reply) error {
	err := t.refusal(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.member.ctx, timeout)
	defer cancel()
	*reply, err = method.Call(ctx, t.member.clientOn(route{string(to), timeout == transferTimeout}), request)
	return err
}

// AppendEntries insists on entries while their term lasts. Raft's own retries back off to 10 s,
// for which a member that has come back would be no help.
func (t *transport) AppendEntries(_ raft.ServerID, to raft.ServerAddress, request *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	if isHeartbeat(request) {
		return send(t, appendEntries, to, 2*electionTimeout, request, reply)
	}
	for {
		err := send(t, appendEntries, to, transferTimeout, request, reply)
		if err == nil || !t.member.replicatesTo(to, request.Term) {
			return err
		}
		notify.Sleep(t.member.ctx, pollPeriod)
	}
}

func (t *transport) RequestVote(_ raft.ServerID, to raft.ServerAddress, request *raft.RequestVoteRequest, reply *raft.RequestVoteResponse) error {
	return send(t, requestVote, to, 2*electionTimeout, request, reply)
}

func (t *transport) RequestPreVote(_ raft.ServerID, to raft.ServerAddress, request *raft.RequestPreVoteRequest, reply *raft.RequestPreVoteResponse) error {
	return send(t, preVote, to, 2*electionTimeout, request, reply)
}

// A part is some of the state file. The last has the request, and only its reply means anything.
type part struct {
	Transfer uint64                       `json:"transfer"`
	Offset   int64                        `json:"offset"`
	Data     []byte                       `json:"data"`
	Request  *raft.InstallSnapshotRequest `json:"request,omitempty"`
}

func (t *transport) InstallSnapshot(_ raft.ServerID, to raft.ServerAddress, request *raft.InstallSnapshotRequest, reply *raft.InstallSnapshotResponse, data io.Reader) error {
	// A member that is away is waited for here, and gets a newer copy at Raft's next attempt.
	err := send(t, sendPart, to, transferTimeout, part{}, reply)
	for retried := err; retried != nil && t.member.replicatesTo(to, request.Term); retried = send(t, sendPart, to, transferTimeout, part{}, reply) {
		_ = data.(io.Closer).Close() // or else the file could reuse no page meanwhile
		notify.Sleep(t.member.ctx, pollPeriod)
	}
	if err == nil { // or else a leader with a damaged file would send it for ever
		err = t.member.state.file().Scrub()
	}
	next, buffer := part{Transfer: rand.Uint64()}, make([]byte, partBytes)
	for err == nil && next.Request == nil {
		next.Data = buffer[:min(partBytes, request.Size-next.Offset)]
		_, err = io.ReadFull(data, next.Data)
		if next.Offset+int64(len(next.Data)) == request.Size {
			next.Request = request
		}
		if err == nil {
			err = send(t, sendPart, to, transferTimeout, next, reply)
		}
		next.Offset += int64(len(next.Data))
	}
	return err
}

// incoming is the copy of the leader's file that is on its way. Raft gets it only once it is whole,
// since Raft does nothing else while it reads one.
type incoming struct {
	mu       sync.Mutex
	transfer uint64
	size     int64
	sink     *sink
}

func (in *incoming) discard() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.reset()
}

func (in *incoming) reset() {
	if in.sink != nil {
		_ = in.sink.Cancel() // nothing is left of a draft
	}
	in.transfer, in.size, in.sink = 0, 0, nil
}

func (m *Member) takePart(ctx context.Context, p part) (reply raft.InstallSnapshotResponse, err error) {
	if m.raft.Load() == nil || m.isSilent() {
		return reply, errSilent
	}
	in := &m.incoming
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(p.Data) == 0 {
		return reply, nil
	}
	if p.Offset == 0 {
		in.reset()
		in.transfer, in.sink = p.Transfer, &sink{member: m}
	}
	if p.Transfer != in.transfer || p.Offset != in.size {
		return reply, rpc.Errorf(rpc.Conflict, "another copy of the state is on its way")
	}
	_, err = in.sink.Write(p.Data)
	in.size += int64(len(p.Data))
	if err != nil || p.Request == nil {
		return reply, err
	}
	defer in.reset()
	return receive[raft.InstallSnapshotResponse](ctx, m, p.Request, io.NewSectionReader(in.sink.draft, 0, in.size))
}

func (t *transport) Consumer() <-chan raft.RPC { return t.calls }

func (t *transport) LocalAddr() raft.ServerAddress {
	return raft.ServerAddress(t.member.config.Address)
}

func (t *transport) SetHeartbeatHandler(handle func(raft.RPC)) { t.heartbeat.Store(&handle) }

func (*transport) EncodePeer(_ raft.ServerID, address raft.ServerAddress) []byte {
	return []byte(address)
}

func (*transport) DecodePeer(data []byte) raft.ServerAddress { return raft.ServerAddress(data) }

// AppendEntriesPipeline would gain nothing, since a leader has one entry under way at a time.
func (*transport) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

func (t *transport) TimeoutNow(_ raft.ServerID, to raft.ServerAddress, request *raft.TimeoutNowRequest, reply *raft.TimeoutNowResponse) error {
	t.handovers.Add(1)
	return send(t, takeOver, to, leaseLimit, request, reply)
}
