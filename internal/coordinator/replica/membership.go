package replica

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/raft"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
)

// joinLimit is how long a member that has never voted may be silent. The others' next starts would wait for it.
const joinLimit = 10 * electionTimeout

var errNotLeading = rpc.Errorf(rpc.Unavailable, "this coordinator does not lead")

// askToJoin asks each member in turn, since only the leader can agree. It fails only if the leader refuses:
// for good with rpc.Invalid, or for now with rpc.Conflict.
func (m *Member) askToJoin(members []string) error {
	if len(m.config.Seeds) == 0 && m.state.position().Index > 0 {
		return rpc.Errorf(rpc.Invalid, "the fleet's coordinators are %s, and %s is not one; to add it, use --join with a ticket from `lull invite --coordinator`",
			strings.Join(members, ", "), m.config.Address)
	}
	for _, address := range union(members, m.knownSeeds()) {
		ctx, cancel := context.WithTimeout(m.ctx, 2*electionTimeout)
		_, err := admit.Call(ctx, m.client(address), m.config.Address)
		cancel()
		if code := rpc.CodeOf(err); err == nil || code == rpc.Invalid || code == rpc.Conflict {
			return err
		}
	}
	return nil
}

// pollWhileLeaderless does a leader's part in telling a member with an empty disk where the others are.
// It also asks for a place again, if the leader has dropped this member while it was joining.
func (m *Member) pollWhileLeaderless() {
	for notify.Sleep(m.ctx, electionTimeout); m.ctx.Err() == nil; notify.Sleep(m.ctx, electionTimeout) {
		if m.Leader() != "" {
			continue
		}
		self, answers := m.config.Address, m.poll(m.ctx, union(m.expected(), m.knownSeeds()))
		own, err := m.log.Load().standing(m.state.position())
		heard, isAbsent := map[string]standing{self: own}, false
		for address, a := range answers {
			heard[address], isAbsent = a.standing, isAbsent || a.Absent == self
		}
		v := judge(self, heard)
		if err != nil || len(heard) == 1 || isAbsent || m.Leader() != "" || m.abandonJoin(own, v, answers) || slices.Contains(v.members, self) {
			continue
		}
		if err := m.askToJoin(v.members); rpc.CodeOf(err) == rpc.Invalid {
			m.stop(err)
		}
	}
}

// abandonJoin stops a member that has a part of a log, but no vote, if its leader has gone on alone since. It then joins with an empty disk.
func (m *Member) abandonJoin(own standing, v verdict, answers map[string]answer) (abandoned bool) {
	for address, a := range answers {
		if a.LeadsAlone && own.Last.Index > 0 && !slices.Contains(v.voters, m.config.Address) {
			m.giveWay(m.era, address)
			return true
		}
	}
	return false
}

func (m *Member) isPaused() bool { return m.config.IsPaused != nil && m.config.IsPaused() }

// admit adds a member, which has no vote until it has caught up.
func (m *Member) admit(ctx context.Context, address string) (api.None, error) {
	t := m.term.Load()
	if t == nil {
		return api.None{}, errNotLeading
	}
	t.changing.Lock()
	defer t.changing.Unlock()
	members := m.Addresses()
	if slices.Contains(members, address) {
		return api.None{}, nil
	}
	if len(members) >= MaxMembers {
		return api.None{}, m.refuseFourth(members)
	}
	ctx, cancel := context.WithTimeout(ctx, joinLimit)
	defer cancel()
	fresh := m.dial(address) // an older connection may yet fail for a cut that is over
	defer fresh.Close()
	a, err := askStanding.Call(ctx, fresh, m.config.Address)
	if ctx.Err() != nil { // it may only be slow, and asks again
		return api.None{}, ctx.Err()
	}
	if err == nil && a.Address != address {
		err = fmt.Errorf("from there, that address leads to the coordinator %s", a.Address)
	}
	if err != nil {
		return api.None{}, rpc.Errorf(rpc.Invalid, "the leading coordinator cannot reach this one at %s (%v); check --listen and --advertise", address, err)
	}
	if t.raft == nil {
		return api.None{}, t.makeRoom(address, a)
	}
	slog.Info("a coordinator is joining", "address", address)
	return api.None{}, t.await(func() error {
		return t.raft.AddNonvoter(raft.ServerID(address), raft.ServerAddress(address), 0, 0).Error()
	})
}

// makeRoom ends a lone term, so that the next one has a log. The newcomer asks again.
func (t *Term) makeRoom(address string, newcomer answer) error {
	if t.member.isPaused() {
		return rpc.Errorf(rpc.Conflict, "the fleet is paused, and its second coordinator joins once it runs again")
	}
	if prepare := t.member.config.BeforeCompany; prepare != nil {
		if err := prepare(); err != nil {
			return err
		}
	}
	if newcomer.Last.Index == 0 { // see abandonJoin
		slog.Info("a second coordinator is joining, so this one starts the replicated log", "address", address)
		t.member.hasCompany.Store(true)
		t.end()
	}
	return errNotLeading
}

