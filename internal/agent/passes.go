package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"strconv"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// A pass of a breakpoint with a hit condition waits on disk for its verdict, and
// then moves to the outbox's log. Each breakpoint's wait apart, so that they hold up no other hit.

// withPasses has an entry at the id of each breakpoint whose passes wait.
var withPasses = store.Log[bool]("with-passes")

func passesOf(breakpoint int) store.Log[loggedHit] {
	return store.Log[loggedHit]("passes-" + strconv.Itoa(breakpoint))
}

func putPasses(tx *store.Tx, byBreakpoint map[int][]loggedHit) error {
	for breakpoint, passes := range byBreakpoint {
		log := passesOf(breakpoint)
		for _, pass := range passes {
			if _, err := log.AppendKeeping(tx, pass, keptHits); err != nil {
				return err
			}
		}
		if err := withPasses.Replace(tx, uint64(breakpoint), true); err != nil {
			return err
		}
	}
	return nil
}

func dropPasses(tx *store.Tx, breakpoint int) error {
	return errors.Join(tx.DeleteBucket([]byte(passesOf(breakpoint))), store.Table[bool](withPasses).Delete(tx, store.Key(uint64(breakpoint))))
}

func dropAllPasses(tx *store.Tx) error {
	breakpoints, err := breakpointsWithPasses(tx)
	for _, breakpoint := range breakpoints {
		err = errors.Join(err, dropPasses(tx, breakpoint))
	}
	return err
}

func breakpointsWithPasses(tx *store.Tx) (breakpoints []int, err error) {
	err = withPasses.Scan(tx, 0, func(id uint64, _ bool) bool {
		breakpoints = append(breakpoints, int(id))
		return true
	})
	return breakpoints, err
}

// findOldPasses runs once for a log, since one of format 1 has passes whose verdicts only the coordinator kept.
func findOldPasses(tx *store.Tx) error {
	const key = "old-passes"
	if _, done, err := logNames.Get(tx, key); done || err != nil {
		return err
	}
	var failure error
	passes := map[int][]loggedHit{}
	err := store.Log[[]byte](loggedHits).Scan(tx, 0, func(_ uint64, data []byte) bool {
		if bytes.Contains(data, []byte(`"hit_condition"`)) { // decoding a full log would take seconds
			var entry loggedHit
			if failure = json.Unmarshal(data, &entry); entry.AwaitsVerdict() {
				passes[entry.Breakpoint] = append(passes[entry.Breakpoint], entry)
			}
		}
		return failure == nil
	})
	return errors.Join(err, failure, putPasses(tx, passes), logNames.Put(tx, key, "found"))
}

// unjudged returns the breakpoints whose passes wait.
func (o *outbox) unjudged() (breakpoints []int, err error) {
	err = o.db.View(func(tx *store.Tx) (err error) {
		breakpoints, err = breakpointsWithPasses(tx)
		return err
	})
	return breakpoints, err
}

// A docket is the oldest passes of one breakpoint.
type docket struct {
	hostapi.JudgeRequest
	fleet   string
	passes  []loggedHit
	through uint64
}

func (o *outbox) nextDocket(breakpoint int) (d docket, err error) {
	d.Breakpoint = breakpoint
	err = o.db.View(func(tx *store.Tx) (err error) {
		if d.fleet, _, err = logNames.Get(tx, "fleet"); err != nil {
			return err
		}
		size := 0
		return passesOf(breakpoint).Scan(tx, 0, func(index uint64, pass loggedHit) bool {
			d.HitCondition, d.IDs = pass.HitCondition, append(d.IDs, pass.ID)
			d.passes, d.through, size = append(d.passes, pass), index, size+len(pass.Message)
			return len(d.passes) < reportHits && size <= reportBytes
		})
	})
	return d, err
}

// logJudged moves a docket's passes to the log, each with its judgement.
func (o *outbox) logJudged(d docket, judgements []hostapi.Judgement) error {
	var last uint64
	err := o.db.Update(func(tx *store.Tx) (err error) {
		if fleet, _, err := logNames.Get(tx, "fleet"); fleet != d.fleet || err != nil { // giveTo has dropped them
			return err
		}
		for i, pass := range d.passes {
			if judgements[i].Verdict == hostapi.Unmet { // it is kept only to be counted
				pass = loggedHit{HitRecord: hostapi.HitRecord{Hit: api.Hit{ID: pass.ID, Breakpoint: pass.Breakpoint, Host: pass.Host}}}
			}
			pass.Judgement = judgements[i]
			if last, err = loggedHits.AppendKeeping(tx, pass, keptHits); err != nil {
				return err
			}
		}
		if log := passesOf(d.Breakpoint); log.Last(tx) > d.through {
			return log.Trim(tx, d.through)
		}
		return dropPasses(tx, d.Breakpoint)
	})
	if err == nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.last = max(o.last, last)
		o.changed.Broadcast()
	}
	return err
}
