package tally

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

// keys is how many registers are written. One more is only read.
const keys = 32

// A store is one member. Swaps go through the log. Reads don't: they trust the leader's lease, so
// they are only right while the members' clocks run alike.
type store struct {
	*service
	raft      *raft.Raft
	registers registers
	lease     atomic.Pointer[time.Time]
}

func runStore(s *service) (err error) {
	st := &store{service: s}
	st.lease.Store(new(time.Time))
	if st.raft, err = s.joinCluster(layout.RaftPort, &st.registers); err != nil {
		return err
	}
	go st.renewLease()
	return serveGRPC(layout.Address(s.Host, layout.StorePort), st)
}

func (s *service) joinCluster(port int, state raft.FSM) (*raft.Raft, error) {
	config := raft.DefaultConfig()
	config.LocalID = raft.ServerID(s.Host)
	config.HeartbeatTimeout, config.ElectionTimeout = s.layout.Election, s.layout.Election
	config.LeaderLeaseTimeout = s.layout.Election / 2
	config.SnapshotThreshold = math.MaxUint64
	config.LogLevel = "warn"

	if err := os.MkdirAll(s.layout.Data, 0o755); err != nil {
		return nil, err
	}
	logs, err := raftboltdb.NewBoltStore(filepath.Join(s.layout.Data, s.Name+".db"))
	if err != nil {
		return nil, err
	}
	address, err := net.ResolveTCPAddr("tcp", layout.Address(s.Host, port))
	if err != nil {
		return nil, err
	}
	transport, err := raft.NewTCPTransport(address.String(), address, 3, 10*s.layout.Election, os.Stderr)
	if err != nil {
		return nil, err
	}
	cluster, err := raft.NewRaft(config, state, logs, logs, raft.NewDiscardSnapshotStore(), transport)
	if err != nil {
		return nil, err
	}
	cluster.RegisterObserver(raft.NewObserver(nil, false, func(o *raft.Observation) bool {
		if role, ok := o.Data.(raft.RaftState); ok {
			s.record.Write(record.Event{Role: &record.Role{State: role.String()}})
		}
		return false
	}))
	var members raft.Configuration
	for _, host := range s.layout.StoreHosts() {
		members.Servers = append(members.Servers, raft.Server{
			ID: raft.ServerID(host), Address: raft.ServerAddress(layout.Address(host, port)),
		})
	}
	if err := cluster.BootstrapCluster(members).Error(); err != nil && !errors.Is(err, raft.ErrCantBootstrap) {
		return nil, err
	}
	return cluster, nil
}

// renewLease commits an entry again and again. Each proves that nobody else could be elected
// for an election timeout after it was proposed.
func (st *store) renewLease() {
	for range time.Tick(st.layout.Election / 10) {
		until := time.Now().Add(st.layout.Election / 2)
		if st.raft.State() == raft.Leader && st.raft.Barrier(0).Error() == nil {
			st.lease.Store(&until)
		}
	}
}

func (st *store) handle(_ context.Context, ticket uint64, r request) (reply, error) {
	if st.raft.State() != raft.Leader {
		return reply{NotLeader: true}, nil
	}
	st.pass(ticket, st.arrive(r).Trail)
	value, err := st.execute(r)
	return reply{Value: value}, st.blame(ticket, err)
}

func (st *store) execute(r request) (uint64, error) {
	if time.Now().UnixNano() > r.Deadline {
		return 0, errors.New("aborted: past its deadline")
	}
	if !r.Swap {
		lease := st.lease.Load()
		if value := st.registers[r.Key].Load(); time.Now().Before(*lease) {
			return value, nil
		}
	}
	r.Trail = nil
	entry, err := json.Marshal(r)
	if err != nil {
		return 0, err
	}
	applied := st.raft.Apply(entry, 0)
	if err := applied.Error(); err != nil {
		return 0, err
	}
	return applied.Response().(uint64), nil
}

// registers is the replicated state. Runs are short, so the log is never compacted.
type registers [keys + 1]atomic.Uint64

func (regs *registers) Apply(entry *raft.Log) any {
	var r request
	if err := json.Unmarshal(entry.Data, &r); err != nil {
		panic(err)
	}
	if r.Swap {
		return regs[r.Key].Swap(r.Ticket)
	}
	return regs[r.Key].Load()
}

func (*registers) Snapshot() (raft.FSMSnapshot, error) { return nil, errors.ErrUnsupported }
func (*registers) Restore(io.ReadCloser) error         { return errors.ErrUnsupported }
