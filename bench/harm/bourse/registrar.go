package main

import (
	"io"
	"time"

	"github.com/hashicorp/raft"
)

// runRegistrar notes each change of its role. The leader commits an entry every 20 ms.
func runRegistrar(index int) error {
	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput = raft.ServerID(address(registrarPort+index)), io.Discard
	config.HeartbeatTimeout, config.ElectionTimeout = 100*time.Millisecond, 100*time.Millisecond
	config.LeaderLeaseTimeout = 50 * time.Millisecond
	transport, err := raft.NewTCPTransport(address(registrarPort+index), nil, 2, time.Second, io.Discard)
	if err != nil {
		return err
	}
	store := raft.NewInmemStore()
	node, err := raft.NewRaft(config, &raft.MockFSM{}, store, store, raft.NewInmemSnapshotStore(), transport)
	if err != nil {
		return err
	}
	var group raft.Configuration
	for i := range registrars {
		peer := address(registrarPort + i)
		group.Servers = append(group.Servers, raft.Server{ID: raft.ServerID(peer), Address: raft.ServerAddress(peer)})
	}
	if err := node.BootstrapCluster(group).Error(); err != nil {
		return err
	}
	changes := make(chan raft.Observation, 100)
	node.RegisterObserver(raft.NewObserver(changes, false, func(o *raft.Observation) bool {
		_, isRole := o.Data.(raft.RaftState)
		return isRole
	}))
	for entries := time.Tick(20 * time.Millisecond); ; {
		select {
		case <-changes:
			note("election", 1)
		case <-entries:
			if node.State() == raft.Leader {
				node.Apply([]byte("sold"), time.Second)
			}
		}
	}
}
