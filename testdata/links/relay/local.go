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
	pointers, values, first, second, batched := make(chan *task), make(chan task, 8), make(chan task, 1), make(chan task), make(chan task, 8)
	for range 8 {
		go pointerWorker(pointers)
		go valueWorker(values)
		go firstStage(first, second)
		go valueWorker(second)
	}
	go batchWorker(batched)
	ways["pool"] = viaPool(func(t task) { pointers <- &t })
	ways["pool-value"] = viaPool(func(t task) { values <- t })
	ways["pool-twice"] = viaPool(func(t task) { first <- t })
	ways["pool-batch"] = viaPool(func(t task) { batched <- t })
}

// A task has no context.
type task struct {
	job  string
	done chan bool
}

func (t task) run() {
	work([]byte(t.job))
	close(t.done)
}

func viaPool(submit func(task)) way {
	return func(_ context.Context, _, job string) error {
		t := task{job, make(chan bool)}
		submit(t)
		<-t.done
		return nil
	}
}

func pointerWorker(tasks chan *task) {
	for t := range tasks {
		t.run()
	}
}

// spare has buffers that other requests' workers give back.
var spare = make(chan []byte, 100)

func valueWorker(tasks chan task) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case t, ok := <-tasks:
			if !ok {
				return
			}
			var buffer []byte
			select {
			case buffer = <-spare:
			default:
			}
			spare <- buffer
			t.run()
		case <-ticks:
		}
	}
}

func firstStage(tasks, next chan task) {
	for {
		t := <-tasks
		next <- t
		<-t.done
	}
}

// batchWorker does earlier requests' tasks in the turn of the one that fills its batch.
func batchWorker(tasks chan task) {
	var batch []task
	flush := func() {
		for _, t := range batch {
			t.run()
		}
		batch = nil
	}
	for ticks := time.Tick(20 * time.Millisecond); ; {
		select {
		case t := <-tasks:
			if batch = append(batch, t); len(batch) == 2 {
				flush()
			}
		case <-ticks:
			flush()
		}
	}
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
