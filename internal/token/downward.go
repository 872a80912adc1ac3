package token

import "slices"

// Activity is a goroutine that takes part in a request.
type Activity struct {
	Goroutine Goroutine
	// Call is the outbound call that it waits on, or the zero Link.
	Call Link
}

// Serving returns the goroutines that work for the inbound call link, the
// handler first. It is empty if this process is not serving that call.
func (p *Process) Serving(link Link) ([]Activity, error) {
	if link.IsZero() {
		return nil, nil
	}
	callers := map[uint64]Link{0: {}}
	return p.activities(func(_ record, request uint64) (bool, error) {
		if _, known := callers[request]; !known {
			in, err := p.readInbound(request)
			if err != nil {
				return false, err
			}
			callers[request] = in.token.Caller
		}
		return callers[request] == link, nil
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
	if wanted := p.requestOf(start, nil); wanted != 0 {
		return p.activities(func(_ record, request uint64) (bool, error) { return request == wanted, nil })
	}
	return p.activities(func(r record, request uint64) (bool, error) {
		if request != 0 {
			return false, nil
		}
		ancestors, err := p.ancestors(r, 0)
		return slices.Contains(ancestors, start.Goroutine), err
	})
}

// Calling returns the call that the goroutine at addr waits on, or the zero Link.
func (p *Process) Calling(addr uint64) (Link, error) {
	r, err := p.readRecord(addr)
	if err != nil {
		return Link{}, err
	}
	return p.activity(r).Call, nil
}

func (p *Process) activity(r record) Activity {
	if r.call == 0 {
		return Activity{Goroutine: r.Goroutine}
	}
	return Activity{Goroutine: r.Goroutine, Call: p.link(r.call)}
}

func (p *Process) activities(wanted func(r record, request uint64) (bool, error)) ([]Activity, error) {
	all, err := p.records()
	if err != nil {
		return nil, err
	}
	var handlers, others []Activity
	for _, r := range all {
		switch ok, err := wanted(r, p.requestOf(r, nil)); {
		case err != nil:
			return nil, err
		case ok && r.handler:
			handlers = append(handlers, p.activity(r))
		case ok:
			others = append(others, p.activity(r))
		}
	}
	return append(handlers, others...), nil
}
