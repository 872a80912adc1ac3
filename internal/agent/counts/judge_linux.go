package counts

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"slices"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

func (t *Table) specOf(id int, intent hostapi.Intent) Spec {
	key := fnv.New64a()
	fmt.Fprintln(key, t.config.Orders.Get().Fleet, id, intent.Owner, intent.Expires.UnixMilli())
	return Spec{Breakpoint: id, Key: key.Sum64()>>11 | 1, HitCondition: cmp.Or(intent.HitCondition, everyPass), Times: intent.Times, Revision: intent.Revision}
}

// CounterFor returns the counter in which a member counts a breakpoint's passes, or nil.
// It cannot if some of the condition, or whose request it is, is tested afterwards.
func (t *Table) CounterFor(id int, intent hostapi.Intent, plan *hostapi.Plan) (*trap.Counter, error) {
	if !intent.Counts() {
		return nil, nil
	}
	c, err := t.get(t.specOf(id, intent))
	if err != nil {
		return nil, err
	}
	if c.arm(); plan.AgentTests || intent.Selects() {
		return nil, nil
	}
	return c.Counter, nil
}

// Unnumbered marks a pass that is to be numbered once it reaches the outbox.
func (t *Table) Unnumbered(intent hostapi.Intent, record *hostapi.HitRecord) {
	spec := t.specOf(record.Breakpoint, intent)
	record.HitCondition, record.Waits = spec.HitCondition, hitlog.Place{Key: spec.Key, Times: spec.Times, IsKeyed: record.Waits.IsKeyed}
}

// Judge numbers a pass that has met its condition, and waits for its verdict until ctx ends. If that
// stays unknown the record AwaitsVerdict, and the outbox keeps it apart until it is known to be a hit.
// Number takes the pass's number from a counter, or recalls it. Placed is called once the pass has that.
func (t *Table) Judge(ctx context.Context, intent hostapi.Intent, record *hostapi.HitRecord, number func(*trap.Counter) uint64, placed func()) pass.Answer {
	t.Unnumbered(intent, record)
	c, err := t.get(t.specOf(record.Breakpoint, intent))
	if err != nil {
		placed()
		record.GiveUpVerdict()
		return pass.Yes
	}
	c.place(record, number)
	answer := c.decide(record)
	if placed(); answer != pass.Unknown || ctx.Err() != nil {
		return answer
	}
	c.awaited.Add(1)
	defer c.awaited.Add(-1)
	defer c.withdraw(record.ID) // or else the record that is still to be made would not be stored with its number
	_ = t.changed.Until(ctx, func() bool {
		answer = c.decide(record)
		if answer == pass.Unknown && !c.stalled.Load() {
			c.offerUndecided(*record, true)
			return false
		}
		return true
	})
	return answer
}

// A placing is a pass as it was before it took a place in the counter.
type placing struct {
	id   string
	from hitlog.Place
}

// place gives a pass its place in the counter. It is the same each time, since a failed write makes some passes come twice.
func (c *count) place(record *hostapi.HitRecord, number func(*trap.Counter) uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := placing{record.ID, record.Waits}
	place, found := c.places.get(key)
	switch {
	case found:
	case record.Waits.IsKeyed:
		place = c.account.PlaceKeyed(func() uint64 { return number(c.Counter) })
	default:
		place = number(c.Counter)
	}
	c.places.put(key, place)
	record.Waits.Epoch, record.Waits.Pass = c.Epoch.Load(), place
}

func nextPlace(c *trap.Counter) uint64 { return c.Passes.Add(1) }

// verdictAt returns the verdict of a place in this counter or an earlier one, and its number in the fleet if that is known.
func (c *count) verdictAt(place hitlog.Place) (hitcount.Verdict, uint64) {
	switch place.Epoch {
	case 0:
		return hitcount.Void, 0
	case c.Epoch.Load():
		return c.account.Verdict(place.Pass)
	}
	if past := c.pastOf(place.Epoch); past != nil {
		test, _ := c.spec.Load().test() // get has checked it
		return past.Verdict(test, place.Pass)
	}
	return hitcount.Undecided, 0
}

// A ruling is the coordinator's on one pass.
type ruling struct {
	hostapi.CountRuling
	unstored   bool
	isSettling bool // see settlesDoubt
}

func (c *count) rulingOn(id string) (ruling, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rulings.get(id)
}

