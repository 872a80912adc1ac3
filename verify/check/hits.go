package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

const never = record.Time(math.MaxInt64 / 2)

// A request passes the watched line at most once in each group, so once in each process.
type passKey struct {
	process string
	ticket  uint64
}

// A pass is one run of the watched line, as its own process counted it.
type pass struct {
	passKey
	group, host string
	trail       []string
	span
}

func (r *run) addPass(e record.Event) {
	key := passKey{e.Process, e.Pass.Ticket}
	if !e.Pass.Done {
		r.passes[key] = &pass{key, e.Group, e.Host, e.Pass.Trail, span{e.At, never}}
	} else if p := r.passes[key]; p != nil {
		p.to = e.At
	}
}

// A breakpoint is one that lull confirmed.
type breakpoint struct {
	id int
	record.Watch
	certain   span     // from the confirmation until the first attempt to clear it
	possible  span     // from the request until the confirmed clearing
	unreached []string // the hosts that its confirmation named as not known to have it
}

func (b *breakpoint) takesAll() bool { return b.Every == 0 && b.Times == 0 }

func (r *run) breakpoints() (all []*breakpoint) {
	open := map[string][]*breakpoint{}
	for _, e := range r.commands {
		switch c := e.Command; {
		case c.Watch != nil && c.Exit == 0:
			b := &breakpoint{c.Reply.ID, *c.Watch, span{e.At, never}, span{c.Sent, never}, c.Reply.Unreached}
			all, open[c.User] = append(all, b), append(open[c.User], b)
		case c.Args[0] == "clear" || c.Args[0] == "revoke":
			owner := c.User
			if c.Args[0] == "revoke" {
				owner = c.Args[1]
			}
			for _, b := range open[owner] {
				if b.certain.to = min(b.certain.to, c.Sent); c.Exit == 0 {
					b.possible.to = e.At
				}
			}
			if c.Exit == 0 {
				delete(open, owner)
			}
		}
	}
	return all
}

// listings calls f with each answer of `lull hits`, and returns the last.
func (r *run) listings(f func(record.Time, []record.Hit)) (hits []record.Hit) {
	for _, e := range r.events {
		if e.Listing != nil {
			hits = append(hits[:e.Listing.Keep], e.Listing.Rest...)
			f(e.At, hits)
		}
	}
	return hits
}

// hostNames returns lull's latest name for each host that has had a hit.
func (r *run) hostNames() map[string]string {
	names := map[string]string{}
	for _, hit := range r.listings(func(record.Time, []record.Hit) {}) {
		names[r.starts[hit.Process].Host] = hit.Host
	}
	return names
}

// A ledger compares one breakpoint's hits in one process with that process's own count.
type ledger struct {
	letGo    int     // of the hits
	due      []*pass // each must have a hit
	possible int     // each may have one
	hits     int
	tickets  map[uint64]int // of the hits that name theirs
}

type ledgerKey struct {
	breakpoint *breakpoint
	process    string
}

func (r *run) ledgers() map[ledgerKey]*ledger {
	ledgers := map[ledgerKey]*ledger{}
	of := func(b *breakpoint, process string) *ledger {
		key := ledgerKey{b, process}
		if ledgers[key] == nil {
			ledgers[key] = &ledger{tickets: map[uint64]int{}}
		}
		return ledgers[key]
	}
	byID := map[int]*breakpoint{}
	hits, names := r.listings(func(record.Time, []record.Hit) {}), r.hostNames()
	passes := slices.SortedFunc(maps.Values(r.passes), func(a, b *pass) int { return cmp.Compare(a.from, b.from) })
	for _, b := range r.breakpoints() {
		byID[b.id] = b
		for _, p := range passes {
			if p.group != b.Group || p.ticket%b.Modulus != b.Remainder || p.to < b.possible.from.Add(-slack) {
				continue
			}
			if p.group == layout.Ledger && len(p.trail) == 1 && (b.Tagged || b.Pick != "") {
				continue // only the member that took a request knows whose it is
			}
			// A host that is out of reach is disarmed when it comes back. It may be armed as late, if lull said so.
			if p.from <= b.possible.to.Add(slack) || r.struck(b.possible.to, b.possible.to, failure) && r.struck(p.from, p.from, failure) {
				of(b, p.process).possible++
			}
			late := slices.Contains(b.unreached, names[p.host]) && r.struck(b.certain.from, b.certain.from, failure) && r.mayBeUnarmed(p, b)
			if p.from > b.certain.from.Add(slack) && p.to < b.certain.to.Add(-slack) && !late && !r.diedWith(p) && !r.destroyedUnsent(p) {
				l := of(b, p.process)
				l.due = append(l.due, p)
			}
		}
	}
	for _, hit := range hits {
		if b := byID[hit.Breakpoint]; b != nil && b.Group != layout.Burst { // checkBursts counts those
			l := of(b, hit.Process)
			l.hits++
			if hit.LetGo {
				l.letGo++
			}
			if ticket, err := strconv.ParseUint(hit.Message, 10, 64); err == nil {
				l.tickets[ticket]++
			}
		}
	}
	return ledgers
}

