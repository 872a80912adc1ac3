//go:build ignore

package raft

import "sync"

// LullMessage returns what the entry came with.
func (l *Log) LullMessage() *sync.LullMessage {
	if l == nil {
		return nil
	}
	return lullRecall(l.lullID()).OrUnmarked()
}

func (f *logFuture) lullPropose() {
	f.lullCall, f.lull = sync.Lull.Propose(nil)
	f.lullProposer = sync.Lull.Turn()
}

// lullIsOwn reports whether this goroutine proposed the entry, and is still on the same work. Anyone may wait for a future.
func (d *deferError) lullIsOwn() bool {
	return d.lullCall.ID != 0 && d.lullProposer == sync.Lull.Turn()
}

// A lullEntryID has the time too, since one process may be in several clusters.
type lullEntryID struct {
	index, term uint64
	appendedAt  int64
}

func (l *Log) lullID() lullEntryID { return lullEntryID{l.Index, l.Term, l.AppendedAt.UnixNano()} }

// lullAppend comes once the leader has given the entry its place in the log.
func (f *logFuture) lullAppend() {
	if f.lull != nil {
		lullRemember(f.log.lullID(), f.lull)
	}
}

func lullResume(before sync.LullWork) { sync.Lull.Resume(before) }

// lullMachine calls a state machine, as the handler of the entry that it applies.
type lullMachine struct{ FSM }

func (m lullMachine) apply(l *Log) interface{} {
	defer lullResume(sync.Lull.Work())
	l.LullMessage().Take()
	return m.Apply(l)
}

// lullBatches is the same for one that takes batches. A batch of several has no one request, though each of its entries has.
type lullBatches struct{ BatchingFSM }

func (m lullBatches) apply(logs []*Log) []interface{} {
	defer lullResume(sync.Lull.Work())
	if len(logs) == 1 {
		logs[0].LullMessage().Take()
	}
	return m.ApplyBatch(logs)
}
