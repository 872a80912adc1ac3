package mcp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

const usualWait, longestWait = 30, 600 // seconds

// longestStopping bounds the wait for the hosts to stop, once a stop is listed.
const longestStopping = 10 * time.Second

// A follower says how far the agent has been told of one breakpoint's hits.
type follower struct {
	mu       sync.Mutex // held during a wait
	cursor   api.Cursor
	seen     map[string]bool // a coordinator that was restored lists hits again
	unlisted []api.Hit       // which did not fit the last answer
	isQueued bool            // a stop that was listed waits behind another user's
	stops    []api.Hit       // which were listed, and may yet have their turn
}

// followerOf fails for a breakpoint that is not the agent's, which an administrator's ticket would otherwise let it clear.
func (a *agent) followerOf(breakpoint int) (*follower, error) {
	f, isOwn := a.followers.Load(breakpoint)
	if !isOwn {
		return nil, fmt.Errorf("you have not set a breakpoint %d", breakpoint)
	}
	return f.(*follower), nil
}

// take adds a page's new hits to the unlisted ones.
func (f *follower) take(page api.HitList) {
	f.cursor = page.Next
	for _, hit := range page.Hits {
		if !f.seen[hit.ID] {
			f.seen[hit.ID], f.unlisted = true, append(f.unlisted, hit)
		}
	}
}

// explainNoHit tells a breakpoint's problems, so that one which is not armed is not taken for one that was never reached.
func (u use) explainNoHit(id, seconds int) error {
	list, err := api.GetBreakpoints.Call(u.ctx, u.fleet, api.None{})
	u.out.Linef("No new hit in %d s. Send a request that reaches it, or see whether list_breakpoints still has it.", seconds)
	for _, b := range list.Breakpoints {
		if b.ID == id && len(render.Problems(b)) > 0 {
			u.out.Breakpoint(b)
		}
	}
	return err
}

func (a *agent) waitForHit(u use, in waitInput) error {
	if in.Seconds < 0 || in.Seconds > longestWait {
		return fmt.Errorf("seconds is from 1 to %d", longestWait)
	}
	f, err := a.followerOf(in.Breakpoint)
	if err != nil {
		return err
	}
	seconds := cmp.Or(in.Seconds, usualWait)
	ctx, cancel := context.WithTimeout(u.ctx, time.Duration(seconds)*time.Second)
	defer cancel()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isQueued {
		return a.awaitTurn(ctx, u, f, func(state api.FleetState) bool { return a.isAtOwnHit(u, state) || state.Queued == 0 && !state.Stopping })
	}
	if len(f.stops) > 0 {
		if state, err := u.session.State(u.ctx); err == nil { // or else the next call asks again
			a.tellLetGo(u, f, state)
		}
	}
	request := func(wait bool) api.HitsRequest {
		return api.HitsRequest{After: f.cursor, Breakpoint: in.Breakpoint, Undecided: true, Wait: wait}
	}
	for len(f.unlisted) == 0 {
		page, err := client.Retry(ctx, u.fleet, api.GetHits, request(true))
		if err != nil {
			break
		}
		f.take(page)
	}
	// Only a call that does not wait says which hits may be missing. It also tells a time-out from a failure.
	page, err := api.GetHits.Call(u.ctx, u.fleet, request(false))
	if err != nil {
		return err
	}
	if u.writeGaps(page); countFitting(f.unlisted) == len(f.unlisted) {
		f.take(page)
	}
	if len(f.unlisted) == 0 {
		return u.explainNoHit(in.Breakpoint, seconds)
	}
	hits := f.unlisted[:countFitting(f.unlisted)]
	f.unlisted = f.unlisted[len(hits):]
	if u.out.Hits(hits); len(f.unlisted) > 0 {
		u.out.Linef("More hits wait. Call wait_for_hit again for them.")
	}
	stops := slices.DeleteFunc(slices.Clone(hits), func(hit api.Hit) bool { return hit.Kind != api.HitStop || hit.LetGo })
	if len(stops) == 0 {
		return nil
	}
	f.stops = append(f.stops, stops...)
	// A stop is listed before every host has stopped, and so before it can be stepped.
	stopping, cancel := context.WithTimeout(u.ctx, longestStopping)
	defer cancel()
	if err := a.awaitTurn(stopping, u, f, func(state api.FleetState) bool { return !state.Stopping }); err != nil {
		u.out.Linef("Whether the fleet is stopped is not known: %v", err)
	}
	return nil
}

// awaitTurn waits for some state or the end of ctx, and says what has become of a stop that was listed.
func (a *agent) awaitTurn(ctx context.Context, u use, f *follower, isWanted func(api.FleetState) bool) error {
	state, err := u.awaitState(ctx, isWanted)
	if err != nil {
		state, err = u.session.State(u.ctx)
	}
	if f.isQueued = err != nil || !a.isAtOwnHit(u, state) && (state.Queued > 0 || state.Stopping); err != nil {
		return err
	}
	if a.writeState(u, state); f.isQueued {
		u.out.Linef("Your stop waits for its turn. Call wait_for_hit again.")
	}
	a.tellLetGo(u, f, state)
	return nil
}

// tellLetGo names the listed stops that are over, and that the agent was never shown. The state must be newer than their listing.
func (a *agent) tellLetGo(u use, f *follower, state api.FleetState) {
	if state.Queued > 0 || state.Stopping {
		return
	}
	a.showing.Lock()
	defer a.showing.Unlock()
	f.stops = slices.DeleteFunc(f.stops, func(stop api.Hit) bool {
		isOver := state.Hit == nil || state.Hit.ID != stop.ID
		if isOver && u.session.Tells(stop) {
			u.out.Linef("Your stop %s was let go before it could be shown here, so it cannot be stepped.", stop.ID)
		}
		return isOver
	})
}

// countFitting returns how many of the first hits fit an answer, beside its notes. One always does.
func countFitting(hits []api.Hit) int {
	const roomForNotes = longestAnswer / 10
	var text strings.Builder
	out := render.New(&text, false)
	for i, hit := range hits {
		if out.Hit(hit); text.Len() > longestAnswer-roomForNotes {
			return max(i, 1)
		}
	}
	return len(hits)
}

func listHits(u use, in hitsInput) error {
	if in.Last < 0 {
		return errors.New("last is a number from 1")
	}
	request := api.HitsRequest{Back: true, Latest: cmp.Or(in.Last, usualHits), Breakpoint: in.Breakpoint, Mine: in.Mine, Undecided: true}
	return show(u, api.GetHits, request, func(list api.HitList) {
		newest := list.Hits[:countFitting(list.Hits)]
		if u.writeGaps(list); len(newest) < len(list.Hits) {
			u.out.Linef("Note: %d older hits do not fit this answer.", len(list.Hits)-len(newest))
		}
		slices.Reverse(newest)
		u.out.Hits(newest)
	})
}

// writeGaps says which hits a list may lack.
func (u use) writeGaps(list api.HitList) {
	for _, note := range append(list.Notes, list.Incomplete) {
		if note != "" {
			u.out.Linef("Note: %s.", note)
		}
	}
}