// mayBeUnarmed judges a pass on a host that a breakpoint has not reached. A member that
// starts there gets it from the other hosts, if only the coordinator is out of reach.
func (r *run) mayBeUnarmed(p *pass, b *breakpoint) bool {
	const starting = 5 * time.Second // it asks for them before its first instruction
	if r.starts[p.process].At.Sub(b.certain.from) > starting {
		return r.struck(p.from, p.from, func(f *record.Fault) bool { return failure(f) && f.Effect != record.Uplink })
	}
	return r.struck(p.from, p.from, failure)
}

// diedWith reports whether a host lost power so soon after a pass that it could not report it.
func (r *run) diedWith(p *pass) bool {
	return slices.ContainsFunc(r.faults, func(e record.Event) bool {
		return kills(p.host)(e.Fault) && e.At.Add(-5*slack) <= p.to && p.from <= e.At.Add(5*slack)
	})
}

// destroyedUnsent reports whether a pass's host was destroyed while another failure kept it from the coordinator, and `lull hits` says so.
func (r *run) destroyedUnsent(p *pass) bool {
	return slices.ContainsFunc(r.faults, func(e record.Event) bool {
		if e.Fault.Destroys == "" || !kills(p.host)(e.Fault) || e.At < p.from {
			return false
		}
		cutOff := slices.ContainsFunc(r.faults, func(other record.Event) bool {
			isInItsWay := strikesLeader(other.Fault) || strikesHost(other.Fault, p.host)
			return other.Fault != e.Fault && isInItsWay && other.At.Add(-slack) <= p.to && e.At <= other.At.Add(other.Fault.For+recovery/3)
		})
		if !cutOff {
			return false
		}
		lists := r.answered("hits")
		return regexp.MustCompile(`\b` + e.Fault.Destroys + `\b`).MatchString(fmt.Sprint(lists[len(lists)-1].Command.Reply.Notes))
	})
}

// missing returns the passes that are due and that no hit names, if there are more of them than
// hits that name nothing.
func (l *ledger) missing() (unnamed []*pass, shortfall int) {
	anonymous := l.hits
	for _, n := range l.tickets {
		anonymous -= n
	}
	unnamed = slices.DeleteFunc(slices.Clone(l.due), func(p *pass) bool { return l.tickets[p.ticket] > 0 })
	return unnamed, len(unnamed) - anonymous
}

func (r *run) checkHits(f *finding) {
	due, named := 0, 0
	for key, l := range r.ledgers() {
		b := key.breakpoint
		if f.Checked, named = f.Checked+l.hits, named+len(l.tickets); b.takesAll() {
			due += len(l.due)
		}
		if passes, shortfall := l.missing(); shortfall > 0 && b.takesAll() {
			f.violate(passes[0].from, "breakpoint %d lacks %d of %d hits in %s, such as ticket %d", b.id, shortfall, len(l.due), key.process, passes[0].ticket)
		}
		if l.hits > l.possible {
			f.violate(b.certain.from, "breakpoint %d has %d hits in %s, which passed the line %d times", b.id, l.hits, key.process, l.possible)
		}
		for ticket, n := range l.tickets {
			if p := r.passes[passKey{key.process, ticket}]; p == nil {
				f.violate(b.certain.from, "a hit in %s names ticket %d, which never passed there", key.process, ticket)
			} else if ticket%b.Modulus != b.Remainder {
				f.violate(p.from, "breakpoint %d has a hit for ticket %d, which it is not for", b.id, ticket)
			} else if n > 1 {
				f.violate(p.from, "ticket %d in %s is reported %d times", ticket, key.process, n)
			}
		}
	}
	excused := 0
	for _, p := range r.passes {
		if r.diedWith(p) || r.destroyedUnsent(p) {
			excused++
		}
	}
	f.Summary = fmt.Sprintf("%d were due by the lines' own counters; %d name their ticket; %d passes may have gone with their host; undecided: %v",
		due, named, excused, r.undecided())
}

// undecided counts the last list's undecided entries by breakpoint and reason. They explain a missing hit, and do not excuse it.
func (r *run) undecided() map[string]int {
	counts := map[string]int{}
	for _, e := range slices.Backward(r.answered("hits")) {
		if len(e.Command.Args) > 1 {
			continue
		}
		for _, pass := range e.Command.Reply.Undecided {
			counts[fmt.Sprint(pass.Breakpoint, " ", pass.Note)]++
		}
		break
	}
	return counts
}

