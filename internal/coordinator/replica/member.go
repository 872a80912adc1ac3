// Package replica keeps the coordinators' state files alike, with Raft.
//
// The member that leads gets a Term, whose DB is an ordinary store: a change runs once, on the leader, and
// its writes become an entry of the log, which every member applies to its own file. That file is also Raft's
// snapshot. A lone member has nobody to agree with, so it writes its file directly until a second one joins.
//
// Raft trusts each disk to remember. A member therefore passes a gate at every start: see gate.go.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

const (
	// MaxMembers is the most for which the gate is sound.
	MaxMembers = 3
	// electionTimeout is how long a leader may be silent. An election begins within three times that.
	electionTimeout = 500 * time.Millisecond
	// pollPeriod is how often a leader, or a member at the gate, asks the others where they stand.
	pollPeriod = electionTimeout / 5
	// stallLimit is how long a write may take before its member falls silent, so that another can lead.
	stallLimit = 4 * electionTimeout
	// defaultLogBytes lets a member be away for a while, and still catch up without a copy of the whole file.
	defaultLogBytes = 128 << 20
)

// ErrReopen, from Run, asks for the files to be opened again and for a new Member.
var ErrReopen = errors.New("the coordinator must open its files again")

// Config is what a Member needs.
type Config struct {
	State   *store.DB // the Member closes it
	LogPath string
	Address string // where the others reach it, which is also its name
	// Seeds are other members' addresses, from a ticket. With none, an empty state founds a fleet.
	Seeds []string
	// Dial returns a client that another member's Guard admits.
	Dial  func(address string) *rpc.Client
	Guard rpc.Guard
	// Unanswered, if set, is told of a member that has not answered.
	Unanswered func(address string)
	// IsPaused, if set, reports whether the end of a term would end a pause. A lone member then waits with starting or ending its log.
	IsPaused func() bool
	// BeforeCompany, if set, must succeed before a lone term ends for a second member.
	BeforeCompany func() error
	// Hosts, if set, counts the hosts that are in touch with the present term.
	Hosts func() int
	// CheckRoom, if set, fails while the disk has no room for what a leader must store.
	CheckRoom func() error
	// LogBytes is how much of the log is kept once it has been applied. Zero is the default.
	LogBytes int

	lease time.Duration // zero is leaseLimit
}

// A Member is one coordinator's part in the group. It is safe for concurrent use.
type Member struct {
	// Guard admits only the other members.
	Guard rpc.Guard
	// Applied announces each change of the state.
	Applied notify.Signal
	// Changed announces a change of what Lead returns.
	Changed notify.Signal

	config Config
	era    int64           // fixed once the member is open
	ctx    context.Context // ends when the member must stop, and has the cause
	stop   context.CancelCauseFunc
	state  *state
	disk   diskWatch
	raft   atomic.Pointer[running] // nil if alone, or at the gate
	log    atomic.Pointer[logStore]
	term   atomic.Pointer[Term]
	// hasCompany says that another has asked to join a lone member.
	hasCompany atomic.Bool
	// diverged has the addresses of those whose history keeps this member at the gate.
	diverged sync.Map

	mu      sync.Mutex // no other lock is taken under it
	clients map[route]*rpc.Client
	seeds   []string
	awaited []string          // at the gate
	answers map[string]answer // to the leader's last poll

	incoming incoming
}

// running is Raft once the gate is passed.
type running struct {
	*raft.Raft
	transport *transport
}

// Open reads what the disk says. The Member must then be Run.
func Open(config Config) (*Member, error) {
	m := &Member{Guard: config.Guard, config: config, clients: map[route]*rpc.Client{}, seeds: config.Seeds}
	m.ctx, m.stop = context.WithCancelCause(context.Background())
	m.state = &state{member: m, db: config.State}
	era, err := store.Read(config.State, Era)
	m.era, err = era, cmp.Or(err, m.state.load())
	if err == nil {
		err = m.findPlace()
	}
	if err != nil {
		return nil, errors.Join(err, m.state.close())
	}
	return m, nil
}

// Run takes part in the group until ctx ends, and calls lead for each of this member's terms.
// The call must return once its term has ended, and may end it by returning. An error ends Run.
func (m *Member) Run(ctx context.Context, lead func(*Term) error) error {
	defer context.AfterFunc(ctx, func() { m.stopAfterTerm(ctx) })()
	var err error
	if m.IsAlone() {
		err = m.leadAlone(ctx, lead)
	}
	if err == nil && ctx.Err() == nil && m.ctx.Err() == nil {
		err = m.runInGroup(ctx, lead)
	}
	cause := context.Cause(m.ctx)
	m.close()
	switch why, isSuperseded := errors.AsType[supersession](cause); {
	case ctx.Err() != nil:
		return nil
	case isSuperseded:
		return m.setStateAside(why)
	case m.state.file().IsDamaged() || errors.Is(cause, store.ErrDamaged):
		return ErrReopen
	default:
		return cmp.Or(err, cause)
	}
}

