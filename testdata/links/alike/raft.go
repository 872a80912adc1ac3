package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// A ledger lists the commands that it applies.
type ledger struct {
	raft.FSM
	mu    sync.Mutex
	lines []string
}

func (l *ledger) Apply(entry *raft.Log) any {
	l.mu.Lock()
	defer l.mu.Unlock()
	if entry.Type == raft.LogCommand {
		l.lines = append(l.lines, describeEntry(entry))
	}
	return len(l.lines)
}

func (l *ledger) applied() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lines
}

type batchingLedger struct{ *ledger }

func (l batchingLedger) ApplyBatch(entries []*raft.Log) (results []any) {
	for _, entry := range entries {
		results = append(results, l.Apply(entry))
	}
	return results
}

func describeEntry(e *raft.Log) string {
	return fmt.Sprintf("%d %v %d %x %x\n", e.Index, e.Type, len(e.Data), crc32.ChecksumIEEE(e.Data), e.Extensions)
}

type raftMember struct {
	*raft.Raft
	store     *raft.InmemStore
	transport *raft.NetworkTransport
}

func startMember(id raft.ServerID, machine raft.FSM) raftMember {
	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput = id, io.Discard
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = 50*time.Millisecond, timeout, 50*time.Millisecond
	store, transport := raft.NewInmemStore(), must(raft.NewTCPTransport("127.0.0.1:0", nil, 2, timeout, io.Discard))
	return raftMember{must(raft.NewRaft(config, machine, store, store, raft.NewDiscardSnapshotStore(), transport)), store, transport}
}

// useRaft has only one voter, so that no stall can cause an election. A follower joins late, and catches up over TCP.
func useRaft(context.Context) {
	for _, batches := range []bool{false, true} {
		leaders, followers := new(ledger), new(ledger)
		machines := map[bool]func(*ledger) raft.FSM{false: func(l *ledger) raft.FSM { return l }, true: func(l *ledger) raft.FSM { return batchingLedger{l} }}
		leader, follower := startMember("leader", machines[batches](leaders)), startMember("follower", machines[!batches](followers))
		check(leader.BootstrapCluster(raft.Configuration{Servers: []raft.Server{{ID: "leader", Address: leader.transport.LocalAddr()}}}).Error())
		<-leader.LeaderCh()
		propose(leader)
		check(leader.AddNonvoter("follower", follower.transport.LocalAddr(), 0, 0).Error())
		for range 3 {
			propose(leader)
			follower.transport.CloseStreams()
		}
		propose(follower)
		until("the follower has caught up", func() bool { return len(followers.applied()) == len(leaders.applied()) })
		fmt.Println(leaders.applied(), followers.applied())
		for _, member := range []raftMember{leader, follower} {
			for index := range must(member.store.LastIndex()) {
				var entry raft.Log
				if check(member.store.GetLog(index+1, &entry)); entry.Type == raft.LogCommand { // the others have addresses
					fmt.Print(describeEntry(&entry))
				}
			}
		}
	}
}

func propose(member raftMember) {
	futures := make([]raft.ApplyFuture, 1+random.IntN(2*raft.DefaultConfig().MaxAppendEntries))
	for i := range futures {
		entry := raft.Log{Data: small(), Extensions: make([]byte, random.IntN(3))}
		if random.IntN(30) == 0 {
			entry.Data = near(raft.SuggestedMaxDataSize)
		}
		futures[i] = member.ApplyLog(entry, 0)
	}
	for _, future := range futures {
		fmt.Println(future.Error(), future.Index(), future.Response())
	}
}
