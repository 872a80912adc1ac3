package pacer

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/inject/clock"
)

var testKey = Key{1}

func listen(t testing.TB, address netip.AddrPort) (*net.UDPConn, netip.AddrPort) {
	conn := must.Get(net.ListenUDP("udp", net.UDPAddrFromAddrPort(address)))
	t.Cleanup(func() { conn.Close() })
	return conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

var anyPort = netip.MustParseAddrPort("127.0.0.1:0")

type testHost struct {
	*Host
	page   *clock.Page
	frozen atomic.Bool
	queued atomic.Bool // a hit waits for the next pause
}

type testFleet struct {
	*Coordinator
	t       testing.TB
	address netip.AddrPort
	roster  Roster
	hosts   []*testHost
}

func startFleet(t testing.TB, size int) *testFleet {
	f := &testFleet{t: t, address: anyPort, roster: Roster{}}
	f.startCoordinator()
	for i := range size {
		h := &testHost{page: must.Get(clock.OpenPage(filepath.Join(t.TempDir(), "page")))}
		t.Cleanup(func() { h.page.Close() })
		f.hosts, f.roster[HostID(i+1)] = append(f.hosts, h), anyPort
		f.startHost(HostID(i+1), false)
	}
	for _, h := range f.hosts {
		h.SetRoster(f.roster)
		<-h.Synced()
		h.SetBusy(true)
	}
	f.WantStops(true)
	f.until("engaged", func(s Status) bool { return s.Engaged })
	return f
}

func (f *testFleet) startCoordinator() {
	var conn *net.UDPConn
	conn, f.address = listen(f.t, f.address)
	c := must.Get(StartCoordinator(CoordinatorConfig{Conn: conn, Key: testKey}))
	f.Coordinator = c
	f.t.Cleanup(func() { c.Close() })
}

func (f *testFleet) startHost(id HostID, busy bool) {
	h := f.hosts[id-1]
	conn, address := listen(f.t, f.roster[id])
	f.roster[id] = address
	started := make(chan struct{})
	defer close(started)
	f.Join(id, address)
	host := must.Get(StartHost(HostConfig{
		Conn: conn, Key: testKey, ID: id, Page: h.page, Coordinator: f.address, Busy: busy,
		Freeze: func() { h.frozen.Store(true) },
		Thaw: func() {
			h.frozen.Store(false)
			if <-started; h.queued.Swap(false) {
				h.Stop()
			}
		},
	}))
	h.Host = host
	f.t.Cleanup(func() { host.Close() })
}

func (f *testFleet) until(what string, done func(Status) bool) Status {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 40*time.Second)
	defer cancel()
	s, err := f.Until(ctx, done)
	if err != nil {
		f.t.Fatalf("never %s: %+v", what, s)
	}
	return s
}

// hit acts as a stub and then as the agent. The host may not know yet that the fleet has engaged.
func (f *testFleet) hit(h *testHost) {
	for !h.page.Hold() || !h.Stop() {
		time.Sleep(time.Millisecond)
	}
}

func (f *testFleet) paused(pause uint32) Status {
	f.t.Helper()
	return f.until(fmt.Sprint("in pause ", pause), func(s Status) bool { return s.Paused && s.Confirmed && s.Pause == pause })
}

func (f *testFleet) resume(pause uint32) {
	f.t.Helper()
	f.Resume(pause, Normal)
	f.until("running", func(s Status) bool { return !s.Paused && s.Confirmed })
}

func (f *testFleet) heldClocks() []int64 {
	f.t.Helper()
	var clocks []int64
	for i, h := range f.hosts {
		fleet, held := h.page.Now()
		if !held || !h.frozen.Load() || h.Running() {
			f.t.Fatalf("host %d: held %v, frozen %v", i+1, held, h.frozen.Load())
		}
		clocks = append(clocks, fleet)
	}
	return clocks
}

func TestBrakeIsOnBeforeTheWorkBegins(t *testing.T) {
	f := startFleet(t, 3)
	f.WantStops(false)
	f.until("free", func(s Status) bool { return s.Phase == Free })
	page := f.hosts[0].page
	first, second := f.hosts[0].Brake(t.Context()), f.hosts[0].Brake(t.Context())
	first()
	fleet, _ := page.Now()
	real := page.Real()
	time.Sleep(time.Second)
	later, _ := page.Now()
	if rate := float64(later-fleet) / float64(page.Real()-real); rate > 1.1*horizon.BrakeRate {
		t.Errorf("under the brake the clock ran at %.2f", rate)
	}
	second()
	f.until("free again", func(s Status) bool { return s.Phase == Free })

	// A silent host keeps the fleet from slowing, and the work must not wait for ever.
	f.hosts[2].Close()
	f.hosts[0].Brake(t.Context())()
}

func TestHitsStopTheFleetWithinTheTolerance(t *testing.T) {
	for _, size := range []int{3, 60} { // the larger has relays
		f := startFleet(t, size)
		for pause := uint32(1); pause <= 20; pause++ {
			f.hit(f.hosts[int(pause)%size])
			s := f.paused(pause)
			clocks := f.heldClocks()
			skew := time.Duration(slices.Max(clocks) - slices.Min(clocks))
			if skew > horizon.DefaultTolerance || skew != s.Skew || len(f.Stops()) != size {
				t.Fatalf("skew %v, %d stops, %+v", skew, len(f.Stops()), s)
			}
			f.resume(pause)
			if h := f.hosts[0]; h.frozen.Load() || !h.Running() || h.Over() != pause {
				t.Fatalf("after pause %d: frozen %v, over %d", pause, h.frozen.Load(), h.Over())
			}
		}
		f.Close()
	}
}

