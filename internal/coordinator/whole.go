package coordinator

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/roster"
)

const (
	// catchUpPatience is how long a list of hits waits for a host that is sending its own.
	catchUpPatience = 2 * time.Second
	// enrolPatience is for one that is on the roster a moment before its session begins.
	enrolPatience = 50 * time.Millisecond
)

const lackRoster = " may be missing, since the coordinator has lost its database and no host from before has called it; " +
	"try again, or run `lull forget " + roster.EarlierHosts + "` if all are gone, which also admits the tickets that only they know to be revoked"

// hasEveryHit reports whether no host can be holding back hits that are not brand new.
func (c *fleet) hasEveryHit() bool {
	return !c.recoveries.MayLack(c.orders.Get(), c.hosts) && c.knowsAllProcesses() && len(c.hostsBehind()) == 0 && !c.hits.Refuses() &&
		len(c.backups.unread(c.backups.kinds()...)) == 0
}

// awaitHosts says whose earlier hits may be missing. If it is patient, it first waits a little for them.
func (c *fleet) awaitHosts(ctx context.Context, patient bool) (missing string) {
	if roster.LacksRoster(c.orders.Get().Orders) {
		return "hits" + lackRoster
	}
	behind := c.hostsBehind()
	if len(behind) > 0 && patient {
		patience := enrolPatience
		if slices.ContainsFunc(c.hosts.Connected(), func(link *hosts.Link) bool { return slices.Contains(behind, link.Name) }) {
			patience = catchUpPatience
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_ = c.hosts.Until(ctx, func() bool { // those that have joined since owe nothing that was there before
			still := c.hostsBehind()
			behind = slices.DeleteFunc(behind, func(name string) bool { return !slices.Contains(still, name) })
			return len(behind) == 0
		})
	}
	if patient {
		c.backups.awaitReadable(ctx, c.backups.ofBuilds, c.backups.ofHits)
	}
	return notGiven("hits", append(behind, c.backups.Unread(c.backups.ofHits)...))
}

// notGiven says that a list waits for some hosts, if it does.
func notGiven(list string, awaited []string) string {
	if len(awaited) == 0 {
		return ""
	}
	slices.Sort(awaited)
	return list + " may be missing, since host " + nameSome(slices.Compact(awaited)) + " has not yet given this coordinator all that it has; try again, or `lull forget` a host that is gone"
}
