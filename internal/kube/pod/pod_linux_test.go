package pod

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	healthapi "google.golang.org/grpc/health/grpc_health_v1"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube"
)

// pausedClock stands still between two moments from now.
func pausedClock(from, to time.Duration) fleetClock {
	began := time.Now()
	return func() time.Duration {
		real := time.Since(began)
		return real - max(0, min(real, to)-from)
	}
}

func TestAProbeCountsFleetTime(t *testing.T) {
	const pauseEnds, ms = 10 * time.Minute, time.Millisecond
	errDown := errors.New("down")
	// Each service gets the fleet's clock, and the real time since the probe began.
	answersAfter := func(work time.Duration) func(context.Context, fleetClock, func() time.Duration) error {
		return func(ctx context.Context, now fleetClock, _ func() time.Duration) error {
			now.sleep(ctx, work)
			return ctx.Err()
		}
	}
	for name, test := range map[string]struct {
		pauseBegins    time.Duration
		service        func(context.Context, fleetClock, func() time.Duration) error
		passes, waited bool
	}{
		"it begins in a pause":  {0, answersAfter(100 * ms), true, true},
		"a pause overtakes it":  {50 * ms, answersAfter(500 * ms), true, true},
		"a pause hides no hang": {50 * ms, answersAfter(2 * time.Second), false, true},
		"it hangs":              {time.Minute, answersAfter(2 * time.Second), false, false},
		"it is refused":         {time.Minute, func(context.Context, fleetClock, func() time.Duration) error { return errDown }, false, false},
		"its own timeout expires in the pause": {50 * ms, func(_ context.Context, _ fleetClock, real func() time.Duration) error {
			if real() >= pauseEnds {
				return nil
			}
			time.Sleep(time.Second)
			return errDown
		}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began, now := time.Now(), pausedClock(test.pauseBegins, pauseEnds)
				real := func() time.Duration { return time.Since(began) }
				err := now.probe(t.Context(), time.Second, func(ctx context.Context) error { return test.service(ctx, now, real) })
				if (err == nil) != test.passes || (real() >= pauseEnds) != test.waited {
					t.Errorf("it gave %v after %v", err, real())
				}
			})
		})
	}
}

func TestAHookWaitsInFleetTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, pause := range []time.Duration{0, time.Minute} {
			began, want := time.Now(), 5*time.Second
			if pause > 0 {
				want += pause + kube.Linger
			}
			must.Get(stop(t.Context(), pausedClock(0, pause), 30*time.Second, func() []string { return []string{"sleep", "5"} }))
			if took := time.Since(began); took < want || took > want+4*pollPeriod {
				t.Errorf("with a pause of %v it took %v, not %v", pause, took, want)
			}
		}
	})
}

func TestActionsJudgeAsKubeletDoes(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/ok", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("/to-missing", http.RedirectHandler("/missing", http.StatusFound))
	mux.Handle("/away", http.RedirectHandler("http://elsewhere.invalid/", http.StatusFound))
	mux.HandleFunc("/strict", func(w http.ResponseWriter, r *http.Request) {
		if r.Host != "shop" || r.Header.Get("Key") != "a b" || r.URL.RawQuery != "x=1" || !strings.HasPrefix(r.UserAgent(), "kube-probe/") {
			w.WriteHeader(http.StatusBadRequest)
		}
	})
	plain, secure := httptest.NewServer(mux), httptest.NewTLSServer(mux)
	defer plain.Close()
	defer secure.Close()
	states := health.NewServer()
	states.SetServingStatus("sick", healthapi.HealthCheckResponse_NOT_SERVING)
	states.SetServingStatus("well", healthapi.HealthCheckResponse_SERVING)
	server, listener := grpc.NewServer(), must.Get(net.Listen("tcp", "127.0.0.1:0"))
	healthapi.RegisterHealthServer(server, states)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	port := func(l net.Listener) string { return l.Addr().String()[len("127.0.0.1:"):] }
	ports := strings.NewReplacer("PLAIN", port(plain.Listener), "SECURE", port(secure.Listener), "GRPC", port(listener))
	for line, passes := range map[string]bool{
		"http,,PLAIN,/ok": true, "http,,PLAIN,ok": true, "http,,PLAIN,/missing": false, "http,,PLAIN,/to-missing": false, "http,,PLAIN,/away": true,
		"http,,PLAIN,/strict?x=1,Host,shop,Key,a b": true, "http,,PLAIN,/strict?x=1": false,
		"https,,SECURE,/ok": true, "https,,PLAIN,/ok": false,
		"tcp,,PLAIN": true, "tcp,127.0.0.2,PLAIN": false,
		"grpc,GRPC,": true, "grpc,GRPC,well": true, "grpc,GRPC,sick": false, "grpc,GRPC,unknown": false, "grpc,PLAIN,": false,
		"exec,true": true, "exec,false": false, "exec,/missing": false,
	} {
		act := must.Get(parseAction("127.0.0.1", strings.Split(ports.Replace(line), ",")))
		err := act(t.Context())
		if (err == nil) != passes {
			t.Errorf("%s gave %v", line, err)
		}
	}
	for _, line := range []string{"exec", "tcp,", "http,,80,/,Key", "grpc,80", "udp,,80"} {
		_, err := parseAction("127.0.0.1", strings.Split(line, ","))
		if err == nil {
			t.Errorf("%s was accepted", line)
		}
	}
}

func TestAGateWaitsForAPauseButNotForAbsence(t *testing.T) {
	for status, starts := range map[int]bool{http.StatusTooEarly: true, http.StatusServiceUnavailable: false} {
		var asked atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if asked.Add(1) <= 3 {
				w.WriteHeader(status)
			}
		}))
		err := awaitTurn(t.Context(), node.URL, turnRetry)
		if (err == nil) != starts {
			t.Errorf("after answers of %d it gave %v", status, err)
		}
		node.Close()
	}
}
