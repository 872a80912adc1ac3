// Package ledger is Fernhill's list of dispatched orders, replicated with
// hashicorp/raft. Unlike etcd, which counts ticks, its leader checks a lease
// against the clock, so it notices even a short silence.
package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/message"
	"lull.example/fernhill/internal/record"
)

const (
	electionTimeout = 100 * time.Millisecond
	leaderLease     = 50 * time.Millisecond
)

// A Ledger is one member of the group. It is safe for concurrent use.
type Ledger struct {
	raft   *raft.Raft
	orders *orders
}

// Open starts the member whose raft address is self, among peers.
func Open(dir, self string, peers []string, rec *record.Recorder) (*Ledger, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	logFile, err := os.Create(dir + ".log")
	if err != nil {
		return nil, err
	}
	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput, config.LogLevel = raft.ServerID(self), logFile, "info"
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = electionTimeout, electionTimeout, leaderLease

	disk, err := raftboltdb.NewBoltStore(filepath.Join(dir, "raft.db"))
	if err != nil {
		return nil, err
	}
	snapshots, err := raft.NewFileSnapshotStore(dir, 1, logFile)
	if err != nil {
		return nil, err
	}
	advertised, err := net.ResolveTCPAddr("tcp", self)
	if err != nil {
		return nil, err
	}
	transport, err := raft.NewTCPTransport(member.Bind(self), advertised, 3, time.Second, logFile)
	if err != nil {
		return nil, err
	}
	l := &Ledger{orders: &orders{byCustomer: map[string][]uint64{}}}
	if l.raft, err = raft.NewRaft(config, l.orders, disk, disk, snapshots, transport); err != nil {
		return nil, err
	}
	l.recordElections(rec)

	var group raft.Configuration
	for _, peer := range peers {
		group.Servers = append(group.Servers, raft.Server{ID: raft.ServerID(peer), Address: raft.ServerAddress(peer)})
	}
	if err := l.raft.BootstrapCluster(group).Error(); err != nil && !errors.Is(err, raft.ErrCantBootstrap) {
		return nil, err
	}
	return l, nil
}

// recordElections notes every change of role: a settled group has none.
func (l *Ledger) recordElections(rec *record.Recorder) {
	observations := make(chan raft.Observation, 16)
	l.raft.RegisterObserver(raft.NewObserver(observations, true, nil))
	go func() {
		for observation := range observations {
			if role, ok := observation.Data.(raft.RaftState); ok {
				rec.Incident(record.Election, "the ledger member became %v", role)
				if role == raft.Leader {
					rec.Add(record.Entry{Phase: record.Leading})
				}
			}
		}
	}()
}

// Append returns once a majority has the write.
func (l *Ledger) Append(_ context.Context, write message.Write) (message.Done, error) {
	entry, err := json.Marshal(write)
	if err != nil {
		return message.Done{}, err
	}
	return message.Done{}, await(l.raft.Apply(entry, time.Second))
}

// List returns the orders in a span, as of now.
func (l *Ledger) List(_ context.Context, span message.Span) ([]uint64, error) {
	if err := await(l.raft.Barrier(time.Second)); err != nil {
		return nil, err
	}
	return l.orders.list(span), nil
}

// await sends the caller to another member if this one does not lead.
func await(future raft.Future) error {
	err := future.Error()
	if errors.Is(err, raft.ErrNotLeader) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}
