package pauses

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/hostapi"
)

// sessionTimeout is how long after its last call a prompt or editor counts as
// gone. A living one calls at least once in each api.WatchPeriod.
const sessionTimeout = 8 * time.Second

// longestStall is how long the coordinator may stand still before a living session could look gone.
const longestStall = sessionTimeout - api.WatchPeriod - 2*time.Second

const wentAway = "its prompt or editor went away"

// Sessions remembers when each prompt or editor last called.
type Sessions struct {
	mu       sync.Mutex
	lastCall map[floor.Holder]time.Time
	lastWork map[string]time.Time // by user; see NoteWork
	looked   time.Time            // for those that have gone quiet
}

func (s *Sessions) Touch(who floor.Holder) {
	if who.Session == "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lastCall == nil {
		s.lastCall = map[floor.Holder]time.Time{}
	}
	s.lastCall[who] = time.Now()
}

// isLive reports whether a session has called as lately as a living one does. A one-shot command's hold has only its own time limit.
func (s *Sessions) isLive(who floor.Holder) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return who.Session == "" || time.Since(s.lastCall[who]) < api.WatchPeriod+time.Second
}

// recentTime is how long a user counts as sharing the fleet after their last work.
const recentTime = time.Hour

// NoteWork notes a call that a person asks for, unlike those with which a client follows the fleet.
func (c *Service) NoteWork(user string) {
	c.Floor.Tell(floor.Active{User: user})
	s := &c.Sessions
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lastWork == nil {
		s.lastWork = map[string]time.Time{}
	}
	s.lastWork[user] = time.Now()
}

// Users names those who have a breakpoint, a prompt or an editor, or have lately done some work.
func (c *Service) Users() []string {
	users, s := c.expectingHits(), &c.Sessions
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.lastWork, func(_ string, at time.Time) bool { return time.Since(at) > recentTime })
	users = slices.AppendSeq(users, maps.Keys(s.lastWork))
	for who := range s.lastCall {
		users = append(users, who.User)
	}
	slices.Sort(users)
	return slices.Compact(users)
}

// expect starts the time of a session that has not called this coordinator.
func (s *Sessions) expect(who floor.Holder) {
	s.mu.Lock()
	_, known := s.lastCall[who]
	s.mu.Unlock()
	if !known {
		s.Touch(who)
	}
}

// takeExpired forgets the sessions that have gone quiet, and returns them.
func (s *Sessions) takeExpired() map[floor.Holder]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Sub(s.looked) > longestStall && !s.looked.IsZero() { // the silence was not theirs
		for who := range s.lastCall {
			s.lastCall[who] = now
		}
	}
	s.looked = now
	expired := map[floor.Holder]bool{}
	maps.DeleteFunc(s.lastCall, func(who floor.Holder, at time.Time) bool {
		if now.Sub(at) > sessionTimeout {
			expired[who] = true
		}
		return expired[who]
	})
	return expired
}

func (c *Service) ExpireSessions(ctx context.Context) {
	for _, intent := range c.Orders.Get().Intents.ByID { // an agent may bring one at any time
		c.Sessions.expect(access.HolderOf(intent))
	}
	if expired := c.Sessions.takeExpired(); len(expired) > 0 {
		c.Evict(ctx, floor.Evict{Why: wentAway, Vanished: true, Match: func(who floor.Holder) bool { return expired[who] }})
	}
}

func (c *Service) EndSession(ctx context.Context, request api.EndSessionRequest) (api.None, error) {
	why := "its prompt or editor was closed"
	if request.Vanished {
		why = wentAway
	}
	if ending := access.CallerOf(ctx).Holder(); ending.Session != "" {
		c.Evict(ctx, floor.Evict{Why: why, Vanished: request.Vanished, Match: func(who floor.Holder) bool { return who == ending }})
	}
	return api.None{}, nil
}

// Evict removes the breakpoints of some holders, and then their holds and their jobs.
func (c *Service) Evict(ctx context.Context, eviction floor.Evict) {
	removed, _ := c.Breakpoints.RemoveBreakpoints(func(_ int, intent hostapi.Intent) bool { return eviction.Match(access.HolderOf(intent)) })
	for _, id := range removed.IDs() {
		if eviction.Vanished {
			c.Audit.Post(removed.ByID[id].Owner, "breakpoint removed", fmt.Sprintf("%d: %s", id, eviction.Why))
		}
	}
	c.Clock.AwaitRunning(ctx, c.Floor.Tell(eviction).Resumed)
	c.StoreHolds()
}
