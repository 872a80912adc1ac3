package tally

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

const (
	workers     = 8
	steadyAfter = 150 // answers in a row
	maxDetours  = 7
)

type client struct {
	*service
	http    *http.Client
	tickets atomic.Uint64
	streak  atomic.Int64
}

func runClient(s *service) error {
	c := &client{service: s, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: workers}}}
	c.tickets.Store(uint64(s.Number) * 1e12)
	for worker := range uint64(workers) {
		go c.work(rand.New(rand.NewPCG(uint64(s.Number), worker)))
	}
	if s.layout.Wide {
		go c.sendEach(request{Mail: true}, firstMail, WatchedEvery)
		go c.sendEach(request{Linger: true, Detours: 1}, firstLingering+1, 2)
	}
	select {}
}

func (c *client) work(random *rand.Rand) {
	hotKeys := rand.NewZipf(random, 1.2, 1, keys-1)
	depths := rand.NewZipf(random, 1.5, 1, maxDetours)
	for {
		time.Sleep(time.Duration(random.Int64N(2*int64(c.layout.Think) + 1)))
		r := request{Ticket: c.tickets.Add(1), Key: int(hotKeys.Uint64()), Swap: random.IntN(2) == 0, Detours: int(depths.Uint64())}
		c.send(r)
	}
}

// sendEach sends a few requests of one kind each second, with tickets of their own. They read a key that nobody writes.
func (c *client) sendEach(r request, first, step uint64) {
	r.Key = keys
	for r.Ticket = uint64(c.Number)*1e12 + first; ; r.Ticket += step {
		time.Sleep(10 * c.layout.Think)
		c.send(r)
	}
}

func (c *client) send(r request) {
	op := record.Op{Sent: record.Now(), Ticket: r.Ticket, Key: r.Key, Swap: r.Swap}
	answer, err := c.handle(r.Ticket, r)
	if op.Got = answer.Value; err != nil {
		op.Error, op.Way = err.Error(), c.way(r)
		c.streak.Store(0)
	} else if c.streak.Add(1) == steadyAfter {
		c.record.Write(record.Event{Milestone: record.Steady})
	}
	c.record.Write(record.Event{Op: &op})
}

// way returns the hosts of a request's gate, and then of its routers and the store. Mail is answered once the broker has it.
func (c *client) way(r request) (hosts []string) {
	tiers := c.layout.TierHosts()
	for range 2 + r.Detours {
		r = c.arrive(r)
		if hosts = append(hosts, tiers[scatter(r)%uint64(len(tiers))]); r.Mail {
			return hosts
		}
	}
	return append(hosts, c.layout.StoreHosts()...)
}

func (c *client) handle(ticket uint64, r request) (reply, error) {
	deadline := time.Now().Add(5 * c.layout.Election)
	if r.Linger {
		deadline = deadline.Add(Lingering)
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	r.Deadline = deadline.UnixNano()
	answer, err := c.post(ctx, c.arrive(r), TagOf(ticket))
	return answer, c.blame(ticket, err)
}

// A client's tickets for mail begin here, and end where those that linger begin.
const firstMail, firstLingering = 1e11, 2e11

// TagOf returns the tag with which a client sends a ticket. All mail has one, since lull follows no other request through a queue.
func TagOf(ticket uint64) string {
	switch own := ticket % 1e12; {
	case ticket%TaggedEvery == 0:
		return Tag
	case firstMail <= own && own < firstLingering:
		return "postman"
	}
	return ""
}

// Visit sends one tagged request from outside the fleet, as an engineer's curl would.
func Visit(ctx context.Context, l layout.Layout, ticket uint64, tag string, mail bool) error {
	c := client{service: &service{layout: l}, http: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	_, err := c.post(ctx, request{Ticket: ticket, Key: keys, Detours: 1, Mail: mail, Deadline: time.Now().Add(time.Minute).UnixNano()}, tag)
	return err
}

func (c *client) post(ctx context.Context, r request, tag string) (answer reply, err error) {
	body, err := json.Marshal(r)
	if err != nil {
		return answer, err
	}
	gates := c.layout.TierHosts()
	url := "http://" + layout.Address(gates[scatter(r)%uint64(len(gates))], layout.GatePort)
	out, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	if tag != "" {
		out.Header.Set("Lull-Tag", tag)
	}
	if c.layout.Wide {
		label(out, r.Ticket)
	}
	response, err := c.http.Do(out)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return answer, err
	}
	if response.StatusCode != http.StatusOK {
		return answer, errors.New(string(bytes.TrimSpace(body)))
	}
	err = json.Unmarshal(body, &answer)
	return answer, err
}