// checkHitCounts wants a breakpoint that takes every nth pass to have that share of the whole fleet's.
func (r *run) checkHitCounts(f *finding) {
	type total struct{ due, possible, hits int }
	totals := map[*breakpoint]total{}
	for key, l := range r.ledgers() {
		if t := totals[key.breakpoint]; key.breakpoint.Every > 0 {
			totals[key.breakpoint] = total{t.due + len(l.due), t.possible + l.possible, t.hits + l.hits}
		}
	}
	for b, t := range totals {
		if f.Checked += t.hits; t.hits < t.due/b.Every || t.hits > t.possible/b.Every {
			f.violate(r.end, "breakpoint %d has %d hits, for one in %d of %d to %d passes", b.id, t.hits, b.Every, t.due, t.possible)
		}
		f.Summary = fmt.Sprintf("one in %d of %d to %d passes", b.Every, t.due, t.possible)
	}
}

// checkUnread wants each hit of a logpoint to have its message, or to say why not.
func (r *run) checkUnread(f *finding) {
	unread := 0
	for _, hit := range r.listings(func(record.Time, []record.Hit) {}) {
		if hit.Kind != "log" {
			continue
		}
		if f.Checked++; hit.Message != "" {
			continue
		}
		if unread++; hit.Note == "" {
			f.violate(r.end, "hit %s has no message, and does not say why", hit.ID)
		}
	}
	f.Summary = fmt.Sprintf("%d logpoint hits had no message", unread)
}

// checkArmed looks at the first pass of each process that started after a breakpoint was confirmed.
func (r *run) checkArmed(f *finding) {
	starts := map[string][]record.Time{}
	for _, e := range r.events {
		if e.Start != nil {
			starts[e.Process] = append(starts[e.Process], e.At)
		}
	}
	for key, l := range r.ledgers() {
		missing, shortfall := l.missing()
		for _, start := range starts[key.process] {
			first := slices.IndexFunc(l.due, func(p *pass) bool { return p.from > start })
			if start < key.breakpoint.certain.from || first < 0 || !key.breakpoint.takesAll() {
				continue
			}
			if f.Checked++; shortfall > 0 && slices.Contains(missing, l.due[first]) {
				f.violate(l.due[first].from, "%s passed breakpoint %d unarmed after its start", key.process, key.breakpoint.id)
			}
		}
	}
}

// checkHitsKept wants each hit that a user has seen in every later list, once, and no stop shown twice.
func (r *run) checkHitsKept(f *finding) {
	seen := map[string]record.Time{}
	continued := map[string]bool{}
	current := ""
	for _, e := range r.answered("wait", "continue") {
		switch hit := e.Command.Reply.Hit; {
		case e.Command.Args[0] == "continue" && e.Command.User == "stopper" && !e.Command.Late:
			continued[current] = true
		case e.Command.Args[0] == "wait" && hit != nil && hit.Kind == "stop":
			if current = hit.ID; continued[hit.ID] && !r.heldByOther(e) {
				f.violate(e.At, "hit %s stopped the fleet again after continue", hit.ID)
			}
			if _, known := seen[hit.ID]; !known {
				seen[hit.ID] = e.At
			}
		}
	}
	asked := r.answered("hits")
	r.listings(func(at record.Time, hits []record.Hit) {
		f.Checked++
		sent := at
		for _, e := range asked {
			if e.At <= at && len(e.Command.Args) == 1 {
				sent = e.Command.Sent
			}
		}
		listed := make(map[string]bool, len(hits))
		for _, hit := range hits {
			if listed[hit.ID] {
				f.violate(at, "hit %s is listed twice", hit.ID)
			}
			listed[hit.ID] = true
		}
		var lost []string
		for id, since := range seen {
			if since < sent && !listed[id] {
				lost = append(lost, id)
				delete(seen, id)
			}
		}
		if len(lost) > 0 {
			f.violate(at, "%d hits that had been shown are missing from a list of %d, such as %s", len(lost), len(hits), slices.Min(lost))
		}
		for id := range listed {
			seen[id] = at
		}
	})
}

// heldByOther reports whether a wait may have met a pause that someone else kept up.
func (r *run) heldByOther(wait record.Event) bool {
	return r.struck(wait.Command.Sent.Add(-recovery), wait.At.Add(recovery), failure) ||
		slices.ContainsFunc(r.answered("pause"), func(e record.Event) bool { return e.Command.Sent < wait.At && wait.At < e.At.Add(recovery/2) })
}

// checkBreakpoints wants every list to have what was confirmed, and nothing that was cleared.
func (r *run) checkBreakpoints(f *finding) {
	all := r.breakpoints()
	ids := map[int]bool{}
	for _, b := range all {
		if ids[b.id] {
			f.violate(b.certain.from, "a second breakpoint got the id %d", b.id)
		}
		ids[b.id] = true
	}
	for _, e := range r.answered("breakpoints") {
		f.Checked++
		for _, b := range all {
			listed := slices.Contains(e.Command.Reply.Breakpoints, record.Breakpoint{ID: b.id})
			if !listed && b.Times == 0 && b.certain.from < e.Command.Sent && e.At < b.certain.to {
				f.violate(e.At, "confirmed breakpoint %d is not listed", b.id)
			} else if listed && b.possible.to < e.Command.Sent {
				f.violate(e.At, "cleared breakpoint %d is listed", b.id)
			}
		}
	}
}
