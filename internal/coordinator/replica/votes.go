package replica

import "lull.example/lull/internal/base/store"

// Raft gives an election at most two electionTimeouts, with all its writes. On slow disks each would run out, and
// nobody would ever lead. So this raft.StableStore writes as little as is safe:
//
//   - A vote stays in memory. After a start, the member casts none in the stored term anyway: see abstain.
//   - The stored term is never lower than Raft's, but after a failed election it is higher. The next few then write nothing.

var votes = store.Table[[]byte]("raft-votes")

// currentTermKey is Raft's own, which it does not export.
const currentTermKey = "CurrentTerm"

// reservedTerms is how far ahead the term is stored after a failed election.
const reservedTerms = 16

// A ballot is the stable store's memory. Once Raft has started, only its main loop uses it.
type ballot struct {
	vote       []byte
	voteTerm   uint64
	storedTerm uint64
	// isUndecided says that the term has risen, and that no leader has sent an entry since.
	isUndecided bool
}

// abstain takes up a term, and spends this member's vote in it on nobody. It comes before Raft starts.
func (l *logStore) abstain(term uint64) {
	l.ballot = ballot{vote: []byte("nobody"), voteTerm: term}
	l.highestTerm.Store(term)
	l.storeTerm(term)
}

// Get returns the vote, which is the only value that Raft sets.
func (l *logStore) Get([]byte) ([]byte, error) { return l.ballot.vote, nil }

func (l *logStore) Set(_, vote []byte) error {
	l.ballot.vote = vote
	return nil
}

// GetUint64 returns the term, or the vote's.
func (l *logStore) GetUint64(key []byte) (uint64, error) {
	if string(key) == currentTermKey {
		return l.highestTerm.Load(), nil
	}
	return l.ballot.voteTerm, nil
}

func (l *logStore) SetUint64(key []byte, term uint64) error {
	switch {
	case string(key) != currentTermKey:
		l.ballot.voteTerm = term
	case term > l.highestTerm.Load(): // takeHeartbeat may set the same term again, beside the main loop
		l.takeUp(term)
	}
	return nil
}

// takeUp returns once the disk has a term, or a later one.
func (l *logStore) takeUp(term uint64) {
	l.raising.Lock()
	l.highestTerm.Store(term)
	l.raising.Unlock()
	b := &l.ballot
	switch {
	case term <= b.storedTerm:
	case b.isUndecided:
		l.storeTerm(term + reservedTerms)
	default:
		l.storeTerm(term)
		b.isUndecided = true
	}
}

func (l *logStore) storeTerm(term uint64) {
	_ = l.member.write(l.db, func(tx *store.Tx) { putTerm(tx, term) }) // see logStore
	l.ballot.storedTerm = term
}

// releaseTerms returns the change that gives up any reserved terms. A member that restarted in one of those would depose its leader.
func (l *logStore) releaseTerms() (change func(*store.Tx)) {
	term, stored := l.highestTerm.Load(), l.ballot.storedTerm
	l.ballot.storedTerm, l.ballot.isUndecided = term, false
	return func(tx *store.Tx) {
		if stored > term {
			putTerm(tx, term)
		}
	}
}

func putTerm(tx *store.Tx, term uint64) { votes.Put(tx, currentTermKey, []byte(store.Key(term))) }

func storedTerm(tx *store.Tx) uint64 {
	value, found := votes.Get(tx, currentTermKey)
	if !found {
		return 0
	}
	return store.Number(string(value))
}