// decide gives a record its verdict if there is one.
func (c *count) decide(record *hostapi.HitRecord) pass.Answer {
	verdict, number := c.verdictAt(record.Waits)
	ruling, isRuled := c.rulingOn(record.ID) // second, since it comes before its span
	switch {
	case isRuled && ruling.Met:
		record.Judgement, record.Doubt = hitlog.Judgement{Verdict: hitlog.Met, Pass: int(ruling.Number)}, cmp.Or(ruling.Doubt, record.Doubt)
		if ruling.unstored {
			record.Epoch = c.Epoch.Load()
		}
		return pass.Yes
	case isRuled:
		return pass.No
	case verdict == hitcount.Void:
		record.Waits.IsKeyed = true
		c.place(record, nextPlace)
		return c.decide(record)
	case verdict == hitcount.Undecided, verdict == hitcount.Met && c.spec.Load().Times > 0:
		c.notePlaced(record)
		c.ask()
		return pass.Unknown
	case verdict == hitcount.Met:
		record.Judgement = hitlog.Judgement{Verdict: hitlog.Met, Pass: int(number), Epoch: record.Waits.Epoch}
		return pass.Yes
	case verdict == hitcount.Forgotten:
		c.table.config.Losses.GiveUp(record.Breakpoint, losses.Source{Process: record.Process, Group: record.Group}, 1, api.CountedTooLate)
	}
	return pass.No
}

// offerUndecided offers a pass that has no verdict, unless its counter's past has yet to be heard.
func (c *count) offerUndecided(record hostapi.HitRecord, held bool) {
	verdict, number := c.verdictAt(record.Waits)
	if verdict == hitcount.Met || verdict == hitcount.Undecided && record.Waits.Epoch == c.Epoch.Load() {
		record.Pass = int(number)
		c.offer(hostapi.WaitingPass{Record: record, Held: held, Met: verdict == hitcount.Met})
	}
}

// Awaits reports whether a pass with a place still lacks its verdict.
func (t *Table) Awaits(breakpoint int, id string, place hitlog.Place) bool {
	c := t.find(breakpoint)
	if c == nil || c.Key != place.Key {
		return false
	}
	verdict, _ := c.verdictAt(place)
	_, isRuled := c.rulingOn(id)
	return !isRuled && (verdict == hitcount.Undecided || verdict == hitcount.Met && c.spec.Load().Times > 0)
}

// JudgeStored gives a pass in the outbox its verdict if there is one, or else offers it. It reports whether the pass may be a hit.
func (t *Table) JudgeStored(record *hostapi.HitRecord) bool {
	waits := record.Waits
	if intent, known := t.config.Orders.Intent(record.Breakpoint); known && t.specOf(record.Breakpoint, intent).Key != waits.Key {
		return false // its id has gone to another breakpoint
	}
	c, err := t.get(Spec{Breakpoint: record.Breakpoint, Key: waits.Key, HitCondition: record.HitCondition, Times: waits.Times})
	if err != nil {
		record.GiveUpVerdict()
		return true
	}
	waiting := *record
	answer := c.decide(record)
	c.noteStored(record, waits, answer == pass.Unknown)
	if answer == pass.Yes && c.settlesDoubt(waiting) {
		*record = waiting
		return true
	}
	if answer == pass.Unknown {
		c.offerUndecided(*record, false)
	}
	return answer != pass.No
}

// Run moves the passes that wait on disk as their verdicts come, until ctx ends.
func (t *Table) Run(ctx context.Context) error {
	box := t.config.Outbox
	for ctx.Err() == nil {
		stored, decided := box.PassesChanged.Next(), t.changed.Next()
		moved, err := t.moveJudged()
		switch {
		case err != nil:
			notify.Sleep(ctx, outbox.DiskPause)
		case moved:
			t.config.Busy()
			box.PassesChanged.Broadcast()
		default:
			select {
			case <-stored:
			case <-decided:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

func (t *Table) moveJudged() (moved bool, _ error) {
	t.moving.Lock()
	defer t.moving.Unlock()
	if t.frozen.Load() {
		return false, nil
	}
	breakpoints, err := t.config.Outbox.Unjudged()
	for _, id := range breakpoints {
		n, failure := t.config.Outbox.JudgeOldest(id, t.JudgeStored)
		moved, err = moved || n > 0, cmp.Or(err, failure)
		if n > 0 {
			t.Recheck(id)
		}
	}
	return moved, err
}

// Freeze leaves the passes that still wait to the next agent.
func (t *Table) Freeze() {
	t.moving.Lock()
	defer t.moving.Unlock()
	t.frozen.Store(true)
}

// AwaitJudged waits until no pass of some breakpoints lacks its verdict, or the coordinator is away.
func (t *Table) AwaitJudged(ctx context.Context, match func(breakpoint int) bool) {
	_ = t.config.Outbox.PassesChanged.Until(ctx, func() bool {
		breakpoints, err := t.config.Outbox.Unjudged()
		return err != nil || !slices.ContainsFunc(breakpoints, match) || !t.config.Uplink.Connected()
	})
}
