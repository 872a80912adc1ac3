//go:build ignore

package anyqueue

// Added to every client of a broker. A broker counts a token in a header towards limits that it tells
// no client, and may drop a message in silence. So the hooks ask it for its limits before they add one.

import (
	"sync"
	"time"
)

const (
	// lullAnswerLife is how long an answer is used before the broker is asked again.
	lullAnswerLife = time.Second
	// lullOldAnswerLife is how long it may stand in for a newer answer that is late or missing.
	lullOldAnswerLife = time.Minute
	// lullQuestionLife is how long a question stays open. No message waits that long.
	lullQuestionLife = 10 * time.Second
)

// lullQuestions has the last question to a broker on each matter.
type lullQuestions struct {
	mu   sync.Mutex
	last map[string]*lullQuestion
}

type lullQuestion struct {
	lullAnswer
	done   chan struct{} // closed once the value is set
	before lullAnswer
}

type lullAnswer struct {
	asked time.Time
	value interface{} // nil if the broker did not say
}

// answer returns a result of ask, or nil. It asks again once the last has had its life. All the messages that wait for one question share its timeout.
func (all *lullQuestions) answer(matter string, life, timeout time.Duration, ask func() interface{}) interface{} {
	q := all.current(matter, life, ask)
	timer := time.NewTimer(timeout - time.Since(q.asked))
	defer timer.Stop()
	select {
	case <-q.done:
	case <-timer.C:
	}
	switch {
	case q.isDone() && q.value != nil:
		return q.value
	case time.Since(q.before.asked) < lullOldAnswerLife:
		return q.before.value
	}
	return nil
}

func (all *lullQuestions) current(matter string, life time.Duration, ask func() interface{}) *lullQuestion {
	all.mu.Lock()
	defer all.mu.Unlock()
	last := all.last[matter]
	if last != nil && (!last.isDone() || time.Since(last.asked) < life) {
		return last
	}
	q := &lullQuestion{lullAnswer: lullAnswer{asked: time.Now()}, done: make(chan struct{})}
	if last != nil {
		if q.before = last.before; last.value != nil {
			q.before = last.lullAnswer
		}
	}
	if all.last == nil {
		all.last = map[string]*lullQuestion{}
	}
	all.last[matter] = q
	defer sync.LullCall{}.Await().End() // so that the new goroutine belongs to no request
	go func() {
		defer close(q.done)
		q.value = ask()
	}()
	return q
}

func (all *lullQuestions) forget() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.last = nil
}

func (q *lullQuestion) isDone() bool {
	select {
	case <-q.done:
		return true
	default:
		return false
	}
}
