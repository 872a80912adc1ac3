package replica

// Raft stores a leader's entry before it sends it to anyone, so each commit waits for two disks in turn.
// Here the leader's write goes on while the entry is sent (section 10.2.1 of Ongaro's thesis).
//
// Raft counts the leader's copy at once, though. So the transport holds back each member's acknowledgement
// until that copy is on the disk. With two or more voters, no entry is committed without an acknowledgement.

import (
	"slices"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/base/store"
)

// An overlappingWrite is one that Raft takes to be done. Its error is set once done is closed.
type overlappingWrite struct {
	done chan struct{}
	err  error
}

// mayOverlap reports whether some entries may be sent before they are stored. A change of the members may leave one voter.
func (l *logStore) mayOverlap(entries []*raft.Log) bool {
	r := l.member.raft.Load()
	isOther := func(entry *raft.Log) bool { return entry.Type != raft.LogCommand }
	return r != nil && r.State() == raft.Leader && l.member.Voters() > 1 && !slices.ContainsFunc(entries, isOther)
}

// overlap begins a write. The last one must have been awaited.
func (l *logStore) overlap(change func(*store.Tx)) {
	w := &overlappingWrite{done: make(chan struct{})}
	l.overlapping.Store(w)
	go func() {
		defer close(w.done)
		w.err = l.member.write(l.db, change)
	}()
}

// awaitWrite returns nil once the disk has every entry that Raft takes to be there.
func (l *logStore) awaitWrite() error {
	w := l.overlapping.Load()
	if w == nil {
		return nil
	}
	<-w.done
	return w.err
}

// file returns the log's file, once it has those entries. If their write has failed, the member has stopped.
func (l *logStore) file() *store.DB {
	_ = l.awaitWrite()
	return l.db
}
