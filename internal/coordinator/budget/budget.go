// Package budget limits the fleet time that nobody chose to pay for: pauses for snapshots, and readiness for stops.
// Together they get Share of real time, split equally among the users who have lately spent some. It does no I/O.
//
// Work is admitted while there is any balance, and is charged what it really cost. So a balance may be negative.
package budget

import (
	"maps"
	"time"

	"golang.org/x/time/rate"
)

// Share is the part of real time that the budget gives out.
const Share = 0.04

// A Kind is a way to spend the fleet's time.
type Kind uint8

// The kinds.
const (
	Readiness Kind = iota // the clock is slow, so that a hit can stop it
	Pause                 // the clock stands while a snapshot is copied
)

// A burst is what may be spent at once, before the share applies: in all, and of that on pauses.
type burst struct{ total, pauses time.Duration }

// A user's burst has room for three windows on a fleet with a far host. The fleet's is larger, so that one user's leaves room for a colleague.
var (
	userBurst  = burst{total: 30 * time.Second, pauses: 4 * time.Second}
	fleetBurst = burst{total: 45 * time.Second, pauses: 8 * time.Second}
)

// A Budget has an account for the fleet, and one for each user who has yet to repay. It is not safe for concurrent use.
type Budget struct {
	fleet   account
	users   map[string]account
	divided time.Time // when users were last given their parts
}

// New returns a budget of which nothing is spent.
func New() *Budget { return &Budget{fleet: newAccount(fleetBurst), users: map[string]account{}} }

// Charge takes time that the fleet has lost from a user's account, and from the fleet's.
func (b *Budget) Charge(now time.Time, user string, kind Kind, lost time.Duration) {
	if _, isKnown := b.users[user]; !isKnown {
		b.users[user], b.divided = newAccount(userBurst), time.Time{}
	}
	for _, l := range append(b.fleet.limiting(kind), b.users[user].limiting(kind)...) {
		for left := int(lost / token); left > 0; left -= l.Burst() { // a limiter takes at most its burst at once
			l.ReserveN(now, min(left, l.Burst()))
		}
	}
	b.divide(now)
}

// Wait returns how long it is until a user may begin more work of some kind, or 0 if they may now.
func (b *Budget) Wait(now time.Time, user string, kind Kind) (wait time.Duration) {
	b.divide(now)
	// The fleet's last part is kept for users who have spent little, or else the quickest to ask would get it all.
	own, hasSpent := b.users[user]
	for i, l := range b.fleet.limiting(kind) {
		reserve := 0.0
		if hasSpent {
			mine := own.limiting(kind)[i]
			reserve = (float64(mine.Burst()) - mine.TokensAt(now)) / float64(mine.Burst()) * float64(l.Burst()-mine.Burst())
			wait = max(wait, timeUntil(mine, now, 0))
		}
		wait = max(wait, timeUntil(l, now, min(reserve, float64(l.Burst()-1))))
	}
	return wait
}

// divide gives each user who has yet to repay an equal part of the share.
func (b *Budget) divide(now time.Time) {
	const period = 100 * time.Millisecond // so that a call takes no longer with many users
	if now.Sub(b.divided) < period {
		return
	}
	b.divided = now
	maps.DeleteFunc(b.users, func(_ string, a account) bool { return a.isRepaid(now) })
	for _, a := range b.users {
		if part := fullRate / rate.Limit(len(b.users)); a.total.Limit() != part {
			a.total.SetLimitAt(now, part)
			a.pauses.SetLimitAt(now, part)
		}
	}
}

// A limiter's token is this much of the fleet's time.
const token = 10 * time.Microsecond

const fullRate = rate.Limit(Share * float64(time.Second/token))

// An account's total limits all spending. Its pauses have a smaller burst too, since everyone stands still in them.
type account struct{ total, pauses *rate.Limiter }

func newAccount(b burst) account {
	return account{rate.NewLimiter(fullRate, int(b.total/token)), rate.NewLimiter(fullRate, int(b.pauses/token))}
}

func (a account) limiting(kind Kind) []*rate.Limiter {
	if kind == Pause {
		return []*rate.Limiter{a.total, a.pauses}
	}
	return []*rate.Limiter{a.total}
}

func (a account) isRepaid(now time.Time) bool {
	return a.total.TokensAt(now) >= float64(a.total.Burst()) && a.pauses.TokensAt(now) >= float64(a.pauses.Burst())
}

// timeUntil returns how long a limiter needs to have some tokens.
func timeUntil(l *rate.Limiter, now time.Time, tokens float64) time.Duration {
	return time.Duration(max(tokens-l.TokensAt(now), 0) / float64(l.Limit()) * float64(time.Second))
}
