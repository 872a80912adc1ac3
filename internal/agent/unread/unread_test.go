package unread

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
)

// A host has a reader that answers each test by its text, and notes what becomes of each pass.
type host struct {
	db *store.DB

	mu       sync.Mutex
	away     bool
	failures int // that the test "flaky" has left
	events   []string
}

func (h *host) locked(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

func (h *host) note(event string) { h.locked(func() { h.events = append(h.events, event) }) }

func (h *host) read(_ context.Context, passes []hostapi.Pass) (readings []hostapi.Reading, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.away {
		return nil, errors.New("no reader")
	}
	for _, p := range passes {
		reading := hostapi.Reading{Met: p.Test != "false"}
		if p.Test == "flaky" {
			h.failures--
		}
		if p.Test == "broken" || p.Test == "flaky" && h.failures >= 0 {
			reading = hostapi.Reading{Failed: true, Problem: "no binary"}
		}
		readings = append(readings, reading)
	}
	return readings, nil
}

type waiter struct {
	*host
	test string
}

func (w waiter) Read(hostapi.Reading) { w.note("read " + w.test) }
func (w waiter) Stored(error)         { w.note("stored " + w.test) }

// agent runs a queue for a minute.
func (h *host) agent(tests ...string) {
	q := must.Get(Open(Config{
		Ending: func([]string) {}, Left: func([]string) {}, Dropped: func(*hostapi.HitRecord, *pass.Pass) {},
		DB: h.db, Read: h.read, Retry: time.Second, Fleet: func() string { return "" },
		Undecided: func(record hostapi.HitRecord, p *pass.Pass, _ image.Part, _ string) hostapi.HitRecord {
			h.note("undecided for " + p.Problem())
			return record.AsUndecided(p.Problem())
		},
		List: func(_ context.Context, hits []hostapi.HitRecord, change func(*store.Tx)) error {
			for _, hit := range hits {
				h.note(strings.TrimSpace("listed "+string(hit.Kind)) + " " + hit.ID)
			}
			return h.db.Update(change)
		},
	}))
	for _, test := range tests {
		q.Add(Copy{Record: hostapi.HitRecord{Hit: api.Hit{ID: test}, Stack: []byte{1}}, Pass: hostapi.Pass{Test: test}}, waiter{h, test})
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_ = q.Run(ctx)
}

func onHost(t *testing.T, want string, run func(*host)) {
	synctest.Test(t, func(t *testing.T) {
		h := &host{db: must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))}
		defer h.db.Close()
		if run(h); !slices.Equal(h.events, strings.Split(want, ", ")) {
			t.Errorf("got %q", h.events)
		}
	})
}

func TestCopiesOutliveTheAgentAndKeepTheirOrder(t *testing.T) {
	onHost(t, "stored a, stored false, stored b, listed a, listed b, read c", func(h *host) {
		h.away = true
		h.agent("a", "false", "b")
		h.away = false
		h.agent("c")
		h.agent()
	})
}

func TestAReadersFailureIsNoAnswer(t *testing.T) {
	onHost(t, "read a, stored flaky, stored broken, listed flaky, undecided for no binary, listed undecided broken", func(h *host) {
		h.failures = 3
		h.agent("flaky", "broken", "a")
	})
}
