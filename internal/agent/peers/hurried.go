package peers

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

// CommandPatience is how long a command waits for the coordinator, since the clock of its parent runs meanwhile.
const CommandPatience = 20 * time.Millisecond

// PollHurriedly is Poll for a command. The others answer with the breakpoints that they have if the coordinator is
// slow. One that has been silent is asked but not waited for, and is waited for again once it answers.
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
		_, mute := c.mute.Load(address)
		r := reply{awaited: !mute}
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
			poll.add(r.word, nil)
		}
	}
	return poll
}

func (c *Circle) askHurriedly(ctx context.Context, pass credentials, peer netip.AddrPort, question hostapi.Question) (word hostapi.Word, err error) {
	silent := isSilent(ctx, pass, peer, func(ctx context.Context, client *rpc.Client) error {
		word, err = hostapi.Ask.Call(ctx, client, question)
		return err
	})
	if silent {
		if _, known := c.mute.LoadOrStore(peer, nil); !known {
			go c.awaitVoice(ctx, pass, peer)
		}
	}
	return word, err
}

// awaitVoice keeps a peer mute until it answers or leaves the roster, so that no command has to find that out.
// It asks only for the time, since a peer takes a question as a sign that a service is starting.
func (c *Circle) awaitVoice(ctx context.Context, pass credentials, peer netip.AddrPort) {
	defer c.mute.Delete(peer)
	askTime := func(ctx context.Context, client *rpc.Client) error {
		_, err := hostapi.TellTime.Call(ctx, client, struct{}{})
		return err
	}
	for isSilent(ctx, pass, peer, askTime) {
		if _, others := c.question(); !slices.Contains(others, peer) {
			return
		}
	}
}

// isSilent makes a call, and reports whether that was a long wait for nothing. A refusal costs no wait.
func isSilent(ctx context.Context, pass credentials, peer netip.AddrPort, call func(context.Context, *rpc.Client) error) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	client := pass.dial(peer)
	defer client.Close()
	return call(ctx, client) != nil && time.Since(began) >= Timeout/2
}
