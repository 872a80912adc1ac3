package probe

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/fleettest"
)

func FuzzParse(f *testing.F) {
	for _, text := range []string{":9090=http://127.0.0.1:8080/healthz?a=b", "9091=tcp://[::1]:5432"} {
		if _, err := Parse(text); err != nil {
			f.Error(err)
		}
		f.Add(text)
	}
	for _, text := range []string{"", "9090", "=http://a", ":0=http://a", "x=http://a", "1=tcp://a", "1=a:80", "1=https://a", "70000=http://a"} {
		if _, err := Parse(text); err == nil {
			f.Errorf("accepted %q", text)
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		if spec, err := Parse(text); err == nil && (!hasPort(spec.Listen) || spec.Target.Host == "") {
			t.Fatalf("%q gave %+v", text, spec)
		}
	})
}

// start serves probes of target, and returns their address and a way to end them.
func start(t *testing.T, target string, paused *atomic.Bool) (string, func()) {
	spec, err := Parse(must.Get(fleettest.FreeAddress()).String() + "=" + target)
	ctx, exit := context.WithCancel(t.Context())
	if err == nil {
		err = Serve(ctx, spec, paused.Load)
	}
	if err != nil {
		t.Fatal(err)
	}
	return spec.Listen, exit
}

func awaitListening(t *testing.T, address string, want bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); listening(address) != want; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("listening never became %v", want)
		}
	}
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func TestHTTPRepeatsTheLastAnswerWhilePaused(t *testing.T) {
	const pauseMidway = 0
	var paused atomic.Bool
	var answer atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			t.Errorf("the service was asked for %s", r.URL)
		}
		if status := answer.Load(); status != pauseMidway {
			w.WriteHeader(int(status))
			return
		}
		paused.Store(true)
		<-r.Context().Done()
	}))
	defer service.Close()
	address, exit := start(t, service.URL+"/healthz", &paused)
	for i, step := range []struct {
		paused       bool
		answer, want int
	}{{false, 500, 500}, {true, 200, 500}, {false, 202, 202}, {false, pauseMidway, 202}, {true, 500, 202}} {
		paused.Store(step.paused)
		answer.Store(int32(step.answer))
		response, err := http.Get("http://" + address + "/admin")
		if err != nil {
			t.Fatal(err)
		}
		_ = response.Body.Close()
		if response.StatusCode != step.want {
			t.Errorf("step %d: status %d, want %d", i, response.StatusCode, step.want)
		}
	}
	exit()
	awaitListening(t, address, false)
}

func TestTCPFollowsTheTargetUnlessPaused(t *testing.T) {
	var paused atomic.Bool
	target := must.Get(fleettest.FreeAddress()).String()
	service := must.Get(net.Listen("tcp", target))
	address, _ := start(t, "tcp://"+target, &paused)
	paused.Store(true)
	time.Sleep(tcpInterval) // any try in flight ends
	_ = service.Close()
	time.Sleep(2 * tcpInterval)
	if !listening(address) {
		t.Error("the probe failed during the pause")
	}
	paused.Store(false)
	awaitListening(t, address, false)
	back, err := net.Listen("tcp", target)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = back.Close() }()
	awaitListening(t, address, true)

	if err := Serve(t.Context(), Spec{Listen: target}, nil); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("on a busy port: %v", err)
	}
}

func TestAProberThatGivesUpChangesNoAnswer(t *testing.T) {
	impatient, giveUp := context.WithCancel(t.Context())
	service := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		giveUp()
		<-r.Context().Done()
	}))
	defer service.Close()
	var paused atomic.Bool
	p := &prober{Spec: must.Get(Parse("9090=" + service.URL)), paused: paused.Load, status: http.StatusOK}
	p.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(impatient, http.MethodGet, "/", nil))
	paused.Store(true)
	answer := httptest.NewRecorder()
	if p.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/", nil)); answer.Code != http.StatusOK {
		t.Errorf("in the pause the status is %d", answer.Code)
	}
}

// The next agent would take that for the target's last answer.
func TestAnAgentThatEndsDuringATryChangesNoAnswer(t *testing.T) {
	service := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = service.Close() }()
	ctx, end := context.WithCancel(t.Context())
	p := &prober{Spec: must.Get(Parse("9090=tcp://" + service.Addr().String())), paused: func() bool { end(); return false }, status: http.StatusOK}
	if p.serveTCP(ctx, must.Get(net.Listen("tcp", "127.0.0.1:0"))); p.last() != http.StatusOK {
		t.Errorf("the last status is %d", p.last())
	}
}
