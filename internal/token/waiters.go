package token

// A Waiter is a call that a goroutine waits on, and the two calls above it.
type Waiter struct {
	Call   Link `json:"call"`
	Caller Link `json:"caller,omitzero"`
	Above  Link `json:"above,omitzero"`
}

// Waiters lists the calls that are in flight for inbound requests, unless the process has more than some goroutines.
// The process may be running, so the list is only a hint. Resolve has the last word.
func (p *Process) Waiters(maxGoroutines uint64) (waiters []Waiter) {
	_, count, err := p.table()
	if err != nil || count > maxGoroutines {
		return nil
	}
	_, _ = p.scan(func(paged *Process, r record) (bool, error) { // a part of the list is still a hint
		request := p.claimOf(r, nil).request
		if !r.alive || r.call.id == 0 || request == 0 {
			return false, nil
		}
		in, err := paged.readInbound(request)
		if err == nil && in.sealed {
			waiters = append(waiters, Waiter{p.link(r.call.id), in.token.Caller, in.token.Above})
		}
		return false, nil
	})
	return waiters
}
