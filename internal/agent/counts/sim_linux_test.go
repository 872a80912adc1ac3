package counts

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	fleetcounts "lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

var seeds = flag.Uint64("seeds", 56, "how many seeds TestEveryPickWithNoDoubtIsRight tries")

// simPasses is how often the simulated line is passed, but for the times at which a host is rebooting.
const simPasses = 160

var simConditions = []string{">= 100", "== 100", "!= 60", "<= 70", "% 25", ">= 20", "> 130"}

// A simFleet has the real counts of a coordinator and of its hosts, in simulated time. It knows the true order of all passes.
type simFleet struct {
	t      *testing.T
	intent hostapi.Intent
	hosts  map[string]*simHost
	disk   *store.DB
	hits   *hits.Store
	joined notify.Signal

	mu          sync.Mutex
	random      *rand.Rand
	coordinator *simCoordinator // nil while it is away
	passes      []passOrigin    // by rank, less 1
	picks       map[int]pick    // by rank
}

type simCoordinator = fleetcounts.Counts

type passOrigin struct {
	host string
	boot int
}

// A pick is a pass that some daemon has stored as a hit.
type pick struct {
	number int
	doubt  string
}

func (f *simFleet) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *simFleet) upTo(limit time.Duration) (d time.Duration) {
	f.locked(func() { d = time.Duration(1 + f.random.Int64N(int64(limit))) })
	return d
}

func (f *simFleet) Get() *hostapi.Orders {
	return &hostapi.Orders{Intents: hostapi.Registry[hostapi.Intent]{LastID: 1, ByID: map[int]hostapi.Intent{1: f.intent}}}
}

func (f *simFleet) Intent(int) (hostapi.Intent, bool) { return f.intent, true }
func (f *simFleet) KnownIDs() []int                   { return []int{1} }
func (f *simFleet) names() []string                   { return slices.Sorted(maps.Keys(f.hosts)) }

// noteHit keeps the first record of each hit, as the list does.
func (f *simFleet) noteHit(id string, number int, doubt string) {
	f.locked(func() {
		rank := must.Get(strconv.Atoi(id))
		if _, isKnown := f.picks[rank]; !isKnown {
			f.picks[rank] = pick{number, doubt}
		}
	})
}

func (f *simFleet) newCoordinator() *simCoordinator {
	lasting := func(isPresent bool) func(time.Duration) []string {
		return func(least time.Duration) (names []string) {
			f.locked(func() {
				names = slices.DeleteFunc(f.names(), func(name string) bool {
					return (f.hosts[name].session != nil) != isPresent || time.Since(f.hosts[name].changedAt) < least
				})
			})
			return names
		}
	}
	return fleetcounts.New(f.disk, f.hits, fleetcounts.Fleet{
		Hosts: f.names, Intent: f.Intent, AbsentFor: lasting(false), PresentFor: lasting(true), AskWaiting: f.askWaiting,
		MayPass: func(int) []string { return f.names() }, Sharers: func(int) int { return len(f.hosts) }, IsAlone: func() bool { return false },
		Memories: func() map[string]hitcount.Memory {
			memories := map[string]hitcount.Memory{}
			f.locked(func() {
				for name, h := range f.hosts {
					memories[name] = h.memory
				}
			})
			return memories
		},
	})
}

func (f *simFleet) askWaiting(ctx context.Context, host string, breakpoint int) (hostapi.Waiting, error) {
	var s *simSession
	if err := f.joined.Until(ctx, func() bool { f.locked(func() { s = f.hosts[host].session }); return s != nil }); err != nil {
		return hostapi.Waiting{}, err
	}
	return across(ctx, f, func() (hostapi.Waiting, error) {
		if err := s.life.Err(); err != nil {
			return hostapi.Waiting{}, err
		}
		asked := s.now()
		s.scan()
		return s.table.Waiting(breakpoint, asked), s.life.Err()
	})
}

// A fault lasts for some time. Only one is on a host at once.
type fault func(h *simHost, lasts time.Duration)

func killAgent(h *simHost, lasts time.Duration) {
	h.killAgent()
	time.Sleep(lasts)
	h.startAgent()
}

func rebootHost(h *simHost, lasts time.Duration) {
	h.killAgent()
	h.reboot()
	time.Sleep(lasts)
	h.startAgent()
}

func cutHost(h *simHost, lasts time.Duration) {
	h.locked(func() {
		if h.isCut = true; h.session != nil {
			h.session.end()
		}
	})
	time.Sleep(lasts)
	h.locked(func() { h.isCut = false })
}

func (f *simFleet) replaceCoordinator(lasts time.Duration) {
	f.locked(func() {
		f.coordinator = nil
		for _, h := range f.hosts {
			if h.session != nil {
				h.session.end()
			}
		}
	})
	time.Sleep(hitcount.AskTime + lasts) // so that the last one's questions, and the writes that follow them, are over
	next := f.newCoordinator()
	f.locked(func() { f.coordinator = next })
}

