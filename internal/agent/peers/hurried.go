package peers

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"lull.example/lull/internal/base/notify"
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
	for _, address := range neighbours(question.Address, others) {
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

// neighbours returns the few hosts that a command asks. They are always the same, so that it can be known which are silent.
func neighbours(own netip.AddrPort, others []netip.AddrPort) []netip.AddrPort {
	sorted := slices.SortedFunc(slices.Values(others), netip.AddrPort.Compare)
	next, _ := slices.BinarySearchFunc(sorted, own, netip.AddrPort.Compare)
	chosen := make([]netip.AddrPort, min(len(sorted), atOnce))
	for i := range chosen { // evenly spread, since hosts with near addresses are often cut off together
		chosen[i] = sorted[(next+i*len(sorted)/len(chosen))%len(sorted)]
	}
	return chosen
}

// FindSilent calls the neighbours whenever the coordinator has stopped answering, so that no
// command has to wait to find out which are silent. It returns when ctx ends.
func (c *Circle) FindSilent(ctx context.Context, unanswered func() time.Duration) error {
	const checkPeriod, callPeriod = Timeout / 2, 5 * Timeout
	for notify.Sleep(ctx, Timeout); ctx.Err() == nil; notify.SleepToBeat(ctx, checkPeriod) {
		pass, err := c.credentials()
		if err != nil || unanswered() < Timeout {
			continue
		}
		question, others := c.question()
		for _, peer := range neighbours(question.Address, others) {
			go c.muteIfSilent(ctx, pass, peer, askTime)
		}
		for began := time.Now(); time.Since(began) < callPeriod && unanswered() >= Timeout && ctx.Err() == nil; {
			notify.Sleep(ctx, checkPeriod)
		}
	}
	return nil
}

func (c *Circle) askHurriedly(ctx context.Context, pass credentials, peer netip.AddrPort, question hostapi.Question) (word hostapi.Word, err error) {
	c.muteIfSilent(ctx, pass, peer, func(ctx context.Context, client *rpc.Client) error {
		word, err = hostapi.Ask.Call(ctx, client, question)
		return err
	})
	return word, err
}

func (c *Circle) muteIfSilent(ctx context.Context, pass credentials, peer netip.AddrPort, call func(context.Context, *rpc.Client) error) {
	if !isSilent(ctx, pass, peer, call) {
		return
	}
	if _, known := c.mute.LoadOrStore(peer, nil); !known {
		go c.awaitVoice(ctx, pass, peer)
	}
}

// askTime is no question, which a peer would take as a sign that a service is starting.
func askTime(ctx context.Context, client *rpc.Client) error {
	_, err := hostapi.TellTime.Call(ctx, client, struct{}{})
	return err
}

// awaitVoice keeps a peer mute until it answers or leaves the roster, so that no command has to find that out.
func (c *Circle) awaitVoice(ctx context.Context, pass credentials, peer netip.AddrPort) {
	defer c.mute.Delete(peer)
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
