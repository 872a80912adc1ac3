package recovery

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/target"
)

func (b *Backups) Census() readers.Census {
	census := b.Fleet.Hosts.Census()
	census.Whole = b.HasEveryHit()
	census.Needed = func(build target.BuildID) bool {
		needed, err := b.Fleet.Hits.Builds()
		return err != nil || slices.Contains(needed, string(build)) || b.Fleet.Snapshots.Needs(string(build))
	}
	return census
}

const (
	// catchUpPatience is how long a list of hits waits for a host that is sending its own.
	catchUpPatience = 2 * time.Second
	// enrolPatience is for one that is on the roster a moment before its session begins.
	enrolPatience = 50 * time.Millisecond
)

// HasEveryHit reports whether no host can be holding back hits that are not brand new.
func (b *Backups) HasEveryHit() bool {
	return !b.Fleet.Recoveries.MayLack(b.Fleet.Orders.Get(), b.Fleet.Hosts) && b.Fleet.Reach.KnowsAllProcesses() && len(b.Fleet.Reach.HostsBehind()) == 0 && !b.Fleet.Hits.Refuses() &&
		len(b.unread(b.Kinds()...)) == 0
}

// AwaitHosts says whose earlier hits may be missing. If it is patient, it first waits a little for them.
func (b *Backups) AwaitHosts(ctx context.Context, patient bool) (missing string) {
	behind := b.Fleet.Reach.HostsBehind()
	if len(behind) > 0 && patient {
		patience := enrolPatience
		if slices.ContainsFunc(b.Fleet.Hosts.Connected(), func(link *hosts.Link) bool { return slices.Contains(behind, link.Name) }) {
			patience = catchUpPatience
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_ = b.Fleet.Hosts.Until(ctx, func() bool { // those that have joined since owe nothing that was there before
			still := b.Fleet.Reach.HostsBehind()
			behind = slices.DeleteFunc(behind, func(name string) bool { return !slices.Contains(still, name) })
			return len(behind) == 0
		})
	}
	if patient {
		b.AwaitBriefly(ctx, b.OfBuilds, b.OfHits)
	}
	return NotGiven("hits", append(behind, b.Unread(b.OfHits)...))
}

// NotGiven says that a list waits for some hosts, if it does.
func NotGiven(list string, awaited []string) string {
	if len(awaited) == 0 {
		return ""
	}
	slices.Sort(awaited)
	return list + " may be missing, since host " + hosts.NameSome(slices.Compact(awaited)) + " has not yet given this coordinator all that it has; try again, or `lull forget` a host that is gone"
}
