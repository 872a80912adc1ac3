package replica

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

// A member cannot tell whether its disk is old. It may have voted, or stored entries that were then committed,
// and have forgotten both. But whatever it did, it did with another member. So at each start it asks all
// the others where they stand, and then
//
//   - takes the highest term, and casts no vote in it;
//   - votes for no log, its own included, that is behind the highest answer.
//
// It also checks that their states have the same history as its own (see history.go).
// A member that starts while another is down therefore waits, unless that one is absent (see absence.go).
// journal/replicated-log.md has the argument.

// A standing is what a member's disk says.
type standing struct {
	Term    uint64  `json:"term"`
	Last    entryID `json:"last"`
	Applied uint64  `json:"applied"`
	// These have everyone in the last configuration that is known to be committed, and in any later one.
	Members []string `json:"members"`
	Voters  []string `json:"voters"`
}

// A verdict is what follows from the answers so far.
type verdict struct {
	term    uint64
	floor   entryID
	members []string // none, if nobody knows any
	voters  []string
	awaited []string
}

func (v verdict) passes() bool { return len(v.members) > 0 && len(v.awaited) == 0 }

// judge decides from the standings that have been heard since the start, the member's own among them.
func judge(self string, heard map[string]standing) (v verdict) {
	var newest standing
	for _, address := range slices.Sorted(maps.Keys(heard)) {
		s := heard[address]
		v.term = max(v.term, s.Term)
		if newest.Last.isBefore(s.Last) || newest.Last == s.Last && newest.Applied < s.Applied {
			newest = s
		}
	}
	v.floor, v.members, v.voters = newest.Last, newest.Members, newest.Voters
	if slices.Equal(newest.Voters, []string{self}) { // nothing has needed another's disk yet
		return v
	}
	for _, address := range newest.Members {
		if _, answered := heard[address]; !answered {
			v.awaited = append(v.awaited, address)
		}
	}
	return v
}

// passGate returns once this member is one of the group, and has heard all the others.
func (m *Member) passGate() (verdict, error) {
	own, err := m.log.Load().standing(m.state.position())
	if err != nil {
		return verdict{}, err
	}
	heard := map[string]standing{m.config.Address: own}
	var said []string
	var isAbsent bool // so the leader will add it unasked
	var sayFull sync.Once
	for polls := 0; m.ctx.Err() == nil; polls++ {
		v := judge(m.config.Address, heard)
		isMember := slices.Contains(v.members, m.config.Address)
		if v.passes() && isMember && polls > 0 && m.divergence() == "" {
			m.setAwaited(nil)
			return v, nil
		}
		m.setAwaited(v.awaited)
		if polls > 1 && !slices.Equal(said, v.awaited) {
			said = v.awaited
			slog.Warn("waiting for the other coordinators, since this one cannot tell whether its disk is old", "addresses", said)
		}
		if polls > 1 {
			notify.Sleep(m.ctx, pollPeriod)
		}
		answers := m.poll(m.ctx, union(v.members, m.knownSeeds()))
		delete(answers, m.config.Address)
		if err := m.compareHistories(answers); err != nil {
			return verdict{}, err
		}
		isAbsent = isAbsent && len(answers) == 0
		for address, a := range answers {
			heard[address] = a.standing
			isAbsent = isAbsent || a.Absent == m.config.Address
		}
		if m.divergence() != "" {
			continue
		}
		next := judge(m.config.Address, heard)
		if m.abandonJoin(own, next, answers) {
			break
		}
		isMember = isMember || slices.Contains(next.members, m.config.Address)
		if !isMember && !isAbsent && len(heard) > 1 && polls > 0 {
			err := m.askToJoin(v.members)
			if rpc.CodeOf(err) == rpc.Conflict {
				sayFull.Do(func() { slog.Warn("waiting for a place among the coordinators", "reason", err) })
			} else if err != nil {
				return verdict{}, err
			}
		}
	}
	return verdict{}, context.Cause(m.ctx)
}

func (m *Member) setAwaited(addresses []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.awaited = addresses
}

func (m *Member) knownSeeds() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.seeds
}

// An answer is a member's to a poll.
type answer struct {
	standing
	Address string `json:"address"` // its own, which need not be the one that reached it
	Era     int64  `json:"era"`
	Proven  bool   `json:"proven"` // see contest.go
	Mark    Mark   `json:"mark"`   // see history.go
	// LeadsAlone says that it leads with no log, and so has no standing.
	LeadsAlone bool `json:"leads_alone"`
	// Running says that it has passed the gate, and that its disk takes writes.
	Running bool `json:"running"`
	// Disk says why it has no room to lead, if that is so.
	Disk string `json:"disk,omitempty"`
	// Absent is the address of the absent member, if its state names one.
	Absent string `json:"absent,omitempty"`
}

// poll returns the answers that members of this era give in time, under their own addresses.
func (m *Member) poll(ctx context.Context, addresses []string) map[string]answer {
	ctx, cancel := context.WithTimeout(ctx, 2*electionTimeout)
	defer cancel()
	answers := map[string]answer{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, address := range addresses {
		if address == m.config.Address {
			continue
		}
		calls.Go(func() {
			a, err := askStanding.Call(ctx, m.client(address), m.config.Address)
			switch {
			case err == nil && a.Era == m.era:
				mu.Lock()
				defer mu.Unlock()
				answers[a.Address] = a
			case err == nil && a.Era > m.era:
				m.meetLaterEra(ctx, address, a)
			case m.config.Unanswered != nil:
				m.config.Unanswered(address)
			}
		})
	}
	calls.Wait()
	return answers
}

// answerPoll also tells a member with an empty disk whom to ask.
func (m *Member) answerPoll(_ context.Context, from string) (a answer, err error) {
	if m.reopenForNewEra() {
		return a, errSilent
	}
	m.addSeeds(from)
	log := m.log.Load()
	a = answer{Address: m.config.Address, Era: m.era, Proven: m.isProven()}
	if t := m.term.Load(); log == nil || log.isSuperseded { // its indexes are not the group's
		a.LeadsAlone = t != nil && t.raft == nil
		return a, nil
	}
	a.standing, err = log.standing(m.state.position())
	a.Running, a.Absent, a.Disk = m.raft.Load() != nil && !m.isSilent(), m.absent(), m.lackOfRoom()
	if err == nil {
		a.Mark, err = store.Read(m.state.file(), lastMark)
	}
	return a, err
}

func (m *Member) addSeeds(addresses ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.seeds = union(m.seeds, addresses)
}
