package session

import (
	"context"
	"time"

	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// minReportInterval lets changes gather when they come in a flood.
const minReportInterval = 2 * time.Millisecond

// A reporter tells the coordinator of each change on the host, for one session.
type reporter struct {
	client    *rpc.Client
	uplink    *uplink.Link
	outbox    *outbox.Outbox
	fleet     string
	inventory func() hostapi.Inventory

	serial  uint64          // of the last inventory sent
	problem string          // the last that was sent
	heard   *hitlog.Message // the coordinator's last
	agreed  uint64          // the outbox's version at which both logs were last the same
	stalled time.Time       // until then no hits are exchanged, because a disk refused the last
}

// run returns when a call fails.
func (r *reporter) run(ctx context.Context) error {
	r.uplink.InventoryChanged() // it may have changed since the join, and one report must follow that
	for {
		uplinkChanged, outboxChanged := r.uplink.Next(), r.outbox.Changed.Next()
		if r.uplink.InventorySerial() > r.serial || r.hasHits() || r.outbox.Problem() != r.problem {
			began := time.Now()
			if err := r.report(ctx); err != nil {
				return err
			}
			notify.Sleep(ctx, minReportInterval-time.Since(began))
			continue
		}
		select {
		case <-uplinkChanged:
		case <-outboxChanged:
		case <-time.After(notify.UntilBeat(outbox.DiskPause)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *reporter) hasHits() bool { return r.outbox.Newest() > r.agreed && time.Now().After(r.stalled) }

func (r *reporter) report(ctx context.Context) (err error) {
	r.problem = r.outbox.Problem()
	request, version := hostapi.ReportRequest{Disk: r.problem}, r.outbox.Newest()
	if r.hasHits() {
		if request.Hits, err = r.outbox.Offer(r.fleet, r.heard); err != nil {
			return err
		}
		request.NoHits = request.Hits == nil
	}
	if r.uplink.InventorySerial() > r.serial {
		request.Inventory = new(r.inventory())
		r.serial = request.Inventory.Serial
	}
	reply, err := hostapi.Report.Call(ctx, r.client, request)
	if err != nil {
		return err
	}
	if request.Hits != nil && reply != nil {
		r.outbox.Compared(request.Hits.Have, reply.Have)
	}
	delivered := request.NoHits || reply != nil && reply.Have.Covers(request.Hits.Have)
	if delivered {
		r.uplink.Reported(r.serial, version)
	} else {
		r.uplink.Reported(r.serial, 0)
	}
	switch {
	case request.Hits != nil && (reply == nil || r.outbox.Take(reply) != nil):
		r.stalled = time.Now().Add(outbox.DiskPause)
		r.uplink.Refused()
	case delivered && (reply == nil || len(reply.Parts) == 0):
		r.agreed = version
	}
	if reply != nil {
		r.heard = &hitlog.Message{Have: reply.Have}
	}
	return nil
}

// KeepElsewhere has the coordinator store hits that this host's disk cannot, or that must not wait their turn.
func (s *Session) KeepElsewhere(records []hostapi.HitRecord) error {
	_, err := uplink.Call(s.config.Ctx, s.config.Uplink, hostapi.Keep, hostapi.KeepRequest{Hits: records})
	return err
}