// stopAfterTerm lets a leader store its last changes at shutdown, and spares the others the wait for its silence.
func (m *Member) stopAfterTerm(ctx context.Context) {
	_ = m.Changed.Until(m.ctx, func() bool { return m.term.Load() == nil })
	defer m.stop(ctx.Err())
	defer time.AfterFunc(leaseLimit, func() { m.stop(ctx.Err()) }).Stop() // Raft may be waiting for the disk
	r := m.raft.Load()
	if r == nil || m.Voters() < MaxMembers {
		return
	}
	// Raft gives up after an electionTimeout, which busy cores can use up before anyone has been asked, or has heard.
	for asked := r.transport.handovers.Load(); r.State() == raft.Leader && m.ctx.Err() == nil; notify.Sleep(m.ctx, pollPeriod/10) {
		if r.transport.handovers.Load() == asked {
			_ = r.LeadershipTransfer().Error() // or else they hold an election
		}
	}
}

func (m *Member) close() {
	m.stop(context.Canceled)
	if r := m.raft.Load(); r != nil {
		_ = r.Shutdown().Error() // it is always nil
	}
	m.incoming.discard()
	if log := m.log.Load(); log != nil {
		_ = log.db.Close() // it has no unwritten change
	}
	_ = m.state.close() // nor has this
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, client := range m.clients {
		client.Close()
	}
}

// IsAlone reports whether the member is the only one, and so keeps no log.
func (m *Member) IsAlone() bool { return m.log.Load() == nil }

func (m *Member) runInGroup(ctx context.Context, lead func(*Term) error) error {
	if m.log.Load().isSuperseded {
		m.giveWay(m.era)
		return nil
	}
	passed, err := m.passGate()
	if err != nil {
		return err
	}
	r, err := m.startRaft(passed)
	if err != nil {
		return err
	}
	go m.pollWhileLeaderless()
	for {
		select {
		case <-r.LeaderCh():
		case <-time.After(pollPeriod): // a term may have ended while Raft kept the lead
		case <-m.ctx.Done():
			return nil
		}
		m.Changed.Broadcast() // another may lead by now
		if r.State() != raft.Leader || m.isSilent() || ctx.Err() != nil {
			continue
		}
		err := m.leadGroup(r, lead)
		if err != nil {
			return err
		}
	}
}

func (m *Member) startRaft(passed verdict) (*running, error) {
	log := m.log.Load()
	log.abstain(passed.term)
	config := raft.DefaultConfig()
	config.LocalID = raft.ServerID(m.config.Address)
	config.Logger = hclog.NewNullLogger() // it speaks of every missed heartbeat
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = electionTimeout, electionTimeout, electionTimeout
	config.MaxAppendEntries = 16 // each may have megabytes
	config.ShutdownOnRemove = false
	// The state file is always a snapshot, so taking one costs nothing. The logStore decides how much of the log to keep.
	config.NoSnapshotRestoreOnStart = true
	config.SnapshotInterval, config.SnapshotThreshold, config.TrailingLogs = electionTimeout, 1, 1
	r := &running{transport: &transport{member: m, floor: passed.floor, calls: make(chan raft.RPC)}}
	cached, err := raft.NewLogCache(config.MaxAppendEntries, log)
	if err != nil {
		return nil, err
	}
	r.Raft, err = raft.NewRaft(config, m.state, cached, &leaseSetter{StableStore: log, config: config, lease: cmp.Or(m.config.lease, leaseLimit)}, snapshots{m}, r.transport)
	if err != nil {
		return nil, fmt.Errorf("cannot start the replicated log: %w", err)
	}
	m.raft.Store(r)
	if slices.Equal(voters(m.configuration()), []string{m.config.Address}) { // it need not wait for a leader
		_, _ = r.transport.deliver(m.ctx, &raft.TimeoutNowRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: config.ProtocolVersion}}, nil)
	}
	return r, nil
}

// View reads this member's own state, which on a follower may be a little behind.
func (m *Member) View(read func(*store.Tx)) error { return m.state.file().View(read) }

// Peers returns a client for each of the other members.
func (m *Member) Peers() (peers []*rpc.Client) {
	for _, address := range m.Addresses() {
		if address != m.config.Address {
			peers = append(peers, m.client(address))
		}
	}
	return peers
}

// Addresses returns those of all members, as far as this one knows.
func (m *Member) Addresses() []string {
	if m.IsAlone() {
		return []string{m.config.Address}
	}
	return addresses(m.configuration())
}

// Voters counts the members that have caught up once, and vote.
func (m *Member) Voters() int { return max(1, len(voters(m.configuration()))) }

func (m *Member) configuration() raft.Configuration {
	if r := m.raft.Load(); r != nil {
		return r.GetConfiguration().Configuration()
	}
	return m.state.position().Members
}

func addresses(configuration raft.Configuration) (all []string) {
	for _, server := range configuration.Servers {
		all = append(all, string(server.Address))
	}
	return all
}

func voters(configuration raft.Configuration) (all []string) {
	for _, server := range configuration.Servers {
		if server.Suffrage == raft.Voter {
			all = append(all, string(server.Address))
		}
	}
	return all
}

// A route is a connection to another member. Entries and copies of the state have
// one of their own, since a heartbeat that waits behind megabytes costs the lead.
type route struct {
	address    string
	isTransfer bool
}

func (m *Member) client(address string) *rpc.Client { return m.clientOn(route{address: address}) }

func (m *Member) clientOn(r route) *rpc.Client {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.clients[r] == nil {
		m.clients[r] = m.dial(r.address)
	}
	return m.clients[r]
}
