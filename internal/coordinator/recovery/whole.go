// Package recovery knows what a coordinator that has just begun to lead may still lack: hits that wait on hosts,
// files that are on the other coordinators, and what hosts keep in backups of the fourth release.
package recovery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/archive"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/restore"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
)

// A Service is safe for concurrent use.
type Service struct {
	Began      time.Time // the term
	DB         *store.DB
	Orders     *intents.Book
	Hosts      *hosts.Table
	Hits       *hits.Store
	Snapshots  *snapshots.Store
	Archive    *archive.Archive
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

// rejoinTime is how long after the start of a term a host that has not joined counts as silent.
const rejoinTime = 3 * time.Second

// isSilent reports whether a host has no session, or one that the clock does not hear.
func (s *Service) isSilent(id int) bool {
	link := s.Hosts.Link(id)
	if link == nil {
		return time.Since(s.Began) >= rejoinTime
	}
	return link.IsSilent() || !s.Hosts.IsConnected(id)
}

// silentHosts names those, and the hosts with some other ids.
func (s *Service) silentHosts(others map[int]bool) (names []string) {
	for id, member := range s.Orders.Get().Roster.ByID {
		if s.isSilent(id) || others[id] {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return names
}

// awaited names the hosts without whose hits a list fails. A silent host is only named in a note,
// unless it may have the last copies of hits that were once listed.
func (s *Service) awaited() []string {
	behind := s.Reach.HostsBehind()
	if len(behind) == 0 {
		return nil
	}
	gap, err := store.Read(s.DB, restore.Gap)
	if err != nil || !s.Recoveries.Vouched() && len(s.Recoveries.Unheard(s.Orders.Get(), s.Hosts)) > 0 {
		return behind
	}
	silent, era := s.silentHosts(nil), s.Orders.Get().Commit.Era
	return slices.DeleteFunc(behind, func(name string) bool {
		return slices.Contains(silent, name) && (gap == "" || roster.HasCaughtUpIn(s.DB, name, era))
	})
}

// AwaitHosts says whose earlier hits may be missing. If it is patient, it first waits a little for them.
func (s *Service) AwaitHosts(ctx context.Context, patient bool) (missing string) {
	behind := s.awaited()
	if len(behind) > 0 && patient {
		patience := max(enrolPatience, rejoinTime-time.Since(s.Began))
		if slices.ContainsFunc(s.Hosts.Connected(), func(link *hosts.Link) bool { return slices.Contains(behind, link.Name) }) {
			patience = max(patience, catchUpPatience)
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		hasAll := func() bool { // those that have joined since owe nothing that was there before
			still := s.awaited()
			behind = slices.DeleteFunc(behind, func(name string) bool { return !slices.Contains(still, name) })
			return len(behind) == 0
		}
		if s.Hosts.Until(ctx, hasAll) != nil {
			hasAll() // some may count as silent by now
		}
	}
	if patient {
		s.awaitImport(ctx, ofBuilds, ofHits)
	}
	return notGiven("hits", append(behind, hostsOf(s.unread(ofHits))...))
}

// AskForLags comes before a list of hits is read, for NotesOnHits.
func (s *Service) AskForLags(ctx context.Context, request api.HitsRequest) hosts.Lags {
	if request.Wait || request.Marks || s.Orders.Get().Intents.IsBlank() { // one who asks for marks goes on to follow the list
		return hosts.Lags{}
	}
	isLaterPage := request.After != api.Cursor{}
	if !isLaterPage && len(s.awaited()) > 0 { // a host that has just returned has the most passes waiting
		s.AwaitHosts(ctx, true)
	}
	return s.Hosts.AskForLags(ctx, request.Breakpoint, isLaterPage)
}

// NotesOnHits names the hosts that may have hits which no coordinator has had.
func (s *Service) NotesOnHits(lags hosts.Lags) (notes []string) {
	if silent := s.silentHosts(lags.Unanswered); len(silent) > 0 {
		notes = append(notes, "host "+hosts.NameSome(silent)+" is silent, so its newest hits are not listed yet")
	}
	if len(lags.HeldUp) > 0 {
		notes = append(notes, "passes on host "+hosts.NameSome(lags.HeldUp)+" wait for a reader or for their numbers, so their hits are not listed yet")
	}
	var stalled []string
	for id, member := range s.Orders.Get().Roster.ByID {
		if link := s.Hosts.Link(id); link != nil && link.Disk() == hostapi.DiskStalled {
			stalled = append(stalled, member.Name)
		}
	}
	if slices.Sort(stalled); len(stalled) > 0 {
		notes = append(notes, "the disk of host "+hosts.NameSome(stalled)+" has stalled, so some of its hits may not be listed yet")
	}
	losses, _ := store.Read(s.DB, roster.RecentLosses) // the disk reports its own trouble
	return append(notes, notesOnLosses(losses)...)
}

// notesOnLosses names every lost host. The last few have a note each, and the earlier ones share one.
func notesOnLosses(losses []roster.Loss) (notes []string) {
	const apart = 3
	for len(losses) > 0 {
		together := losses[:max(1, len(losses)-apart)]
		var names []string
		for _, loss := range together {
			names = append(names, loss.Host)
		}
		by := together[len(together)-1].At.UTC().Format(time.DateTime + " MST")
		notes = append(notes, fmt.Sprintf("host %s was lost by %s, with any hits that it had yet to send", strings.Join(names, ", "), by))
		losses = losses[len(together):]
	}
	return notes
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
