// Package recovery knows what a coordinator that has just begun to lead may still lack: hits that wait on hosts,
// files that are on the other coordinators, and what hosts keep in backups of the fourth release.
package recovery

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/coordinator/snapshots"
)

// A Service is safe for concurrent use.
type Service struct {
	DB         *store.DB
	Orders     *intents.Book
	Hosts      *hosts.Table
	Hits       *hits.Store
	Snapshots  *snapshots.Store
	Binaries   *builds.Store
	Sources    builds.Sources
	Blobs      *blobs.Store
	Recoveries *roster.Recoveries
	Tickets    *access.Tickets
	Audit      *access.Audit
	Reach      *reach.Service
	// IsSafe reports whether there are three coordinators.
	IsSafe func() bool
	// TakeSkips stores the skipped passes of hosts that have gone.
	TakeSkips func(map[int]map[uint64]hosts.Skips)

	importer
}

const (
	// catchUpPatience is how long a list of hits waits for a host that is sending its own.
	catchUpPatience = 2 * time.Second
	// enrolPatience is for one that is on the roster a moment before its session begins.
	enrolPatience = 50 * time.Millisecond
)

// HasEveryHit reports whether no host can be holding back hits that are not brand new.
func (s *Service) HasEveryHit() bool {
	return !s.Recoveries.MayLack(s.Orders.Get(), s.Hosts) && s.Reach.KnowsAllProcesses() && len(s.Reach.HostsBehind()) == 0 && !s.Hits.Refuses() &&
		len(s.unread(allKinds...)) == 0 && !s.Blobs.Lacks("")
}

// AwaitHosts says whose earlier hits may be missing. If it is patient, it first waits a little for them.
func (s *Service) AwaitHosts(ctx context.Context, patient bool) (missing string) {
	behind := s.Reach.HostsBehind()
	if len(behind) > 0 && patient {
		patience := enrolPatience
		if slices.ContainsFunc(s.Hosts.Connected(), func(link *hosts.Link) bool { return slices.Contains(behind, link.Name) }) {
			patience = catchUpPatience
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_ = s.Hosts.Until(ctx, func() bool { // those that have joined since owe nothing that was there before
			still := s.Reach.HostsBehind()
			behind = slices.DeleteFunc(behind, func(name string) bool { return !slices.Contains(still, name) })
			return len(behind) == 0
		})
	}
	if patient {
		s.awaitImport(ctx, ofBuilds, ofHits)
	}
	return notGiven("hits", append(behind, hostsOf(s.unread(ofHits))...))
}

// notGiven says that a list waits for some hosts, if it does.
func notGiven(list string, awaited []string) string {
	if len(awaited) == 0 {
		return ""
	}
	slices.Sort(awaited)
	return list + " may be missing, since host " + hosts.NameSome(slices.Compact(awaited)) + " has not yet given this coordinator all that it has; try again, or `lull forget` a host that is gone"
}

// unheard names the hosts that have had no session in this term.
func (s *Service) unheard() (names []string) {
	for id, member := range s.Orders.Get().Roster.ByID {
		if s.Hosts.Link(id) == nil {
			names = append(names, member.Name)
		}
	}
	return names
}
