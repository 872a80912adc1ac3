package tally

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"time"

	"github.com/hashicorp/raft"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

// Mail goes from a gate through a queue to a sorter, which calls a packer. That hands it to a worker
// on a channel, and then proposes it to the ledger. Each of them runs the watched line.

// A Queue delivers each message at most once.
type Queue interface {
	Serve(address string, topics []string) error
	Sender(broker string) (Sender, error)
	Consume(broker, topic string, deliver func(body []byte)) error
}

// A Sender returns once the queue has the message.
type Sender func(ctx context.Context, topic string, body []byte) error

func (s *service) broker() string { return layout.Address(s.layout.Hosts[0], layout.BrokerPort) }

// mail sends a request to some sorter. Each has its host's address as its topic.
func (g *gate) mail(ctx context.Context, r request) error {
	body, err := json.Marshal(r)
	if err != nil {
		return err
	}
	topics := g.layout.TierHosts()
	return g.send(ctx, topics[scatter(r)%uint64(len(topics))], body)
}

func decode(body []byte) (r request) {
	if err := json.Unmarshal(body, &r); err != nil {
		log.Fatal(err)
	}
	return r
}

type sorter struct {
	*service
	packers peers
}

func runSorter(s *service) error {
	packers, err := dial(s.layout.TierHosts(), layout.PackerPort)
	if err != nil {
		return err
	}
	so := &sorter{s, packers}
	return s.queue.Consume(s.broker(), s.Host, func(body []byte) {
		r := decode(body)
		op := record.Op{Sent: record.Now(), Ticket: r.Ticket, Key: r.Key}
		if err := so.handle(r.Ticket, r); err != nil {
			packer := s.layout.TierHosts()[scatter(so.arrive(r))%uint64(len(packers))]
			op.Error, op.Way = err.Error(), append([]string{s.Host, packer}, s.layout.StoreHosts()...)
		}
		s.record.Write(record.Event{Op: &op})
	})
}

func (so *sorter) handle(ticket uint64, r request) error {
	r = so.arrive(r)
	so.pass(ticket, r.Trail)
	ctx, cancel := context.WithTimeout(context.Background(), 5*so.layout.Election)
	defer cancel()
	_, err := so.packers.call(ctx, scatter(r), r)
	return so.blame(ticket, err)
}

type packer struct {
	*service
	ledger *router // for its search for a leader
	jobs   chan job
}

// A job has no context, so only the channel ties it to its request.
type job struct {
	request request
	done    chan struct{}
}

func runPacker(s *service) error {
	members, err := dial(s.layout.StoreHosts(), layout.LedgerPort)
	if err != nil {
		return err
	}
	p := &packer{s, &router{service: s, stores: members}, make(chan job)}
	for range 2 {
		go worker{s}.work(p.jobs)
	}
	return serveGRPC(layout.Address(s.Host, layout.PackerPort), p)
}

func (p *packer) handle(ctx context.Context, ticket uint64, r request) (reply, error) {
	r = p.arrive(r)
	done := make(chan struct{})
	p.jobs <- job{r, done}
	<-done
	answer, err := p.ledger.askLeader(ctx, r)
	return answer, p.blame(ticket, err)
}

// A worker runs the watched line for a request that another goroutine serves.
type worker struct{ *service }

func (w worker) work(jobs <-chan job) {
	for j := range jobs {
		w.handle(j.request.Ticket, j.request)
		close(j.done)
	}
}

func (w worker) handle(ticket uint64, r request) {
	w.pass(ticket, w.arrive(r).Trail)
	checksum.Add(ticket)
}

// A ledger is a member of a second Raft cluster. Every member runs the watched line as it applies an entry.
type ledger struct {
	*service
	registers // for the rest of raft.FSM
	raft      *raft.Raft
	began     time.Time
}

func runLedger(s *service) (err error) {
	l := &ledger{service: s, began: time.Now()}
	if l.raft, err = s.joinCluster(layout.LedgerRaftPort, l); err != nil {
		return err
	}
	return serveGRPC(layout.Address(s.Host, layout.LedgerPort), l)
}

func (l *ledger) handle(_ context.Context, ticket uint64, r request) (reply, error) {
	entry, err := json.Marshal(l.arrive(r))
	if err != nil {
		return reply{}, err
	}
	if err = l.raft.Apply(entry, 0).Error(); errors.Is(err, raft.ErrNotLeader) {
		return reply{NotLeader: true}, nil
	}
	return reply{}, l.blame(ticket, err)
}

// Apply skips the entries of an earlier life, so that no ticket passes twice.
func (l *ledger) Apply(entry *raft.Log) any {
	if entry.AppendedAt.Before(l.began) {
		return nil
	}
	r := decode(entry.Data)
	if r.Trail[len(r.Trail)-1] != l.Name {
		r.Trail = nil // only the member that took the request has its callers
	}
	worker{l.service}.handle(r.Ticket, r)
	return nil
}