// refuseFourth has a newcomer wait if a member is not ready, since one that stays silent loses its place after absenceLimit.
func (m *Member) refuseFourth(members []string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, address := range members {
		if address != m.config.Address && !m.answers[address].Running {
			return rpc.Errorf(rpc.Conflict, "%s keeps its place until it has been silent for %v, or `lull forget %[1]s` is run", address, absenceLimit)
		}
	}
	return rpc.Errorf(rpc.Invalid, "the fleet has %d coordinators (%s), which is the limit; to replace one, first run `lull forget ADDRESS`",
		MaxMembers, strings.Join(members, ", "))
}

// watchMembers polls the others. It gives a vote to one that has caught up, and takes it from one that stays silent.
func (t *Term) watchMembers() {
	m := t.member
	lastHeard, lastCompany := map[string]time.Time{}, time.Now()
	// Under steady load a slower member is always an entry behind, so one that is joining must only reach a recent index.
	var recent uint64
	var recentAt time.Time
	m.setAnswers(nil)
	for ; t.Ctx.Err() == nil; notify.SleepToBeat(t.Ctx, pollPeriod) {
		members, wanted := m.configuration(), m.state.position().Index
		if time.Since(recentAt) > joinLimit {
			recent, recentAt = wanted, time.Now()
		}
		answers := m.poll(t.Ctx, m.expected())
		absent, isFull := m.absent(), len(voters(members)) == MaxMembers
		if _, isBack := answers[absent]; isFull {
			_ = t.endAbsence(absent) // it fails only with the term
		} else if isBack {
			_, _ = m.admit(t.Ctx, absent) // or else at the next poll
		}
		if len(answers) > 0 {
			lastCompany = time.Now()
		}
		if len(m.expected()) == 1 && time.Since(lastCompany) > joinLimit && !m.isPaused() {
			slog.Info("no other coordinator has joined, so this one goes on without the replicated log")
			t.DB.Settle()
			m.stop(ErrReopen)
		}
		for _, server := range members.Servers {
			address := string(server.Address)
			a, answered := answers[address]
			if answered || address == m.config.Address || lastHeard[address].IsZero() {
				lastHeard[address] = time.Now()
			}
			keepsUp := a.Running && a.Last.Index >= recent && a.Applied >= m.state.position().MembersIndex
			a.Running = keepsUp && a.Last.Index >= wanted
			answers[address] = a
			switch {
			case isFull && time.Since(lastHeard[address]) > absenceLimit:
				_ = t.excuse(address) // or else after another absenceLimit
				delete(lastHeard, address)
			case server.Suffrage == raft.Voter:
			case keepsUp:
				slog.Info("a coordinator has caught up, and votes", "address", address)
				_ = t.change(func() raft.Future { return t.raft.AddVoter(server.ID, server.Address, 0, 0) }) // it fails only with the term
			case time.Since(lastHeard[address]) > joinLimit:
				slog.Warn("a coordinator fell silent while it was joining, and is dropped", "address", address)
				_ = t.change(func() raft.Future { return t.raft.RemoveServer(server.ID, 0, 0) })
				delete(lastHeard, address)
			}
		}
		m.setAnswers(answers)
	}
}

func (m *Member) setAnswers(answers map[string]answer) {
	m.mu.Lock()
	m.answers = answers
	m.mu.Unlock()
	m.Changed.Broadcast()
}

func (t *Term) change(begin func() raft.Future) error {
	t.changing.Lock()
	defer t.changing.Unlock()
	return t.await(func() error { return begin().Error() })
}

// Addresses returns those of all members, even one that is absent.
func (t *Term) Addresses() []string { return t.member.expected() }

// Coordinators describes the members. It asks again those that were ready, since one may have restarted a moment ago.
func (t *Term) Coordinators(ctx context.Context) (all []api.Coordinator) {
	m := t.member
	at := m.state.position()
	voting := voters(at.Members)
	m.mu.Lock()
	voting = slices.DeleteFunc(voting, func(address string) bool { return !m.answers[address].Running })
	m.mu.Unlock()
	answers := m.poll(ctx, voting)
	for _, address := range m.expected() {
		leads, a := address == m.config.Address, answers[address]
		if leads {
			a.Disk = m.lackOfRoom()
		}
		all = append(all, api.Coordinator{Address: address, Disk: a.Disk, Leader: leads, Ready: leads || a.Running && a.Applied >= at.MembersIndex})
	}
	return all
}

// Forget removes a member that will not return.
func (t *Term) Forget(ctx context.Context, address string) error {
	m := t.member
	if !slices.Contains(m.expected(), address) {
		return rpc.Errorf(rpc.NotFound, "no coordinator has the address %.80q; they are %s", address, strings.Join(m.expected(), ", "))
	}
	_, answered := m.poll(ctx, []string{address})[address]
	if answered || address == m.config.Address {
		return rpc.Errorf(rpc.Conflict, "the coordinator at %s still answers; stop it first", address)
	}
	isOfThree, err := store.Read(t.DB, IsFoundedAsThree)
	if voting := voters(m.configuration()); isOfThree && len(voting) == 2 && slices.Contains(voting, address) {
		return rpc.Errorf(rpc.Conflict, "that would leave one coordinator, and the fleet was founded as three; if the others are lost for good, start it with --alone")
	}
	if err == nil {
		err = t.change(func() raft.Future { return t.raft.RemoveServer(raft.ServerID(address), 0, 0) })
	}
	if err != nil {
		return err
	}
	return t.endAbsence(address)
}
