package main

import (
	"context"
	"io"
	"log"
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// A machine passes its entries on, as messages that need no broker.
type machine struct{ raft.FSM }

var applied, awaited = make(chan *raft.Log, 1), make(chan struct{}, 1)

func (machine) Apply(entry *raft.Log) any {
	if len(entry.Data) > 0 {
		<-awaited
		leaf("applied")
		return nil
	}
	applied <- entry
	return nil
}

func startEntries() {
	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput = "only", io.Discard
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = 50*time.Millisecond, 50*time.Millisecond, 50*time.Millisecond
	store := raft.NewInmemStore()
	address, transport := raft.NewInmemTransport("")
	node := must(raft.NewRaft(config, machine{}, store, store, raft.NewDiscardSnapshotStore(), transport))
	check(node.BootstrapCluster(raft.Configuration{Servers: []raft.Server{{ID: config.LocalID, Address: address}}}).Error())
	<-node.LeaderCh()

	futures := make(chan raft.Future, 1)
	on("/propose", func(*http.Request) { futures <- node.Apply([]byte("late"), 0) })
	on("/flush", func(*http.Request) {
		awaited <- struct{}{}
		check((<-futures).Error())
	})
	kept, passed := make(chan context.Context, 1), make(chan struct{})
	on("/keep-context", func(r *http.Request) { kept <- context.WithoutCancel(r.Context()) })
	on("/kept-context", func(*http.Request) {
		check(node.Apply(nil, 0).Error())
		<-passed
	})
	go func() { consumeWithContext(<-kept, passed) }()
	for path, consume := range map[string]func(done chan struct{}){"/in-head": consumeInHead, "/turn": consumeOneTurn, "/looked-up": consumeAndLookUp, "/reused": consumeAndEnd} {
		begun, done := make(chan struct{}), make(chan struct{})
		go func() {
			<-begun
			consume(done)
		}()
		on(path, func(*http.Request) {
			check(node.Apply(nil, 0).Error())
			close(begun)
			<-done
		})
	}
}

func next() (*raft.Log, bool) { return <-applied, true }

func consumeInHead(done chan struct{}) {
	for {
		if entry, ok := next(); ok && entry != nil {
			leaf("in head")
			close(done)
			return
		}
	}
}

// consumeWithContext passes a line with a request's context: twice for another's entry, and then for no entry.
func consumeWithContext(ctx context.Context, done chan struct{}) {
	for _, entry := range []*raft.Log{<-applied} {
		var child sync.WaitGroup
		withContext(ctx, "turn-"+entry.Type.String())
		child.Go(func() { withContext(ctx, "child") })
		child.Wait()
	}
	withContext(ctx, "afterwards")
	close(done)
}

//go:noinline
func withContext(ctx context.Context, name string) { log.Print(name, ctx.Err()) }

func consumeAndEnd(done chan struct{}) {
	entry, _ := next()
	startChores(entry, done)
}

// startChores leaves a goroutine that starts another, on the g that has handled the entry.
func startChores(entry *raft.Log, done chan struct{}) {
	runtime.KeepAlive(entry)
	go func() {
		go func() {
			look(new(raft.Log))
			leaf("chore")
			close(done)
		}()
		<-done
	}()
}

func look(entry *raft.Log) { runtime.KeepAlive(entry) }

func consumeOneTurn(done chan struct{}) {
	for _, entry := range []*raft.Log{<-applied, {}} {
		leaf(entry.Type.String())
	}
	close(done)
}

func consumeAndLookUp(done chan struct{}) {
	seen := map[uint64]*raft.Log{0: <-applied}
	for _, entry := range []*raft.Log{{}} {
		if first := seen[entry.Index]; first != nil {
			leaf("again")
		}
	}
	close(done)
}
