package token

import "slices"

// Activity is a goroutine that takes part in a request.
type Activity struct {
	Goroutine Goroutine
	// Call is the outbound call that it waits on, or the zero Link.
	Call Link
	// Serves is the inbound call that it works for, if that came with a token.
	Serves Link
	// Inherited is as in a Chain.
	Inherited bool
}

// Serving returns the goroutines that work for any of the inbound calls that
// links name, handlers first.
func (p *Process) Serving(links ...Link) ([]Activity, error) {
	return p.activities(func(_ record, _ uint64, serves Link) (bool, error) {
		return !serves.IsZero() && slices.Contains(links, serves), nil
	})
}

// Related returns the goroutines that work for the same request as the one whose
// g is at addr, the handler first. With no request, they are that goroutine and
// those that it waits for.
func (p *Process) Related(addr uint64) ([]Activity, error) {
	start, err := p.readRecord(addr)
	if err != nil {
		return nil, err
	}
	if wanted, _ := p.requestOf(start, nil); wanted != 0 {
		return p.activities(func(_ record, request uint64, _ Link) (bool, error) { return request == wanted, nil })
	}
	return p.activities(func(r record, request uint64, _ Link) (bool, error) {
		if request != 0 {
			return false, nil
		}
		ancestors, err := p.ancestors(r, 0)
		return slices.ContainsFunc(ancestors, func(a record) bool { return a.Goroutine == start.Goroutine }), err
	})
}

func (p *Process) activities(wanted func(r record, request uint64, serves Link) (bool, error)) ([]Activity, error) {
	all, err := p.records()
	if err != nil {
		return nil, err
	}
	var handlers, others []Activity
	for _, r := range all {
		var in inbound
		request, inherited := p.requestOf(r, nil)
		if request != 0 {
			if in, err = p.readInbound(request); err != nil {
				return nil, err
			}
		}
		activity := Activity{Goroutine: r.Goroutine, Call: p.link(r.call), Serves: in.token.Caller, Inherited: inherited}
		switch ok, err := wanted(r, request, activity.Serves); {
		case err != nil:
			return nil, err
		case ok && r.handler:
			handlers = append(handlers, activity)
		case ok:
			others = append(others, activity)
		}
	}
	return append(handlers, others...), nil
}
