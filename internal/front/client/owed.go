package client

import (
	"context"
	"slices"

	"lull.example/lull/internal/api"
)

// A breakpoint with --times is cleared once its last hit is listed, which may be before that
// has stopped the fleet or come through Hits. So only the list says that nothing more will come.

// debts follows the list of hits a second time, and only when asked.
type debts struct {
	sieve   *sieve
	after   api.Cursor
	owed    []string
	settled map[string]bool // by Shows and Tells
}

func newDebts(past api.HitList) debts {
	d := debts{sieve: newSieve(rememberedHits), after: past.Next, settled: map[string]bool{}}
	d.sieve.pass(past, func(api.Hit) {})
	return d
}

func isAwaited(hit api.Hit) bool {
	return hit.Kind == api.HitStop || hit.Kind == api.HitSnapshot
}

// Owes reports whether a stop or snapshot of the user's has been listed, and has yet
// to be shown or to come through Hits. It is for the goroutine that calls Shows and Tells.
func (s *Session) Owes(ctx context.Context) (bool, error) {
	d := &s.debts
	for more := true; more; {
		page, err := api.GetHits.Call(ctx, s.Client, d.sieve.ask(api.HitsRequest{After: d.after, Mine: true}))
		if err != nil {
			return false, err
		}
		d.sieve.pass(page, func(hit api.Hit) {
			if isAwaited(hit) {
				d.owed = append(d.owed, hit.ID)
			}
		})
		d.after, more = page.Next, page.More
	}
	d.owed = slices.DeleteFunc(d.owed, func(id string) bool { return d.settled[id] })
	return len(d.owed) > 0, nil
}
