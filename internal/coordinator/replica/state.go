package replica

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/store"
)

// An entryID names an entry of the log.
type entryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// isBefore orders logs by their last entries, as Raft's elections do.
func (e entryID) isBefore(other entryID) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// A position says how much of the log a state file has. Each change stores it, in the same transaction.
type position struct {
	entryID
	Members      raft.Configuration `json:"members"`
	MembersIndex uint64             `json:"members_index"`
}

var positions = store.Table[position]("log-position")

const positionKey = "applied"

// A command is the data of an entry.
type command struct {
	_ struct{} `cbor:",toarray"`
	// Term is the one in which the writes were worked out. In a later one, they may rest on an old state.
	Term   uint64
	Writes store.Writes
}

// commands has no limit on the number of writes. Only a bad option is an error.
var commands, _ = cbor.DecOptions{MaxArrayElements: 1<<31 - 1}.DecMode()

// state is the file that the log is applied to: a raft.BatchingFSM.
type state struct {
	member *Member

	writing sync.Mutex // held while the file is changed or replaced, and taken before mu
	mu      sync.Mutex
	db      *store.DB
	at      position
}

func (s *state) load() (err error) {
	s.at, err = positions.Load(s.db, positionKey)
	return err
}

func (s *state) file() *store.DB {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.db
}

func (s *state) position() position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.at
}

func (s *state) set(db *store.DB, at position) {
	s.mu.Lock()
	s.db, s.at = db, at
	s.mu.Unlock()
	s.member.Applied.Broadcast()
}

func (s *state) close() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.file().Close()
}

// writeAlone is a lone member's commit.
func (s *state) writeAlone(change func(*store.Tx)) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	db, at := s.file(), alonePosition(s.position(), s.member.config.Address)
	err := db.Update(func(tx *store.Tx) {
		change(tx)
		positions.Put(tx, positionKey, at)
	})
	if err == nil {
		s.set(db, at)
	}
	return err
}

// alonePosition returns the position after another, for a member that is alone.
func alonePosition(last position, address string) position {
	only := raft.Server{Suffrage: raft.Voter, ID: raft.ServerID(address), Address: raft.ServerAddress(address)}
	next := entryID{max(last.Term, 1), last.Index + 1}
	return position{next, raft.Configuration{Servers: []raft.Server{only}}, next.Index}
}

var errStale = errors.New("the entry was made in an earlier term")

// advance moves a position past the next entry, and returns that entry's writes.
func (p *position) advance(entry *raft.Log) (store.Writes, error) {
	p.entryID = entryID{entry.Term, entry.Index}
	if entry.Type == raft.LogConfiguration {
		p.Members, p.MembersIndex = raft.DecodeConfiguration(entry.Data), entry.Index
	}
	if entry.Type != raft.LogCommand {
		return nil, nil
	}
	var c command
	err := commands.Unmarshal(entry.Data, &c)
	switch {
	case err != nil:
		return nil, fmt.Errorf("cannot read entry %d of the log, so this lull may be older than the leader's: %w", entry.Index, err)
	case c.Term != entry.Term:
		return nil, errStale
	}
	return c.Writes, nil
}

// Apply is ApplyBatch for one entry.
func (s *state) Apply(entry *raft.Log) any { return s.ApplyBatch([]*raft.Log{entry})[0] }

// ApplyBatch returns an error for each entry that has not changed the state.
func (s *state) ApplyBatch(entries []*raft.Log) []any {
	s.writing.Lock()
	defer s.writing.Unlock()
	results := make([]any, len(entries))
	db, at := s.file(), s.position()
	var writes store.Writes
	for i, entry := range entries {
		if entry.Index <= at.Index { // a copy of the leader's file has overtaken it
			continue
		}
		more, err := at.advance(entry)
		if err != nil && !errors.Is(err, errStale) {
			s.member.stop(err)
		}
		results[i], writes = err, append(writes, more...)
	}
	err := s.member.write(db, func(tx *store.Tx) {
		writes.Apply(tx)
		positions.Put(tx, positionKey, at)
	})
	if err != nil {
		for i := range results {
			results[i] = err
		}
		return results
	}
	s.set(db, at)
	return results
}

// Snapshot has nothing to do, since the file is one.
func (s *state) Snapshot() (raft.FSMSnapshot, error) { return inPlace{}, nil }

// Restore has nothing to do, since the copy took the file's place when it arrived.
func (s *state) Restore(io.ReadCloser) error { return nil }