// runCount has a few hosts pass a logpoint's line. The seed chooses its hit count, its pace and its faults. One run in eight has none.
func runCount(t *testing.T, seed uint64) error {
	script := rand.New(rand.NewPCG(seed, 1))
	upTo := func(limit time.Duration) time.Duration { return time.Duration(script.Int64N(int64(limit))) }
	f := &simFleet{t: t, hosts: map[string]*simHost{}, disk: storetest.Open(t), random: rand.New(rand.NewPCG(seed, 2)), picks: map[int]pick{}}
	f.hits = hits.New(f.disk, func(context.Context, bool) string { return "" })
	f.intent.Log, f.intent.HitCondition = "passed", simConditions[seed%uint64(len(simConditions))]
	for _, name := range []string{"a", "b", "c"}[:2+script.IntN(2)] {
		f.hosts[name] = &simHost{simFleet: f, name: name, disk: storetest.Open(t)}
	}
	f.coordinator = f.newCoordinator()
	f.coordinator.Begin(1)
	for _, h := range f.hosts {
		h.reboot()
		h.startAgent()
	}
	const leastGap = hitcount.Skew + time.Millisecond
	spread, hasFaults := 100*time.Millisecond+upTo(400*time.Millisecond), seed%8 != 7
	lasts := simPasses * (leastGap + spread/2)
	var faults sync.WaitGroup
	for _, name := range f.names() {
		var steps []func()
		for range script.IntN(4) {
			calm, strike, away := upTo(lasts/2), []fault{killAgent, killAgent, rebootHost, cutHost}[script.IntN(4)], upTo(12*time.Second)
			steps = append(steps, func() { time.Sleep(calm); strike(f.hosts[name], away) })
		}
		if hasFaults {
			faults.Go(func() {
				for _, step := range steps {
					step()
				}
			})
		}
	}
	if calm, away := upTo(lasts), upTo(time.Second); script.IntN(4) == 0 && hasFaults {
		faults.Go(func() { time.Sleep(calm); f.replaceCoordinator(away) })
	}
	for range simPasses {
		time.Sleep(leastGap + upTo(spread))
		h, copying := f.hosts[f.names()[script.IntN(len(f.hosts))]], upTo(5*time.Millisecond)
		if script.IntN(50) == 0 && hasFaults { // it waits for a caller
			copying = upTo(10 * time.Second)
		}
		f.locked(func() { h.pass(copying) })
	}
	faults.Wait()
	time.Sleep(unreadGapTime + hitcount.EarlierTime + 2*hitcount.AskTime)
	for _, h := range f.hosts {
		h.killAgent()
	}
	time.Sleep(2 * hitcount.AskTime) // for the last questions to end
	for _, hit := range must.Get(f.hits.List(t.Context(), api.HitsRequest{}, "")).Hits {
		f.picks[must.Get(strconv.Atoi(hit.ID))] = pick{hit.Number, hit.Doubt}
	}
	return f.referee(hasFaults)
}

// referee judges the picks. A pass that went with its host's boot may be left out of the count, so the places after it may be lower.
func (f *simFleet) referee(hasFaults bool) (err error) {
	test, mayBeLost, hasDoubt := f.intent.HitTest(), 0, false
	var missed []int
	for i, origin := range f.passes {
		rank := i + 1
		p, isPicked := f.picks[rank]
		isRight := false
		for place := rank - mayBeLost; place <= rank; place++ {
			isRight = isRight || test.Met(uint64(place)) && (p.number == 0 || p.number == place)
		}
		switch hasDoubt = hasDoubt || p.doubt != ""; {
		case isPicked && p.doubt == "" && !isRight, p.doubt != "" && !hasFaults:
			err = errors.Join(err, fmt.Errorf("pass %d, on host %s and after %d that may be lost, is the hit %+v", rank, origin.host, mayBeLost, p))
		case !isPicked && test.Met(uint64(rank)):
			missed = append(missed, rank)
		}
		if origin.boot != f.hosts[origin.host].boot {
			mayBeLost++
		}
	}
	if len(missed) > 0 && mayBeLost == 0 && !hasDoubt {
		err = errors.Join(err, fmt.Errorf("passes %v are no hits, and no hit has a doubt", missed))
	}
	status := must.Get(f.coordinator.Describe(1))
	if short := len(f.passes) - status.Passes; short < 0 || short > mayBeLost || short > 0 && len(status.Notes) == 0 {
		err = errors.Join(err, fmt.Errorf("after %d passes, of which %d may be lost, the count is %+v", len(f.passes), mayBeLost, status))
	}
	return err
}

func TestEveryPickWithNoDoubtIsRight(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				if err := runCount(t, seed); err != nil {
					t.Errorf("%q: %v", simConditions[seed%uint64(len(simConditions))], err)
				}
			})
		})
	}
}
