package counts

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

func TestOnlyACountWithNothingToSayIsSilent(t *testing.T) {
	for name, test := range map[string]struct {
		condition       string
		isNew, isSilent bool
		passes          uint64
	}{
		"a new snapshot that is not passed here": {everyPass, true, true, 0},
		"one that is passed":                     {everyPass, true, false, 1},
		"one from before the session":            {everyPass, false, false, 0},
		"a count that may be given a share":      {">= 5000", true, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			db := must.Get(store.Open(filepath.Join(t.TempDir(), "db"), store.Migration{}))
			defer db.Close()
			table := New(Config{
				Counters: must.Get(trap.OpenCounters(filepath.Join(t.TempDir(), "counts"))), Outbox: must.Get(outbox.Open(db, new(losses.Table))),
				Now: func() int64 { return 1 }, Unread: func(int) bool { return false }, Reporting: func(hostapi.CountRequest) {}, MayPass: func(int) bool { return true },
				Untested: func(int) (none hitcount.Watermark) { return none }, FleetTime: func(real int64) int64 { return real },
			})
			c := must.Get(table.get(Spec{Breakpoint: 1, Key: 7, HitCondition: test.condition, Times: 1}))
			c.arm()
			c.Passes.Add(test.passes)

			// The session ends at the first report, or else once the count has been wound up.
			ctx, end := context.WithCancel(t.Context())
			var hasReported atomic.Bool
			client := coordinatorThatHears(t, func() { hasReported.Store(true); end() })
			var session sync.WaitGroup
			session.Go(func() { _ = c.serve(ctx, rpcSession{client}, test.isNew); end() })
			table.Flush(ctx)
			end()
			session.Wait()
			if hasReported.Load() == test.isSilent {
				t.Errorf("it reported: %v", hasReported.Load())
			}
		})
	}
}

func coordinatorThatHears(t *testing.T, hear func()) *rpc.Client {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	identity := must.Get(rpc.NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { hear() })
	go func() { _ = rpc.Serve(t.Context(), listener, identity, handler) }()
	return rpc.NewClient(listener.Addr().String(), identity.Fingerprint, "")
}
