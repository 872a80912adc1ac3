package outbox

import (
	"context"
	"errors"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// A stand-in is listed in place of a hit that has left its ring unfinished, if the agent ends before the hit is added.
var standIns = store.Table[hostapi.HitRecord]("stand-ins")

// StandIn stores one.
func (o *Outbox) StandIn(record hostapi.HitRecord) error {
	o.locked(func() { o.standingIn[record.ID] = true })
	return o.update(func(tx *store.Tx) { standIns.Put(tx, record.ID, record) })
}

// AddUntilRestart lists runs that the next agent takes back, since it goes on with their passes.
func (o *Outbox) AddUntilRestart(ctx context.Context, runs []hostapi.HitRecord) error {
	if len(runs) == 0 {
		return nil
	}
	withdrawLater := func(tx *store.Tx) {
		for _, run := range runs {
			run.Verdict = hitlog.Unmet
			standIns.Put(tx, run.ID, run)
		}
	}
	err := o.unlessStalled(func() error {
		_, err := o.addWith(ctx, runs, withdrawLater)
		return err
	})
	if errors.Is(err, errStalled) {
		return o.AddAndWait(ctx, runs...)
	}
	return err
}

// dropStandIns is for hits that are being stored. One that stays does no harm, as the better reading of a hit wins.
func (o *Outbox) dropStandIns(tx *store.Tx, hits []hostapi.HitRecord) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range hits {
		if id := hits[i].ID; o.standingIn[id] {
			standIns.Delete(tx, id)
			delete(o.standingIn, id)
		}
	}
}

// queueStandIns takes up the last agent's.
func (o *Outbox) queueStandIns() error {
	return o.db.View(func(tx *store.Tx) {
		for id, record := range standIns.From(tx, "") {
			o.standingIn[id] = true
			o.Expect(record.Breakpoint)
			o.Add(record, func() {})
		}
	})
}
