package client

import (
	"context"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// A call that sets a breakpoint may take effect and lose its reply, as in an election.
// The user is told that it failed, so the session clears that breakpoint.
// A restore may bring back a breakpoint that the session has cleared, so that is cleared again.

// settings has what came of a session's calls that set or clear breakpoints.
type settings struct {
	mu         sync.Mutex // held during each call
	confirmed  map[int]bool
	cleared    map[int]bool
	doubtful   map[string]bool // by location
	hasDoubted chan struct{}
}

// Break sets a breakpoint. If that fails, the fleet is left without it as soon as a coordinator answers.
func (s *Session) Break(ctx context.Context, spec api.BreakpointSpec) (api.Breakpoint, error) {
	s.settings.mu.Lock()
	defer s.settings.mu.Unlock()
	set, err := api.Break.Call(ctx, s.Client, spec)
	if err == nil {
		s.settings.confirmed[set.ID] = true
		delete(s.settings.cleared, set.ID) // in case a restored coordinator gives a number again
	} else if rpc.CodeOf(err) == rpc.Unavailable || ctx.Err() != nil {
		s.settings.doubtful[spec.Location] = true
		signal(s.settings.hasDoubted)
	}
	return set, err
}

// Change edits a breakpoint. The caller tells of the hits that are RuledOut, so they are no news to Tells.
func (s *Session) Change(ctx context.Context, request api.ChangeRequest) (api.Breakpoint, error) {
	set, err := api.Change.Call(ctx, s.Client, request)
	for _, hit := range set.RuledOut {
		s.Shows(&hit)
	}
	return set, err
}

// Clear clears breakpoints. The session's own stay cleared after a restore.
func (s *Session) Clear(ctx context.Context, request api.ClearRequest) (api.BreakpointList, error) {
	s.settings.mu.Lock()
	defer s.settings.mu.Unlock()
	list, err := api.Clear.Call(ctx, s.Client, request)
	for _, b := range list.Breakpoints {
		s.settings.cleared[b.ID] = true
	}
	return list, err
}

// ClearLater clears one of the session's breakpoints as soon as a coordinator answers.
func (s *Session) ClearLater(id int) {
	s.settings.mu.Lock()
	defer s.settings.mu.Unlock()
	s.settings.cleared[id] = true
	signal(s.settings.hasDoubted)
}

func (s *Session) clearStrays(ctx context.Context) {
	for {
		select {
		case <-s.settings.hasDoubted:
			for s.clearUnconfirmed(ctx) != nil && rest(ctx) {
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *Session) clearUnconfirmed(ctx context.Context) error {
	s.settings.mu.Lock()
	defer s.settings.mu.Unlock()
	if len(s.settings.doubtful)+len(s.settings.cleared) == 0 {
		return nil
	}
	list, err := api.GetBreakpoints.Call(ctx, s.Client, api.None{})
	if err != nil {
		return err
	}
	for _, b := range list.Breakpoints {
		if b.InSession && (s.settings.cleared[b.ID] || s.settings.doubtful[b.Location] && !s.settings.confirmed[b.ID]) {
			if _, err := api.Clear.Call(ctx, s.Client, api.ClearRequest{ID: b.ID}); err != nil && rpc.CodeOf(err) != rpc.NotFound {
				return err
			}
		}
	}
	clear(s.settings.doubtful)
	return nil
}
