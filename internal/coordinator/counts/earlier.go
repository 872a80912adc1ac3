package counts

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/hostapi"
)

// A pass may be slow to reach the coordinator: it waits for its callers, for a reader, or for the network.
// Later passes must not take its number. So each report says since when its host has passes that it cannot offer yet.
// And a pass that comes late may have met a fault that holds up other hosts' reports too, so those hosts are asked.
// An agent that is stalled or restarting says nothing while its members pass. So even a pass that is on time has the group's hosts polled.
const (
	// lateAge is TCP's shortest wait before it sends a packet again.
	lateAge = 200 * time.Millisecond
	// askTime is how long a host has to answer. Its attempts to connect may be 4 s apart.
	askTime = 5 * time.Second
	// earlierTime is how long passes wait for earlier ones. A capture may wait 10 s for its callers.
	earlierTime = 15 * time.Second
)

// earlier knows of the passes that have yet to be offered. Like turns, it is not stored.
type earlier struct {
	byEpoch map[uint64]unoffered
	heldUp  time.Time // since when passes have waited for some, with none numbered

	askedAt  time.Time // the fleet time at which the hosts were last asked
	isAsking bool
	absent   map[string]bool // hosts that gave no answer, and have not reported since

	overtaken map[string]time.Time // by host: the fleet time at which passes were last counted without it
}

type unoffered struct {
	hostapi.Waiting
	host      string
	isOverdue bool
}

// note takes a host's word, unless a newer one has come.
func (e *earlier) note(host string, word hostapi.Waiting) {
	if e.byEpoch == nil {
		e.byEpoch, e.absent, e.overtaken = map[uint64]unoffered{}, map[string]bool{}, map[string]time.Time{}
	}
	delete(e.absent, host)
	if was := e.byEpoch[word.Epoch]; word.Serial > was.Serial {
		e.byEpoch[word.Epoch] = unoffered{word, host, was.isOverdue && was.Since == word.Since}
	}
}

// advance forgets the hosts that have left, and stops waiting for those that have held up a pass for too long.
func (e *earlier) advance(hosts map[string]bool, next time.Time) {
	maps.DeleteFunc(e.byEpoch, func(_ uint64, u unoffered) bool { return !hosts[u.host] })
	maps.DeleteFunc(e.overtaken, func(host string, _ time.Time) bool { return !hosts[host] })
	if e.heldUp.IsZero() || time.Since(e.heldUp) < earlierTime {
		return
	}
	for epoch, u := range e.byEpoch {
		u.isOverdue = u.isOverdue || u.isBefore(next)
		e.byEpoch[epoch] = u
	}
}

func (u unoffered) isBefore(pass time.Time) bool { return u.Since != 0 && u.Since < pass.UnixNano() }

// untestedBesides counts the passes that wait for a reader on other hosts.
func (e *earlier) untestedBesides(epoch uint64) (passes uint64) {
	for other, u := range e.byEpoch {
		if other != epoch && !u.isOverdue {
			passes += u.Untested
		}
	}
	return passes
}

// isLate reports whether a call tells of a pass that has waited, and that came after the hosts were last asked.
func (e *earlier) isLate(c *call) bool {
	isLate := func(pass time.Time) bool { return pass.After(e.askedAt) && c.arrived.Sub(pass) > lateAge }
	return c.Unoffered.Since > hostapi.AnyTime && isLate(time.Unix(0, c.Unoffered.Since)) ||
		slices.ContainsFunc(c.Passes, func(p hostapi.WaitingPass) bool { return !p.Held && isLate(p.Record.Time) })
}

// noteEarlier takes in a call, and decides which hosts to ask.
func (w *write) noteEarlier(c *call) {
	e := &w.earlier
	e.note(c.host, hostapi.Waiting{Epoch: c.Report.Epoch, Serial: c.Serial, Unoffered: c.Unoffered})
	if !e.isAsking && w.book.OrderMatters() && e.isLate(c) {
		skipsLost := !w.holds && slices.Contains(w.steady, c.host) // or else one cut may just have ended for both
		w.toAsk = slices.DeleteFunc(slices.Clone(w.roster), func(host string) bool { return host == c.host || e.absent[host] || skipsLost && w.lost[host] })
		e.askedAt, e.isAsking = c.arrived, len(w.toAsk) > 0
	}
}

// needsPoll reports whether a call has passes whose order may decide a hit, and for which no thread waits.
func (w *write) needsPoll(c *call) bool {
	e := w.book.Hosts[c.Report.Epoch]
	return !w.holds && !e.Closed && c.Report.Wanted > e.Through && w.book.IsNearChange(c.Report.Wanted-e.Through)
}

// poll decides which of the group's hosts to ask before new passes are numbered. One with a share is heard when that is recalled.
func (w *write) poll() {
	e := &w.earlier
	if e.isAsking || !slices.ContainsFunc(w.calls, func(c *call) bool { return !c.polled && w.needsPoll(c) }) {
		return
	}
	unheard := setOf(w.roster)
	for _, c := range w.calls {
		c.polled = true
		delete(unheard, c.host)
	}
	for _, entry := range w.book.Hosts {
		if entry.Limit > entry.Through {
			delete(unheard, entry.Host)
		}
	}
	w.toAsk = slices.DeleteFunc(slices.Clone(w.mayPass), func(host string) bool { return !unheard[host] || e.absent[host] || w.lost[host] })
	e.isAsking = len(w.toAsk) > 0
}

// silentHosts names those of the group that were asked in vain, or that polls leave out.
func (w *write) silentHosts() []string {
	return slices.DeleteFunc(slices.Clone(w.mayPass), func(host string) bool {
		isSilent := w.earlier.absent[host] || w.lost[host] && !w.holds
		return !isSilent || !slices.Contains(w.roster, host)
	})
}

// noteOvertaken follows a write that has counted passes. Any that silent hosts have had by then will get later numbers than they should.
func (w *write) noteOvertaken() {
	for _, host := range w.silentHosts() {
		for _, c := range w.calls {
			if c.arrived.After(w.earlier.overtaken[host]) {
				w.earlier.overtaken[host] = c.arrived
			}
		}
	}
}

// withEarlier names the hosts that have passes from before a time, and offer none now. Those that are overdue are named apart.
func (w *write) withEarlier(pass time.Time, offering []*call) (awaited, overdue []string) {
	for epoch, u := range w.earlier.byEpoch {
		switch {
		case !u.isBefore(pass), !w.book.OrderMatters(), slices.ContainsFunc(offering, func(c *call) bool { return c.Report.Epoch == epoch }):
		case u.isOverdue:
			overdue = append(overdue, u.host)
		default:
			awaited = append(awaited, u.host)
		}
	}
	return awaited, overdue
}

// ask finds out which passes wait on some hosts, and then lets the count go on.
func (c *Counts) ask(n *count, hosts []string) {
	ctx, cancel := context.WithTimeout(context.Background(), askTime)
	defer cancel()
	var asking sync.WaitGroup
	for _, host := range hosts {
		asking.Go(func() {
			word, err := c.fleet.AskWaiting(ctx, host, n.breakpoint)
			n.writing.Lock()
			defer n.writing.Unlock()
			if err != nil {
				n.earlier.absent[host] = true
			} else {
				n.earlier.note(host, word)
			}
		})
	}
	asking.Wait()
	_ = c.write(n, func() bool { // the calls that wait hear of a failure
		n.earlier.isAsking = false
		return true
	})
}
