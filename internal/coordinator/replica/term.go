package replica

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

// ErrDeposed is the error of a change in a term that has ended. The next leader may or may not have the change.
var ErrDeposed = rpc.Errorf(rpc.Unavailable, "the coordinator lost the lead meanwhile, so this may or may not have taken effect; look, and try again")

// A Term is one spell as the leader. It begins with all that earlier terms have committed.
type Term struct {
	// Ctx ends when the lead is lost. At shutdown it lasts until the term's function has returned.
	Ctx context.Context
	// DB commits each change. In a group, a change that fails ends the term.
	DB *store.DB

	member *Member
	raft   *running // nil if alone
	number uint64
	end    context.CancelFunc
	id     uint64
	count  atomic.Uint64 // of its commits

	before Mark

	changing sync.Mutex // held through a change of the members
}

// A Mark names a commit. Unlike an index, it is never used again, even by a member that starts from an old disk.
type Mark struct {
	Term  uint64 `json:"term"` // a random id
	Count uint64 `json:"count"`
}

var (
	commitCounts = store.Log[uint64]("term-commits") // how many commits each term has made
	lastTerm     = store.Table[uint64]("last-term")  // that has made any
)

func (m *Member) newTerm(r *running) *Term {
	t := &Term{member: m, raft: r, id: rand.Uint64()>>11 + 1} // JSON keeps 53 bits
	t.Ctx, t.end = context.WithCancel(m.ctx)
	t.DB = m.state.file().Through(t.commit)
	return t
}

// serve runs lead, and ends the term after it.
func (t *Term) serve(lead func(*Term) error) error {
	m := t.member
	err := t.DB.View(func(tx *store.Tx) { t.before = lastMark(tx) })
	if err != nil {
		return err
	}
	m.term.Store(t)
	m.Changed.Broadcast()
	defer m.Changed.Broadcast()
	defer m.term.Store(nil)
	defer t.end()
	go func() {
		select {
		case <-t.DB.Damaged():
			m.stop(store.ErrDamaged)
		case <-t.Ctx.Done():
			m.Changed.Broadcast()
		}
	}()
	go t.proveEra()
	err = lead(t)
	t.DB.Settle()
	if t.Ctx.Err() != nil {
		return nil
	}
	return err
}

func (m *Member) leadGroup(r *running, lead func(*Term) error) error {
	t := m.newTerm(r)
	t.number = r.CurrentTerm()
	var watching sync.WaitGroup
	defer watching.Wait()
	defer t.end()
	watching.Go(t.watchLead)
	if t.propose(nil) != nil { // once that is applied, so is all that came before
		return nil
	}
	slog.Info("this coordinator leads", "term", t.number)
	defer slog.Info("this coordinator no longer leads", "term", t.number)
	watching.Go(t.watchMembers)
	go t.probeDisk()
	return t.serve(lead)
}

// watchLead ends the term once it is over in Raft.
func (t *Term) watchLead() {
	defer t.end()
	for t.raft.leadsIn(t.number) && !t.member.isSilent() {
		select {
		case <-t.raft.LeaderCh():
		case <-time.After(notify.UntilBeat(pollPeriod)):
		case <-t.Ctx.Done():
			return
		}
	}
}

func (r *running) leadsIn(term uint64) bool {
	return r.State() == raft.Leader && r.CurrentTerm() == term
}

// replicatesTo reports whether this member still has entries for another in a term.
func (m *Member) replicatesTo(other raft.ServerAddress, term uint64) bool {
	r := m.raft.Load()
	return m.ctx.Err() == nil && r != nil && r.leadsIn(term) && slices.Contains(m.Addresses(), string(other))
}

// commit stores a batch of changes. Its calls take turns.
func (t *Term) commit(change func(*store.Tx)) error {
	if t.Ctx.Err() != nil {
		return ErrDeposed
	}
	marked := func(tx *store.Tx) {
		change(tx)
		commitCounts.Put(tx, t.id, t.count.Load()+1)
		if t.count.Load() == 0 {
			noteTerm(tx, t.id)
		}
	}
	var err error
	if t.raft == nil {
		err = t.member.state.writeAlone(marked)
	} else {
		err = t.replicate(marked)
	}
	if err == nil {
		t.count.Add(1)
		t.member.Applied.Broadcast() // for those who follow Mark
	}
	return err
}

func (t *Term) replicate(change func(*store.Tx)) error {
	writes, err := t.DB.Rehearse(change)
	if err == nil {
		err = t.propose(writes)
	}
	if err != nil {
		t.end() // it may yet be committed, so the state is not known
	}
	return err
}

func (t *Term) propose(writes store.Writes) error {
	data, err := command{Term: t.number, Writes: writes}.encode()
	if err != nil {
		return err
	}
	return t.await(func() error {
		applied := t.raft.Apply(data, 0)
		err := applied.Error()
		if err == nil {
			err, _ = applied.Response().(error)
		}
		return err
	})
}

// await waits for Raft, which may itself be waiting for the disk, but not beyond the term.
func (t *Term) await(call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		if err == nil {
			return nil
		}
	case <-t.Ctx.Done():
	}
	return ErrDeposed
}

// IsAlone reports whether the term's commits are on one disk only.
func (t *Term) IsAlone() bool { return t.member.Voters() == 1 }

// Mark names the last commit. Before the term's first, that is an earlier term's.
func (t *Term) Mark() Mark {
	count := t.count.Load()
	if count == 0 {
		return t.before
	}
	return Mark{t.id, count}
}

// Has reports whether a state includes a commit.
func Has(tx *store.Tx, mark Mark) bool {
	count, _ := commitCounts.Get(tx, mark.Term)
	return count >= mark.Count
}

// Leader returns the address of the member that leads, if this one knows of any.
func (m *Member) Leader() string {
	r := m.raft.Load()
	switch {
	case m.IsAlone():
		return m.config.Address
	case r == nil || m.isSilent():
		return ""
	}
	address, _ := r.LeaderWithID()
	return string(address)
}

// Number rises from one leader to the next.
func (t *Term) Number() uint64 { return t.number }

// Problem says why this member does not lead. A lone one that is starting has none.
func (m *Member) Problem() string {
	m.mu.Lock()
	awaited := m.awaited
	m.mu.Unlock()
	switch leader := m.Leader(); {
	case m.IsAlone() && len(awaited) > 0:
		return fmt.Sprintf("its home may be a copy of that of %s, for which it waits; if that coordinator has only moved here, start it once without its ticket", awaited[0])
	case m.IsAlone():
		return ""
	case m.disk.overdue.Load() > 0:
		return "its disk does not take writes"
	case leader == m.config.Address:
		return "it is starting to lead"
	case leader != "":
		return "it follows " + leader
	case m.divergence() != "":
		return m.divergence()
	case len(awaited) > 0:
		return fmt.Sprintf("it has restarted, and waits for %s to show that its disk is not old", strings.Join(awaited, " and "))
	case m.raft.Load() == nil:
		return "it waits to hear from the other coordinators"
	}
	return "it reaches no majority of the coordinators"
}
