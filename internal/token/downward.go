package token

import "slices"

// Activity is a goroutine that takes part in a request. One with several calls
// in flight is listed once for each.
type Activity struct {
	Goroutine Goroutine
	// Call is an outbound call that it waits on or has left open, or the zero Link.
	Call Link
	// Serves is the inbound call that it works for, if that came with a token.
	Serves Link
	// Unproven says that the request only started it.
	Unproven bool
	// Via is how Serves came.
	Via Via `json:",omitzero"`
}

// Serving returns the goroutines that work for any of the inbound calls that
// links name, handlers first.
func (p *Process) Serving(links ...Link) ([]Activity, error) {
	p = p.walk()
	all, err := p.records()
	if err != nil {
		return nil, err
	}
	return p.activities(all, func(_ record, _ claim, serves Link) bool {
		return !serves.IsZero() && slices.Contains(links, serves)
	})
}

// Related returns the goroutine whose g is at addr and those below it. For a handler
// they are all that work for its request. For any other they are those that it started.
func (p *Process) Related(addr uint64) ([]Activity, error) {
	p = p.walk()
	start, err := p.readRecord(addr)
	if err != nil {
		return nil, err
	}
	if start.handler {
		all, err := p.records()
		if err != nil {
			return nil, err
		}
		return p.activities(all, func(_ record, work claim, _ Link) bool { return work.request == start.serving })
	}
	started, work := descent{start: start, below: map[uint64]bool{start.Addr: true}}, map[uint64]claim{}
	all, err := p.scan(func(paged *Process, r record) (bool, error) {
		isBelow, err := started.has(r, paged.readRecord)
		if isBelow {
			work[r.Addr] = p.claimOf(r, nil)
		}
		return isBelow || r.isInvolved(), err
	})
	if err != nil {
		return nil, err
	}
	own := p.claimOf(start, nil)
	found, err := p.activities(all, func(r record, _ claim, _ Link) bool {
		_, isBelow := work[r.Addr]
		return isBelow
	})
	for i, activity := range found {
		found[i].Unproven = activity.Goroutine != start.Goroutine && (!own.proven || work[activity.Goroutine.Addr] != own)
	}
	return found, err
}

// A descent tells the goroutines that one started, directly or not. It follows each line of starters only once.
type descent struct {
	start record
	below map[uint64]bool // of those that have started another
}

func (d descent) has(r record, read func(addr uint64) (record, error)) (bool, error) {
	if isBelow, known := d.below[r.Addr]; known {
		return isBelow, nil
	}
	line, err := starters(r, d.start.serving, func(addr uint64) (record, error) {
		parent, err := read(addr)
		if _, known := d.below[addr]; known {
			parent.starter = moment{} // so the line ends here
		}
		return parent, err
	})
	if err != nil {
		return false, err
	}
	isBelow := d.below[line[len(line)-1].Addr]
	for _, starter := range line[1:] {
		d.below[starter.Addr] = isBelow
	}
	return isBelow, nil
}

func (p *Process) activities(all []record, wanted func(r record, work claim, serves Link) bool) ([]Activity, error) {
	var handlers, others []Activity
	add := func(r record, work claim, call uint64) (err error) {
		var in inbound
		if work.request != 0 {
			in, err = p.readInbound(work.request)
		}
		if err != nil || !wanted(r, work, in.token.Caller) {
			return err
		}
		activity := Activity{Goroutine: r.Goroutine, Call: p.link(call), Serves: in.token.Caller, Unproven: !work.proven, Via: in.token.Via}
		if r.handler {
			handlers = append(handlers, activity)
		} else {
			others = append(others, activity)
		}
		return nil
	}
	awaited, handlerOf := map[uint64]bool{}, map[uint64]record{}
	for _, r := range all {
		if !r.alive {
			continue
		}
		if awaited[r.call.id] = true; r.handler {
			handlerOf[r.serving] = r
		}
		if err := add(r, p.claimOf(r, nil), r.call.id); err != nil {
			return nil, err
		}
	}
	// A call that nobody reads just now is its opener's, or else its handler's.
	for _, opener := range all {
		calls, err := p.openCalls(opener)
		if err != nil {
			return nil, err
		}
		for _, o := range calls {
			r := opener
			if !r.hasOpened(o) {
				r = handlerOf[o.serving]
			}
			if !r.alive || o.shared || awaited[o.id] {
				continue
			}
			if err := add(r, o.claim(), o.id); err != nil {
				return nil, err
			}
		}
	}
	return append(handlers, others...), nil
}
