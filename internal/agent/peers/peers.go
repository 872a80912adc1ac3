// Package peers is what agents tell each other while one of them cannot reach the coordinator:
// the fleet's breakpoints, and its clock. The key of the clock's datagrams admits both sides.
package peers

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

const (
	// Timeout allows for a handshake with a far host, and for that one's call to the coordinator.
	Timeout = 2 * time.Second
	atOnce  = 16
	// maxClockError is half of what clocks may differ by.
	maxClockError = 7 * time.Millisecond
	timeSamples   = 5
)

// A Host is the agent's own side.
type Host interface {
	// Place is the host's id on the roster, and the fleet's key. Both are zero if it has none.
	Place() (id int, key [32]byte)
	Orders() *hostapi.Orders
	// Confirm brings the breakpoints up to date from the coordinator, and reports whether it could.
	Confirm(context.Context) bool
	// Clock reads the host's.
	Clock() (now hostapi.Time, isFleets bool)
	// Real is the host's real time.
	Real() int64
}

// A Circle is a host among its peers. It is safe for concurrent use.
type Circle struct {
	// Boot is the host's. Set it before any call.
	Boot hostapi.Boot

	host Host

	mu        sync.Mutex
	pass      credentials
	asked     map[netip.AddrPort]time.Time // when each other host last did
	boots     map[int]reboot               // by id
	dismissed map[int]time.Time            // until when each counts as dropped

	mute sync.Map // the addresses of hosts that let a hurried question time out, and have not answered since
}

// credentials follow from the fleet's key.
type credentials struct {
	key      [32]byte
	identity rpc.Identity
	secret   string
}

func (c credentials) dial(peer netip.AddrPort) *rpc.Client {
	return rpc.NewSharedClient(peer.String(), c.identity.Fingerprint, c.secret)
}

// New returns a host's circle.
func New(host Host) *Circle {
	return &Circle{host: host, asked: map[netip.AddrPort]time.Time{}, boots: map[int]reboot{}, dismissed: map[int]time.Time{}}
}

func (c *Circle) credentials() (credentials, error) {
	_, key := c.host.Place()
	if key == [32]byte{} {
		return credentials{}, errors.New("this host has not joined a fleet")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pass.key == key {
		return c.pass, nil
	}
	derived, err := hkdf.Key(sha256.New, key[:], nil, "lull peers", 64)
	if err != nil {
		return credentials{}, err
	}
	derived[0] &= 0x7f // so that it is less than the curve's order
	private, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), derived[:32])
	if err != nil {
		return credentials{}, err
	}
	identity, err := rpc.NewIdentity(private)
	if err == nil {
		c.pass = credentials{key, identity, hex.EncodeToString(derived[32:])}
	}
	return c.pass, err
}

// Identity is the one that all the fleet's agents show each other.
func (c *Circle) Identity() (rpc.Identity, error) {
	pass, err := c.credentials()
	return pass.identity, err
}

// Handle serves the peers' calls.
func (c *Circle) Handle(mux *http.ServeMux) {
	const limit = 1 << 10
	hostapi.Ask.Handle(mux, limit, c.guard, c.answer)
	hostapi.TellTime.Handle(mux, limit, c.guard, func(context.Context, struct{}) (hostapi.Time, error) {
		now, _ := c.host.Clock()
		return now, nil
	})
}

func (c *Circle) guard(r *http.Request) (context.Context, error) {
	offered, _ := rpc.Credentials(r)
	if pass, err := c.credentials(); err != nil || subtle.ConstantTimeCompare([]byte(offered), []byte(pass.secret)) != 1 {
		return nil, rpc.Errorf(rpc.Unauthenticated, "this call is only for the fleet's other agents")
	}
	return r.Context(), nil
}

func (c *Circle) answer(ctx context.Context, question hostapi.Question) (word hostapi.Word, _ error) {
	patience := Timeout / 2
	if question.Hurried {
		patience = CommandPatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	word.Current = c.host.Confirm(ctx)
	orders := c.host.Orders()
	if orders.Fleet != question.Fleet {
		return word, rpc.Errorf(rpc.Conflict, "this host is in another fleet")
	}
	if hostapi.Stamp(orders.Intents) != question.Stamp && orders.Commit.Era >= question.Era {
		word.Intents = &orders.Intents
	}
	word.Dropped = orders.Roster.Knows(question.ID) && orders.Roster.ByID[question.ID].Address != question.Address
	_, word.HasClock = c.host.Clock()
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.asked, func(_ netip.AddrPort, at time.Time) bool { return time.Since(at) > remembered })
	c.asked[question.Address] = time.Now()
	if question.Boot.ID != "" {
		c.boots[question.ID] = reboot{orders.Roster.ByID[question.ID].Boot, question.Boot}
	}
	word.Dropped = word.Dropped || time.Now().Before(c.dismissed[question.ID])
	return word, nil
}

