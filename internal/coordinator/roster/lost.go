package roster

import (
	"context"
	"maps"
	"strings"
	"time"

	"lull.example/lull/internal/hostapi"
)

// EarlierHosts is the name by which an administrator forgets all hosts from before a lost database.
const EarlierHosts = "earlier-hosts"

// A coordinator with a key and no database knows of no host, and any of them may have revocations and hits.
// These marks say how far it has caught up. They lie among the revocations, so that they merge as those do, and
// reach every host: one that was enrolled meanwhile then never passes for an earlier one. No ticket's name has a colon.
const (
	lostMark    = ":lost"    // the time of the last loss, in ms
	vouchedMark = ":vouched" // the last loss since which an earlier host has brought the roster
	foundMark   = ":found"   // the last loss since which all hosts on that roster have called
)

// servedMark says that a fleet has had a key other than its first, whose name it keeps.
func servedMark(key, fleet string) string { return ":served:" + key + ":" + fleet }

// IsMark tells the marks from the revocations.
func IsMark(name string, _ int) bool { return strings.HasPrefix(name, ":") }

// NoteLoss marks orders that begin blank, though the fleet does not.
func NoteLoss(orders *hostapi.Orders, now time.Time) { raise(orders, lostMark, int(now.UnixMilli())) }

// LacksRoster reports whether some orders began with a lost database, and have had nothing from an earlier host.
func LacksRoster(orders hostapi.Orders) bool {
	return orders.Revocations[lostMark] > orders.Revocations[vouchedMark]
}

// UnsureBefore returns the serial below which a ticket may have been revoked unknown to some orders, or 0.
func UnsureBefore(orders hostapi.Orders) int {
	if lost := orders.Revocations[lostMark]; lost > orders.Revocations[foundMark] {
		return lost
	}
	return 0
}

func raise(orders *hostapi.Orders, mark string, to int) {
	if orders.Revocations[mark] < to {
		orders.Revocations = maps.Clone(orders.Revocations)
		orders.Revocations[mark] = to
	}
}

// noteFound follows each join and each forgetting.
func (r *Roster) noteFound() {
	if UnsureBefore(r.config.Orders.Get().Orders) == 0 {
		return
	}
	r.Change(func(orders *hostapi.Orders) {
		for id := range orders.Roster.ByID {
			if r.config.Hosts.Link(id) == nil {
				return
			}
		}
		raise(orders, foundMark, orders.Revocations[vouchedMark])
	})
}

func (r *Roster) forgetEarlierHosts(ctx context.Context) {
	r.Change(func(orders *hostapi.Orders) { raise(orders, vouchedMark, orders.Revocations[lostMark]) })
	r.noteFound()
	r.config.Audit(r.config.Caller(ctx).Name, "forget", EarlierHosts)
}
