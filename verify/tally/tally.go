// Package tally is the workload under which lull's promises are checked: a replicated store of
// registers whose leader answers reads from a lease, behind HTTP gates and chains of gRPC routers.
// It knows nothing of lull but the tag's header, and writes down the truth that lull's answers are compared with.
package tally

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"sync/atomic"
	"time"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

// WatchedEvery is how many requests there are for each that runs the watched line.
const WatchedEvery = 16

// One request in TaggedEvery is sent with Tag, as that user's own would be.
const (
	TaggedEvery = 3 * WatchedEvery
	Tag         = "counter"
)

// WatchedFunction holds the watched line.
const WatchedFunction = "tally.checkpoint"

// HandlerSuffix ends the name of the one function that a request has in each process.
const HandlerSuffix = ".handle"

// A request travels from a client to the store's leader.
type request struct {
	Ticket   uint64
	Key      int
	Swap     bool
	Detours  int   // further routers to visit
	Deadline int64 // wall clock; the store aborts a later request
	Trail    []string
	Mail     bool `json:",omitempty"` // it goes from its gate to the queue
	Linger   bool `json:",omitempty"` // it waits in its last router
}

type reply struct {
	Value     uint64
	NotLeader bool // nothing was done, so another member may be asked
}

// A service is what all roles share.
type service struct {
	layout.Service
	layout layout.Layout
	record *record.Writer
	queue  Queue
}

// Main runs the service that the process's arguments name.
func Main(queue Queue) {
	var l layout.Layout
	var s layout.Service
	l.Flags(flag.CommandLine)
	flag.StringVar(&s.Group, "group", "", "the service's role")
	flag.StringVar(&s.Name, "name", "", "the process's name")
	flag.StringVar(&s.Host, "host", "", "this host's address, one of --hosts")
	flag.IntVar(&s.Number, "number", 0, "the process's number in its group")
	flag.Parse()
	if err := l.Validate(); err != nil {
		log.Fatal(err)
	}
	if err := run(l, s, queue); err != nil {
		log.Fatal(err)
	}
}

// run runs a service until it fails, or its work is done. Only a wide layout needs the queue.
func run(l layout.Layout, member layout.Service, queue Queue) error {
	w, err := record.Create(l.Records, record.Start{Process: member.Name, Host: member.Host, Group: member.Group})
	if err != nil {
		return err
	}
	s := &service{member, l, w, queue}
	motto = "tally"
	if s.Group != layout.Witness && s.Group != layout.Late {
		go func() { log.Fatal(s.pulse()) }()
	}
	switch s.Group {
	case layout.Client:
		return runClient(s)
	case layout.Gate:
		return runGate(s)
	case layout.Router:
		return runRouter(s)
	case layout.Store:
		return runStore(s)
	case layout.Witness:
		return runWitness(s)
	case layout.Broker:
		return queue.Serve(s.broker(), s.layout.TierHosts())
	case layout.Sorter:
		return runSorter(s)
	case layout.Packer:
		return runPacker(s)
	case layout.Ledger:
		return runLedger(s)
	case layout.Burst:
		s.burst()
		return nil
	case layout.Late:
		s.pass(uint64(s.Number)*WatchedEvery, []string{s.Name})
		return nil
	}
	return fmt.Errorf("there is no group %q", s.Group)
}

// arrive adds this process to a request's trail.
func (s *service) arrive(r request) request {
	r.Trail = append(slices.Clip(r.Trail), s.Name)
	return r
}

// pass runs the watched line for some requests, and counts that in the record.
func (s *service) pass(ticket uint64, trail []string) {
	if ticket%WatchedEvery != 0 {
		return
	}
	s.record.Write(record.Event{Pass: &record.Pass{Ticket: ticket, Trail: trail}})
	checkpoint(ticket)
	s.record.Write(record.Event{Pass: &record.Pass{Ticket: ticket, Done: true}})
}

// BurstPasses is how often a member of the group Burst runs the watched line. Its ring has room for them all while its agent is away.
const BurstPasses = 4000

// burst passes far more quickly than a host may read.
func (s *service) burst() {
	for pass := range uint64(BurstPasses) {
		if checkpoint(pass); pass%50 == 0 {
			time.Sleep(5 * time.Millisecond)
		}
	}
	s.record.Write(record.Event{Milestone: record.BurstOver})
}

// ReaderCondition always holds, but joins strings, which a process cannot do in a trap.
const ReaderCondition = `motto + "!" == "tally!"`

var (
	checksum atomic.Uint64
	motto    string
)

//go:noinline
func checkpoint(ticket uint64) {
	checksum.Add(ticket)
	checksum.Add(ticket>>8 + uint64(len(motto)))
}