// A reboot is one that the coordinator has not heard of, for as long as the roster has the boot before it.
type reboot struct{ from, to hostapi.Boot }

// dismissedFor is time enough for the roster to arrive that no longer has the host.
const dismissedFor = 10 * time.Second

// Dismiss answers hostapi.Dismiss.
func (c *Circle) Dismiss(_ context.Context, id int) (hostapi.Boot, error) {
	roster := c.host.Orders().Roster
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.boots, func(id int, r reboot) bool { return roster.ByID[id].Boot != r.from })
	maps.DeleteFunc(c.dismissed, func(_ int, until time.Time) bool { return time.Now().After(until) })
	c.dismissed[id] = time.Now().Add(dismissedFor)
	return c.boots[id].to, nil
}

// remembered is far longer than a host stays on the roster with no session and no inquest.
const remembered = 7 * 24 * time.Hour

// AskedWithin reports whether a host has lately asked this one. It does that to start a service.
func (c *Circle) AskedWithin(host netip.AddrPort, lately time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	at, asked := c.asked[host]
	return asked && time.Since(at) < lately+Timeout/4 // for the time that the question took to come
}

// A Poll is what the other hosts have said.
type Poll struct {
	Others, Answers int
	Dropped         bool // see hostapi.Word
	HasClock        bool
	Current         bool // one of them hears the coordinator
	Intents         []hostapi.Registry[hostapi.Intent]
	// Lead is the fleet's time less this host's real time, if Timed.
	Lead   int64
	Repaid int64 // as in hostapi.Time
	Timed  bool
}

// Witnessed reports whether any inquest on this host will hear that it has asked. An inquest
// needs most of the fleet, so a few hosts that are cut off together cannot vouch for each other.
func (p Poll) Witnessed() bool { return p.Current || p.Answers > 0 && 2*(p.Answers+1) >= p.Others+1 }

// Poll asks a few other hosts, in a random order, until one that hears the coordinator has answered.
// For a host's first service it goes on until it is witnessed and has the time, or has asked all.
func (c *Circle) Poll(ctx context.Context, first bool) (poll Poll) {
	_, hasClock := c.host.Clock()
	wantsTime := first && !hasClock
	question, others := c.question()
	poll.Others = len(others)
	pass, err := c.credentials()
	if err != nil {
		return poll
	}
	if !first {
		others = others[:min(len(others), atOnce)]
	}
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for _, address := range others {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, Timeout)
			defer cancel()
			client := pass.dial(address)
			defer client.Close()
			word, err := hostapi.Ask.Call(ctx, client, question)
			if err != nil {
				return err
			}
			var clock *reading
			if wantsTime && word.HasClock {
				clock = c.time(ctx, client)
			}
			mu.Lock()
			defer mu.Unlock()
			if poll.add(word, clock); word.Current && !first || first && poll.Witnessed() && (poll.Timed || hasClock) {
				enough()
			}
			return nil
		})
	}
	_ = calls.Wait() // those that fail are not among the answers
	return poll
}

// question returns what this host asks, and whom it can ask.
func (c *Circle) question() (hostapi.Question, []netip.AddrPort) {
	id, _ := c.host.Place()
	orders := c.host.Orders()
	question := hostapi.Question{Fleet: orders.Fleet, ID: id, Address: orders.Roster.ByID[id].Address, Stamp: hostapi.Stamp(orders.Intents), Era: orders.Commit.Era}
	if c.Boot != orders.Roster.ByID[id].Boot {
		question.Boot = c.Boot
	}
	return question, Others(orders, id)
}

// A reading is a peer's clock, as in a Poll.
type reading struct{ lead, repaid int64 }

func (p *Poll) add(word hostapi.Word, clock *reading) {
	p.Answers++
	p.Current = p.Current || word.Current
	p.Dropped, p.HasClock = p.Dropped || word.Dropped, p.HasClock || word.HasClock
	if word.Intents != nil {
		p.Intents = append(p.Intents, *word.Intents)
	}
	if clock != nil {
		p.Lead, p.Repaid, p.Timed = clock.lead, clock.repaid, true
	}
}

// Others returns the addresses of all hosts but one, in a random order.
func Others(orders *hostapi.Orders, own int) (addresses []netip.AddrPort) {
	for id, member := range orders.Roster.ByID {
		if id != own {
			addresses = append(addresses, member.Address)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}

// time reads a peer's clock, by the quickest of a few round trips.
func (c *Circle) time(ctx context.Context, peer *rpc.Client) (clock *reading) {
	best := int64(2 * maxClockError)
	for range timeSamples {
		sent := c.host.Real()
		theirs, err := hostapi.TellTime.Call(ctx, peer, struct{}{})
		if err != nil || !theirs.Steady {
			return nil
		}
		if trip := c.host.Real() - sent; trip <= best {
			best, clock = trip, &reading{theirs.Fleet - (sent + trip/2), theirs.Repaid}
		}
	}
	return clock
}
