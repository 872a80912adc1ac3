package main

// These ways stay within the process, whichever service they name.

import (
	"context"
	"io"
	"time"

	"github.com/hashicorp/raft"
)

func startLocal() {
	ways["raft"], ways["raft-batch"] = viaRaft(machine{}), viaRaft(batchingMachine{})
}

func viaRaft(fsm raft.FSM) way {
	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput = "only", io.Discard
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = 50*time.Millisecond, 50*time.Millisecond, 50*time.Millisecond
	config.SnapshotThreshold = 1 << 40
	store := raft.NewInmemStore()
	address, transport := raft.NewInmemTransport("")
	node := must(raft.NewRaft(config, fsm, store, store, raft.NewDiscardSnapshotStore(), transport))
	check(node.BootstrapCluster(raft.Configuration{Servers: []raft.Server{{ID: config.LocalID, Address: address}}}).Error())
	<-node.LeaderCh()
	return func(_ context.Context, _, job string) error { return node.Apply([]byte(job), 0).Error() }
}

type machine struct{ raft.FSM }

func (machine) Apply(entry *raft.Log) any {
	work(entry.Data)
	return nil
}

type batchingMachine struct{ raft.FSM }

func (batchingMachine) ApplyBatch(entries []*raft.Log) []any {
	for _, entry := range entries {
		if entry.Type == raft.LogCommand {
			work(entry.Data)
		}
	}
	return make([]any, len(entries))
}
