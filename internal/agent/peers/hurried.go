package peers

import (
	"context"
	"net/netip"
	"time"

	"lull.example/lull/internal/hostapi"
)

const (
	// CommandPatience is how long a command waits for the coordinator, since the clock of its parent runs meanwhile.
	CommandPatience = 20 * time.Millisecond
	// muteFor keeps each command from waiting anew for a host that does not answer.
	muteFor = 10 * time.Second
)

// PollHurriedly is Poll for a command. The others answer with the breakpoints that they have if the coordinator is
// slow. One that has lately not answered is asked but not waited for, and is waited for again once it answers.
func (c *Circle) PollHurriedly(ctx context.Context) (poll Poll) {
	question, others := c.question()
	question.Hurried, poll.Others = true, len(others)
	pass, err := c.credentials()
	if err != nil {
		return poll
	}
	type reply struct {
		word    hostapi.Word
		err     error
		awaited bool
	}
	replies, awaited := make(chan reply, atOnce), 0
	for _, address := range others[:min(len(others), atOnce)] {
		since, mute := c.mute.Load(address)
		r := reply{awaited: !mute || time.Since(since.(time.Time)) > muteFor}
		if r.awaited {
			awaited++
		}
		go func() {
			r.word, r.err = c.askHurriedly(ctx, pass, address, question)
			replies <- r
		}()
	}
	for awaited > 0 && !poll.Current {
		r := <-replies
		if r.awaited {
			awaited--
		}
		if r.err == nil {
			poll.add(r.word, 0, false)
		}
	}
	return poll
}

func (c *Circle) askHurriedly(ctx context.Context, pass credentials, peer netip.AddrPort, question hostapi.Question) (hostapi.Word, error) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	client := pass.dial(peer)
	defer client.Close()
	word, err := hostapi.Ask.Call(ctx, client, question)
	if err == nil || time.Since(began) < Timeout/2 { // a refusal costs no wait
		c.mute.Delete(peer)
	} else {
		c.mute.Store(peer, time.Now())
	}
	return word, err
}
