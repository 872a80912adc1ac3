package replica

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/store"
)

var (
	logEntries = store.Log[[]byte]("raft-entries")
	// logHeads has each entry's term, kind and size, which are read far more often than its data.
	logHeads = store.Log[head]("raft-heads")
	logSize  = store.Table[int]("raft-size")
)

type head struct {
	Term  uint64       `json:"term"`
	Type  raft.LogType `json:"type"`
	Bytes int          `json:"bytes"`
}

// A logStore is Raft's log and stable store, in a file of their own.
//
// Raft panics if it cannot read an entry or store its term. So such a failure stops the member, which
// is silent and writes nothing from then on, and Raft is told that all is well until it has been shut down.
type logStore struct {
	member *Member
	db     *store.DB
	// isSuperseded says that the state is of an earlier era than the log, or too old to name the other members.
	isSuperseded bool

	// Raft stores a term before it takes it up, so its term cannot pass highestTerm while raising is held for reading.
	raising     sync.RWMutex
	highestTerm atomic.Uint64

	ballot ballot
}

// openLog makes the member one of a group.
func (m *Member) openLog() error {
	if !m.IsAlone() {
		return nil
	}
	db, err := store.Open(m.config.LogPath, store.Migration{})
	if err != nil {
		return err
	}
	log, at := &logStore{member: m, db: db}, m.state.position()
	dropped, err := log.follow(at)
	if err == nil {
		log.isSuperseded = dropped && len(at.Members.Servers) == 1
		err = log.settleEra()
	}
	if err != nil {
		return errors.Join(err, db.Close())
	}
	m.log.Store(log)
	return nil
}

// settleEra gives the log and its member the later of their eras.
func (l *logStore) settleEra() error {
	var era int64
	m := l.member
	err := l.db.View(func(tx *store.Tx) {
		era = Era(tx)
		m.addSeeds(storedSeeds.At(tx, seedsKey)...)
	})
	switch {
	case err != nil:
	case era < m.era:
		err = eras.Save(l.db, eraKey, m.era)
	case era > m.era:
		m.era, l.isSuperseded = era, m.state.position().Index > 0
	}
	return err
}

// follow empties a log that does not lead on from a state.
func (l *logStore) follow(at position) (dropped bool, err error) {
	err = l.db.View(func(tx *store.Tx) { dropped = !leadsOn(tx, at) })
	if err != nil || !dropped {
		return false, err
	}
	return true, l.member.write(l.db, dropEntries)
}

func leadsOn(log *store.Tx, from position) bool {
	applied, found := logHeads.Get(log, from.Index)
	first := firstIndex(log)
	return first == 0 || first == from.Index+1 || found && applied.Term == from.Term
}

func dropEntries(tx *store.Tx) {
	logEntries.Drop(tx)
	logHeads.Drop(tx)
	logSize.Drop(tx)
}

func firstIndex(tx *store.Tx) uint64 {
	for index := range logHeads.After(tx, 0) {
		return index
	}
	return 0
}

func (l *logStore) view(read func(*store.Tx)) error {
	err := l.db.View(read)
	if err != nil {
		l.member.stop(err)
	}
	return err
}

func (l *logStore) FirstIndex() (first uint64, err error) {
	err = l.view(func(tx *store.Tx) { first = firstIndex(tx) })
	return first, err
}

func (l *logStore) LastIndex() (last uint64, err error) {
	err = l.view(func(tx *store.Tx) { last = logHeads.Last(tx) })
	return last, err
}

func (l *logStore) GetLog(index uint64, entry *raft.Log) error {
	*entry = raft.Log{Index: index, Type: raft.LogNoop}
	var missing error
	_ = l.view(func(tx *store.Tx) { // see logStore
		h, found := logHeads.Get(tx, index)
		if !found {
			missing = raft.ErrLogNotFound
			return
		}
		entry.Data, _ = logEntries.Get(tx, index)
		entry.Term, entry.Type = h.Term, h.Type
	})
	return missing
}

func (l *logStore) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

func (l *logStore) StoreLogs(entries []*raft.Log) error {
	release := l.releaseTerms()
	return l.member.write(l.db, func(tx *store.Tx) {
		release(tx)
		size := logSize.At(tx, "bytes")
		for _, entry := range entries {
			h := head{entry.Term, entry.Type, len(entry.Data) + entryOverhead}
			logHeads.Put(tx, entry.Index, h)
			logEntries.Put(tx, entry.Index, entry.Data)
			size += h.Bytes
		}
		logSize.Put(tx, "bytes", size)
	})
}

// entryOverhead is about what an entry takes on the disk beside its data.
const entryOverhead = 128

// DeleteRange removes the end of the log, which a leader has overruled, or its beginning, which has been applied.
// Of the beginning it keeps what fits in Config.LogBytes.
func (l *logStore) DeleteRange(from, through uint64) error {
	return l.member.write(l.db, func(tx *store.Tx) {
		size, keep := logSize.At(tx, "bytes"), cmp.Or(l.member.config.LogBytes, defaultLogBytes)
		if through >= logHeads.Last(tx) {
			keep = math.MinInt
		}
		var doomed []uint64
		for index, h := range logHeads.After(tx, from-1) {
			if index > through || size <= keep {
				break
			}
			doomed, size = append(doomed, index), size-h.Bytes
		}
		for _, index := range doomed {
			logHeads.Delete(tx, index)
			logEntries.Delete(tx, index)
		}
		if len(doomed) > 0 {
			logSize.Put(tx, "bytes", size)
		}
	})
}

// standing reads what the gate asks of a member.
func (l *logStore) standing(at position) (s standing, err error) {
	s = standing{Last: at.entryID, Applied: at.Index, Members: addresses(at.Members), Voters: voters(at.Members)}
	err = l.view(func(tx *store.Tx) {
		s.Term = max(at.Term, cmp.Or(l.highestTerm.Load(), storedTerm(tx))) // it has done nothing in a term that is only reserved
		for index, h := range logHeads.After(tx, at.Index) {
			s.Last = entryID{h.Term, index}
			if h.Type == raft.LogConfiguration {
				data, _ := logEntries.Get(tx, index)
				next := raft.DecodeConfiguration(data)
				s.Members, s.Voters = union(s.Members, addresses(next)), union(s.Voters, voters(next))
			}
		}
	})
	return s, err
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// encode returns an entry's data.
func (c command) encode() ([]byte, error) { return cbor.Marshal(c) }
