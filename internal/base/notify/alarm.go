package notify

import "time"

// An Alarm wakes a state machine at its next deadline. Its owner's lock guards it.
type Alarm struct {
	Ring func() // called on a goroutine of its own, perhaps early

	timer *time.Timer
	due   time.Time
}

// Set asks for a ring by some time. The zero time asks for none.
func (a *Alarm) Set(due time.Time) {
	pending := time.Now().Before(a.due)
	if due.IsZero() || pending && !due.Before(a.due) { // an early ring is cheaper than moving the timer each time
		return
	}
	if a.due = due; a.timer == nil {
		a.timer = time.AfterFunc(time.Until(due), a.Ring)
	} else {
		a.timer.Reset(time.Until(due))
	}
}
