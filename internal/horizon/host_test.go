package horizon

import (
	"testing"

	"lull.example/lull/internal/inject/clock"
)

// A bench is a host's surroundings. Its time stands still, and it counts what the host does.
type bench struct {
	Page            // the methods that no test here needs
	now             int64
	writes, reports int
	probe           Probe
}

func (b *bench) Repaid() int64                         { return 0 }
func (b *bench) Real() int64                           { return b.now }
func (b *bench) Now() (int64, bool)                    { return 0, false }
func (b *bench) Set(int64)                             {}
func (b *bench) Update(func(int64, int64) clock.Curve) { b.writes++ }
func (b *bench) Curve() clock.Curve                    { return clock.Curve{Segments: make([]clock.Segment, 1)} }
func (b *bench) Send(_ HostID, m *Message) {
	if m.Kind == KindReports {
		b.reports++
	} else {
		b.probe = m.Probe
	}
}

func TestHostIgnoresStaleMessages(t *testing.T) {
	b := &bench{now: second}
	h := NewHost(HostConfig{ID: 1, Life: 7, Page: b, Network: b, Wall: b.Real})
	answer := func(session, epoch uint64) *Message {
		b.now += 2 * probePeriod
		h.Tick()
		m := &Message{Kind: KindAnswer, Session: session, Answer: Answer{Life: 7, Sent: b.probe.Sent, Epoch: epoch, Real: b.now, Wall: b.now}}
		h.Receive(m)
		return m
	}
	expect := func(what string, session uint64, start int64, obeyed int) {
		t.Helper()
		b.writes, b.reports = 0, 0
		h.Receive(&Message{Kind: KindGrant, Session: session, Grant: Grant{Plan: Plan{Start: start}, Tolerance: 1, Period: 1}})
		if b.writes != obeyed || b.reports != obeyed {
			t.Errorf("%s: %d writes and %d reports, want %d of each", what, b.writes, b.reports, obeyed)
		}
	}

	expect("a grant before any answer", 1, b.now, 0)
	first := answer(1, 5)
	expect("a grant from before the answer", 1, b.now-1, 0)
	expect("a fresh grant", 1, b.now+2, 1)
	expect("the same again", 1, b.now+2, 0)
	expect("an overtaken one", 1, b.now+1, 0)

	answer(2, 5)
	expect("a second coordinator with the same epoch", 2, b.now, 0)
	answer(2, 6)
	expect("once it has raised its epoch", 2, b.now, 1)
	h.Receive(first)
	answer(1, 5)
	expect("the first coordinator, now fenced", 1, b.now+1, 0)
}
