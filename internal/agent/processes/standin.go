package processes

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

const (
	// standInPoll is also the head start of an agent that the watchdog restarts.
	standInPoll = 50 * time.Millisecond
	// armingPatience is how long after an agent's end a Go program waits for the next, which alone can arm it.
	armingPatience = 5 * time.Second
)

// StandIn follows the members' execs from an agent's end until the next one comes, or no member is left.
// So their commands do not wait for an agent, and have the fleet's clock.
func StandIn(runDir string) error {
	dir := members.RunDir(runDir)
	s := &standIn{patientUntil: time.Now().Add(armingPatience)}
	s.Keeper = &Keeper{config: Config{Dir: dir, Members: new(members.Table)}}
	records, err := dir.Records()
	for _, record := range records {
		s.list(&members.Member{Record: record})
	}
	for runningFor := 0; runningFor < 2; runningFor++ { // a frozen thread cannot be followed, and its thaw takes a moment
		if time.Sleep(standInPoll); err != nil || !s.isNeeded() {
			return err
		}
		if clock.IsStill(dir.ClockPage()) {
			runningFor = -1
		}
	}
	if err := s.open(); err != nil {
		return err
	}
	ctx, end := context.WithCancel(context.Background())
	go func() {
		defer end()
		for s.isNeeded() {
			time.Sleep(standInPoll)
		}
	}()
	s.launcher.ServeExecs(ctx)
	return nil
}

// A standIn is launch.Hooks with no agent around it.
type standIn struct {
	launchHooks
	tagKey       token.TagKey
	patientUntil time.Time
	uncounted    []members.Record // see dropEnded
	prepared     sync.Map         // of *members.Member, by proc.ID
	started      sync.Map         // of *members.Member
}

func (s *standIn) open() (err error) {
	dir := s.config.Dir
	s.launcher = &launch.Server{Hooks: s, Dir: string(dir)}
	if s.config.Page, err = clock.BorrowPage(dir.ClockPage()); err != nil {
		return err
	}
	if s.config.Counters, err = trap.OpenCounters(dir.Counters()); err != nil {
		return err
	}
	if s.launcher.Gate, err = family.Open(dir.Gate()); err != nil {
		return err
	}
	s.tagKey = orders.LastTagKey(dir)
	return nil
}

func (s *standIn) list(m *members.Member) {
	s.config.Members.Edit(func(list []*members.Member) []*members.Member { return append(list, m) })
}

// isNeeded also forgets the commands that have ended. They were never armed, so their files have no hits.
func (s *standIn) isNeeded() bool {
	if clock.HasAgent(s.config.Dir.ClockPage()) {
		return false
	}
	for key := range s.started.Range {
		if m := key.(*members.Member); !m.ID.Alive() {
			s.dropEnded(m.Record)
			s.started.Delete(m)
			s.config.Members.Edit(func(list []*members.Member) []*members.Member {
				return slices.DeleteFunc(list, func(other *members.Member) bool { return other == m })
			})
		}
	}
	return s.config.Members.Find(func(m *members.Member) bool { return m.ID.Alive() }) != nil
}

// dropEnded leaves one record for all of a group's programs that ran unarmed, so that the next agent counts them.
func (s *standIn) dropEnded(ended members.Record) {
	if ended.StartedUnarmed {
		i := slices.IndexFunc(s.uncounted, func(kept members.Record) bool { return kept.Group == ended.Group })
		if i < 0 {
			s.uncounted = append(s.uncounted, ended)
			return
		}
		s.uncounted[i].OthersUnarmed++
		s.config.Dir.Save(s.uncounted[i])
	}
	s.config.Dir.Drop(ended.Incarnation)
}

func (s *standIn) Prepare(_ context.Context, p launch.Process, t *tracee.Tracee) error {
	m, err := s.install(p, t, s.tagKey)
	if err == nil {
		s.prepared.Store(p.ID, m)
	}
	return err
}

func (s *standIn) Release(ctx context.Context, p launch.Process) (mayRun bool) {
	prepared, _ := s.prepared.LoadAndDelete(p.ID)
	m := prepared.(*members.Member)
	if m.Traps != nil {
		_ = m.Traps.Close() // nothing was armed
		m.StartedUnarmed = true
		notify.Sleep(ctx, time.Until(s.patientUntil))
	}
	// A new agent reads the records only once it has the page. If it has that already, it starts the program afresh.
	if s.config.Dir.Save(m.Record); clock.HasAgent(s.config.Dir.ClockPage()) {
		s.config.Dir.Drop(m.Incarnation)
		return false
	}
	s.list(m)
	s.started.Store(m, nil)
	return true
}

func (s *standIn) Started(launch.Process) {}
