package agent

import (
	"strconv"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// A pass of a breakpoint with a hit condition waits on disk for its verdict, and
// then moves to the outbox's log. Each breakpoint's wait apart, so that they hold up no other hit.

// withPasses has an entry at the id of each breakpoint whose passes wait.
var withPasses = store.Log[bool]("with-waiting-passes")

func passesOf(breakpoint int) store.Log[hostapi.HitRecord] {
	return store.Log[hostapi.HitRecord]("waiting-passes-" + strconv.Itoa(breakpoint))
}

func putPasses(tx *store.Tx, passes []hostapi.HitRecord) {
	for _, pass := range passes {
		log := passesOf(pass.Breakpoint)
		log.Delete(tx, log.Append(tx, pass)-uint64(keptHits.Hits))
		withPasses.Put(tx, uint64(pass.Breakpoint), true)
	}
}

func dropAllPasses(tx *store.Tx) {
	for _, breakpoint := range breakpointsWithPasses(tx) {
		passesOf(breakpoint).Drop(tx)
	}
	withPasses.Drop(tx)
}

func breakpointsWithPasses(tx *store.Tx) (breakpoints []int) {
	for id := range withPasses.After(tx, 0) {
		breakpoints = append(breakpoints, int(id))
	}
	return breakpoints
}

// unjudged returns the breakpoints whose passes wait.
func (o *outbox) unjudged() ([]int, error) { return store.Read(o.db, breakpointsWithPasses) }

// A docket is the oldest passes of one breakpoint.
type docket struct {
	hostapi.JudgeRequest
	passes  []hostapi.HitRecord
	indexes []uint64
}

func (o *outbox) nextDocket(breakpoint int) (d docket, err error) {
	d.Breakpoint = breakpoint
	err = o.db.View(func(tx *store.Tx) {
		var load hitlog.Load
		for index, pass := range passesOf(breakpoint).After(tx, 0) {
			d.HitCondition, d.IDs = pass.HitCondition, append(d.IDs, pass.ID)
			if d.passes, d.indexes = append(d.passes, load.Add(pass)), append(d.indexes, index); load.IsFull() {
				break
			}
		}
	})
	return d, err
}

// logJudged moves a docket's passes to the log, each with its judgement.
func (o *outbox) logJudged(d docket, judgements []hostapi.Judgement) error {
	defer o.touch()
	return o.update(func(tx *store.Tx) {
		log := passesOf(d.Breakpoint)
		if first, _ := log.Get(tx, d.indexes[0]); first.ID != d.IDs[0] { // they have been dropped
			return
		}
		last := log.Last(tx)
		for i, pass := range d.passes {
			if judgements[i].Verdict == hostapi.Unmet { // it is kept only to be counted
				d.passes[i] = hostapi.HitRecord{Hit: api.Hit{ID: pass.ID, Breakpoint: pass.Breakpoint, Host: pass.Host}}
			}
			d.passes[i].Judgement = judgements[i]
			log.Delete(tx, d.indexes[i])
		}
		if o.log.Add(tx, "", d.passes...); last == d.indexes[len(d.indexes)-1] {
			log.Drop(tx)
			withPasses.Delete(tx, uint64(d.Breakpoint))
		}
	})
}
