package replica

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
)

// findPlace decides from the disk whether the member is alone, and opens its log if it is not.
// One that is the only voter is alone, even if others had begun to join: they ask again.
func (m *Member) findPlace() error {
	_, err := os.Stat(m.config.LogPath)
	at := m.state.position()
	isJoining := at.Index == 0 && len(m.config.Seeds) > 0
	if errors.Is(err, fs.ErrNotExist) && len(at.Members.Servers) <= 1 && !isJoining {
		return nil
	}
	err = m.openLog()
	if err != nil {
		return err
	}
	log := m.log.Load()
	own, err := log.standing(at)
	isSpent := len(at.Members.Servers) == 0
	if err == nil && (log.isSuperseded || at.Index == 0 || !isSpent && !slices.Equal(own.Voters, []string{m.config.Address})) {
		return nil
	}
	m.log.Store(nil)
	if err = errors.Join(err, log.db.Close()); err != nil {
		return err
	}
	if own.Last != at.entryID || len(at.Members.Servers) > 1 { // or else a full disk need not keep it from starting
		catchUp, err := Unapplied(m.state.file(), m.config.LogPath)
		if err == nil {
			err = m.state.file().Update(func(tx *store.Tx) { catchUp(tx); dropMembers(tx) })
		}
		if err = errors.Join(err, m.state.load()); err != nil {
			return err
		}
	}
	return statefile.Remove(m.config.LogPath)
}

// Unapplied returns the change that gives a state the rest of its log, for a member that leaves its group in the same transaction.
// A member stores an entry before it learns that the entry is committed, so some may have been confirmed.
func Unapplied(state *store.DB, logPath string) (change func(*store.Tx), err error) {
	at, err := positions.Load(state, positionKey)
	if err != nil {
		return nil, err
	}
	log, err := store.Open(logPath, store.Migration{})
	if err != nil {
		return nil, err
	}
	defer log.Close()
	var entries []*raft.Log
	err = log.View(func(tx *store.Tx) {
		if len(at.Members.Servers) == 0 || !leadsOn(tx, at) {
			return
		}
		for index, h := range logHeads.After(tx, at.Index) {
			data, _ := logEntries.Get(tx, index)
			entries = append(entries, &raft.Log{Index: index, Term: h.Term, Type: h.Type, Data: data})
		}
	})
	var writes store.Writes
	for _, entry := range entries {
		more, err := at.advance(entry)
		if err != nil && !errors.Is(err, errStale) {
			return nil, err
		}
		writes = append(writes, more...)
	}
	return func(tx *store.Tx) {
		writes.Apply(tx)
		positions.Put(tx, positionKey, at)
	}, err
}

// leadAlone returns at shutdown, or with a log, once another member has asked to join.
func (m *Member) leadAlone(ctx context.Context, lead func(*Term) error) error {
	m.awaitOriginal()
	for ctx.Err() == nil && m.ctx.Err() == nil {
		if m.hasCompany.Load() {
			if m.reopenForNewEra() {
				return nil
			}
			err := m.state.writeAlone(func(*store.Tx) {}) // Raft begins from this position
			if err != nil {
				return err
			}
			return m.openLog()
		}
		err := m.newTerm(nil).serve(lead)
		if err != nil {
			return err
		}
	}
	return nil
}

// awaitOriginal is for a member whose ticket names another, and whose state was written at another address. Its home may be a copy,
// as from a disk image, so it waits. If the old address reaches this very member it goes on, and if a coordinator answers it joins that one.
func (m *Member) awaitOriginal() {
	isOther := func(address string) bool { return address != m.config.Address }
	writers := addresses(m.state.position().Members)
	if !slices.ContainsFunc(writers, isOther) || !slices.ContainsFunc(m.config.Seeds, isOther) {
		return
	}
	slog.Warn("waiting for the coordinator whose home this is, or is a copy of; if it has only moved here, start it once without its ticket", "address", writers[0])
	m.setAwaited(writers)
	defer m.setAwaited(nil)
	for ; m.ctx.Err() == nil; notify.Sleep(m.ctx, pollPeriod) {
		if _, isItself := m.poll(m.ctx, writers)[m.config.Address]; isItself {
			return
		}
		for address, a := range m.poll(m.ctx, union(writers, m.config.Seeds)) {
			if a.LeadsAlone || len(a.Members) > 0 {
				m.giveWay(m.era, address)
			}
		}
	}
}

// yieldToGroup stops a lone member at a call which shows that it has since been one of several.
func (m *Member) yieldToGroup(request any) {
	if m.reopenForNewEra() {
		return
	}
	switch r := request.(type) {
	case *raft.AppendEntriesRequest:
		m.giveWay(m.era, string(r.Addr))
	case *raft.RequestPreVoteRequest: // the candidate may need this member's vote
		if m.state.position().isBefore(entryID{r.LastLogTerm, r.LastLogIndex}) {
			m.giveWay(m.era, string(r.Addr))
		}
	}
}

// reopenForNewEra stops a lone member whose state has begun an era since it was opened. That matters only once another member calls.
func (m *Member) reopenForNewEra() (reopens bool) {
	if !m.IsAlone() {
		return false
	}
	era, _ := store.Read(m.state.file(), Era) // the disk reports its own trouble
	if era > m.era {
		m.stop(ErrReopen)
	}
	return era > m.era
}
