package floor

import (
	"slices"
	"time"
)

// A hold is one user's. Each of their clients that asked for it has a claim, and it ends with the last of those.
type hold struct {
	User   string
	since  uint64    // the stop at which it began
	active time.Time // when its user last looked at the stop, or got it
	claims []claim   // the latest last; never changed in place, since a step has a copy
}

type claim struct {
	session string // empty for one-shot commands
	reason  string
	expires time.Time
	chosen  bool // its user has said how long it lasts
	// askedUntil is the end of the length that its user last asked for. Unlike chosen, it outlasts a step.
	askedUntil time.Time
}

func (h hold) hasChosenLength() bool {
	return slices.ContainsFunc(h.claims, func(c claim) bool { return c.chosen })
}

func (h hold) isUnclaimed() bool { return len(h.claims) == 0 }

func (h hold) reason() string {
	if h.isUnclaimed() {
		return ""
	}
	return h.claims[len(h.claims)-1].reason
}

func (h hold) expires() (last time.Time) {
	for _, c := range h.claims {
		last = later(last, c.expires)
	}
	return last
}

// expiryOf returns when a client's claim ends, or the zero time if it has none.
func (h hold) expiryOf(session string) time.Time {
	return h.without(func(who Holder) bool { return who.Session != session }).expires()
}

// with puts a claim in the place of its client's last one.
func (h hold) with(c claim) hold {
	for _, last := range h.claims {
		if last.session == c.session {
			c.askedUntil = later(c.askedUntil, last.askedUntil)
		}
	}
	if c.chosen {
		c.askedUntil = c.expires
	}
	h = h.without(func(who Holder) bool { return who.Session == c.session })
	h.claims = append(h.claims, c)
	return h
}

func (h hold) without(match func(Holder) bool) hold {
	h.claims = slices.DeleteFunc(slices.Clone(h.claims), func(c claim) bool { return match(Holder{h.User, c.session}) })
	return h
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
