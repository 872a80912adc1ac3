package breakpoints

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
)

const (
	// A host's answer is renewed in the background once it is forkCheckPeriod old. A breakpoint waits for that after forkCheckLife.
	forkCheckPeriod, forkCheckLife = 5 * time.Second, 15 * time.Second
	// forkCheckTimeout is for a host that has just been lost.
	forkCheckTimeout = 2 * time.Second
	// nearMemory is how long one quick round trip shows that a slow host is only busy.
	nearMemory = time.Minute
)

// forkChecks remembers which members of each host could be forked, and reached in time. Its zero value is ready.
type forkChecks struct {
	mu     sync.Mutex
	byHost map[*hosts.Link]*forkCheck
}

type forkCheck struct {
	members           []hostapi.Forkable
	answered, quickAt time.Time
	asking            chan struct{} // nil unless the host is being asked; closed when that is over
}

// of returns the members of some hosts. A host is far if no round trip is quicker than nearTrip.
func (t *forkChecks) of(ctx context.Context, links []*hosts.Link, nearTrip time.Duration, mustBeFresh bool) []hostapi.Forkable {
	return slices.Concat(reach.Each(links, func(host *hosts.Link) []hostapi.Forkable {
		check, needed := t.renew(host, nearTrip, mustBeFresh)
		if needed != nil {
			_ = notify.Await(ctx, needed) // the caller sees that it has ended
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		return check.members
	})...)
}

// renew asks a host again if that is due. It returns a channel if the caller must wait for the answer.
func (t *forkChecks) renew(host *hosts.Link, nearTrip time.Duration, mustBeFresh bool) (_ *forkCheck, needed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	check := t.byHost[host]
	if check == nil {
		if t.byHost == nil {
			t.byHost = map[*hosts.Link]*forkCheck{}
		}
		maps.DeleteFunc(t.byHost, func(other *hosts.Link, _ *forkCheck) bool { return other.Ctx.Err() != nil })
		check = new(forkCheck)
		t.byHost[host] = check
	}
	age := time.Since(check.answered)
	if check.asking == nil && (mustBeFresh || age > forkCheckPeriod) {
		check.asking = make(chan struct{})
		go t.ask(host, nearTrip, check, check.quickAt)
	}
	if mustBeFresh || age > forkCheckLife {
		return check, check.asking
	}
	return check, nil
}

// ask takes a host for far if every one of several round trips is slow, since a busy one has quick ones too.
func (t *forkChecks) ask(host *hosts.Link, nearTrip time.Duration, check *forkCheck, quickAt time.Time) {
	const trips = 5
	ctx, cancel := context.WithTimeout(host.Ctx, forkCheckTimeout)
	defer cancel()
	var members []hostapi.Forkable
	quickest, hasAnswered := forkCheckTimeout, false
	for range trips {
		began := time.Now()
		answer, err := hosts.Ask(ctx, hostapi.CheckGlance, hosts.Resident{Link: host}, members == nil)
		if err != nil {
			break
		}
		members, quickest, hasAnswered = append(members, answer...), min(quickest, time.Since(began)), true
		if quickest < nearTrip {
			quickAt = time.Now()
		}
		if time.Since(quickAt) < nearMemory {
			break
		}
	}
	if time.Since(quickAt) >= nearMemory {
		for i := range members {
			members[i].IsFar = true
			members[i].Problem = cmp.Or(members[i].Problem, fmt.Sprintf("host %s is %d ms away", host.Name, quickest.Milliseconds()))
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	close(check.asking)
	if !hasAnswered { // its last answer stands, and the next breakpoint asks again
		check.asking, check.answered = nil, time.Now().Add(-forkCheckPeriod)
		return
	}
	*check = forkCheck{members: members, answered: time.Now(), quickAt: quickAt}
}
