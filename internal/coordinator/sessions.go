package coordinator

import (
	"context"
	"maps"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// sessionTimeout is how long after its last call a prompt or editor counts as
// gone. A living one calls at least once in each api.WatchPeriod.
const sessionTimeout = 8 * time.Second

// A holder owns holds and breakpoints: a user, perhaps through a prompt or editor.
type holder struct {
	user    string
	session string // empty for one-shot commands
}

func (c caller) holder() holder { return holder{c.Name, c.session} }

func holderOf(intent hostapi.Intent) holder { return holder{intent.Owner, intent.Session} }

// sessions remembers when each prompt or editor last called.
type sessions struct {
	mu       sync.Mutex
	lastCall map[holder]time.Time
}

func (s *sessions) touch(who holder) {
	if who.session == "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lastCall == nil {
		s.lastCall = map[holder]time.Time{}
	}
	s.lastCall[who] = time.Now()
}

// takeExpired forgets the sessions that have gone quiet, and returns them.
func (s *sessions) takeExpired() map[holder]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	expired := map[holder]bool{}
	maps.DeleteFunc(s.lastCall, func(who holder, at time.Time) bool {
		if time.Since(at) > sessionTimeout {
			expired[who] = true
		}
		return expired[who]
	})
	return expired
}

func (c *coordinator) expireSessions(ctx context.Context) error {
	expired := c.sessions.takeExpired()
	if len(expired) == 0 {
		return nil
	}
	return c.evict(ctx, "its prompt or editor went away", func(who holder) bool { return expired[who] })
}

func (c *coordinator) endSession(ctx context.Context, _ api.None) (api.None, error) {
	ending := callerOf(ctx).holder()
	if ending.session == "" {
		return api.None{}, nil
	}
	return api.None{}, c.evict(ctx, "its prompt or editor was closed", func(who holder) bool { return who == ending })
}

// evict removes the breakpoints of some holders, and then their holds.
func (c *coordinator) evict(ctx context.Context, why string, match func(holder) bool) error {
	_, _, err := c.removeBreakpoints(func(_ int, intent hostapi.Intent) bool { return match(holderOf(intent)) })
	c.dropHolds(ctx, why, func(h hold) bool { return match(h.holder) })
	return err
}