func TestQueuedHitKeepsItsHostHeld(t *testing.T) {
	f := startFleet(t, 3)
	f.paused(must.Get(f.Pause()))
	before := f.heldClocks()
	f.hosts[1].queued.Store(true)
	f.Resume(1, Normal)
	f.paused(2)
	if after := f.heldClocks(); after[1] != before[1] {
		t.Errorf("its clock moved by %d ns", after[1]-before[1])
	}
}

func TestRestartedHostRejoinsThePause(t *testing.T) {
	f := startFleet(t, 3)
	f.paused(must.Get(f.Pause()))
	before := f.heldClocks()
	h := f.hosts[0]
	h.Close()
	h.frozen.Store(false)
	f.startHost(1, true)
	time.Sleep(3 * time.Second) // longer than a pause lasts without it
	if after := f.heldClocks(); !slices.Equal(before, after) {
		t.Errorf("clocks went from %v to %v", before, after)
	}
	f.resume(1)
}

func TestFleetOutlivesItsCoordinator(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3)
	f.paused(must.Get(f.Pause()))
	page := f.hosts[0].page
	must.Happen(t, "the ramp has grown", func() bool { return page.Curve().RateAt(page.Real()+int64(9500*time.Millisecond)) < 1 })
	if lag := f.outliveCoordinator(2 * time.Second); lag < 5*time.Second {
		t.Errorf("a whole ramp left it only %v behind", lag)
	}
}

// The lead and the ramp may still be growing, so they may be short.
func TestYoungPauseOutlivesItsCoordinator(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3)
	f.paused(must.Get(f.Pause()))
	f.outliveCoordinator(400 * time.Millisecond)
}

// outliveCoordinator replaces the coordinator of a paused fleet, and returns the fleet's lag after that.
func (f *testFleet) outliveCoordinator(leastLead time.Duration) time.Duration {
	t := f.t
	f.Close()
	for _, h := range f.hosts {
		if err := h.WaitRunning(t.Context()); err != nil || h.frozen.Load() || h.Stop() {
			t.Fatalf("error %v, frozen %v", err, h.frozen.Load())
		}
	}

	wall := time.Now()
	clock, _ := f.hosts[0].page.Now()
	lost := wall.Sub(time.Unix(0, clock))
	f.startCoordinator() // with an empty disk
	for id, address := range f.roster {
		f.Join(id, address)
	}
	f.WantStops(true)
	s := f.until("engaged", func(s Status) bool { return s.Engaged })
	if s.Epoch != 2 || lost < leastLead || s.Lag < lost-horizon.DefaultTolerance {
		t.Errorf("it did not go on from the hosts' clock, which was %v behind: %+v", lost, s)
	}
	return s.Lag
}

func TestOnlySealedDatagramsAreOpened(t *testing.T) {
	conn, _ := listen(t, anyPort)
	ours, theirs := must.Get(newLink(conn, testKey, nil)), must.Get(newLink(conn, Key{2}, nil))
	sent := &horizon.Message{Kind: horizon.KindReports, Reports: make([]horizon.Report, 23)}
	datagram := slices.Clone(ours.seal(sent))
	var got horizon.Message
	if len(datagram) > maxDatagram || !ours.open(slices.Clone(datagram), &got) || len(got.Reports) != 23 {
		t.Fatalf("%d bytes opened as %+v", len(datagram), got)
	}
	if theirs.open(slices.Clone(datagram), &got) || slices.Equal(datagram, ours.seal(sent)) {
		t.Error("another key opened it, or a nonce was used twice")
	}
	for i := range datagram {
		spoilt := slices.Clone(datagram)
		spoilt[i]++
		if ours.open(spoilt, &got) || ours.open(slices.Clone(datagram[:i]), &got) {
			t.Fatalf("opened with byte %d changed or missing", i)
		}
	}
	if n := testing.AllocsPerRun(100, func() { ours.open(ours.seal(sent), &got) }); n > 0 {
		t.Errorf("%v allocations for a datagram", n)
	}
}

func BenchmarkStopAndResume(b *testing.B) {
	for _, size := range []int{5, 30, 100} {
		b.Run(fmt.Sprint(size, "hosts"), func(b *testing.B) {
			f := startFleet(b, size)
			for pause := uint32(1); b.Loop(); pause++ {
				f.hit(f.hosts[0])
				f.paused(pause)
				f.resume(pause)
			}
		})
	}
}

// BenchmarkCPU reports the cost for each host, its share of the coordinator's included.
func BenchmarkCPU(b *testing.B) {
	const size = 10
	used := func() time.Duration {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, phase := range []Phase{Free, Engaged} {
		b.Run(phase.String(), func(b *testing.B) {
			f := startFleet(b, size)
			f.WantStops(phase == Engaged)
			f.until(phase.String(), func(s Status) bool { return s.Phase == phase })
			before := used()
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric(100*float64(used()-before)/float64(b.Elapsed())/size, "%core/host")
		})
	}
}
