package tcptimer

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
)

func TestASenderIsJudgedThroughTranslatedAddresses(t *testing.T) {
	elsewhere := netip.MustParseAddrPort("192.0.2.1:9")
	listener := must.Get(net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	sender := must.Get(net.Dial("tcp", listener.Addr().String()))
	receiver := must.Get(listener.AcceptTCP())
	defer receiver.Close()
	go func() { _, _ = sender.Write(make([]byte, 64<<20)) }()
	ends := proc.Ends{Local: receiver.LocalAddr().(*net.TCPAddr).AddrPort(), Remote: receiver.RemoteAddr().(*net.TCPAddr).AddrPort()}
	judge := func(seenAs ...proc.Ends) (closed, unknown bool) {
		var full []Full
		for _, e := range seenAs {
			control(t, receiver, func(fd int) { full = append(full, Full{e, info(fd).Bytes_received}) })
		}
		var own []Sender
		for _, s := range must.Get(FindSenders([]proc.ID{self()}, full)) {
			if s.Ends.Remote == ends.Local && s.Unsent > 0 { // other tests share this network
				own = append(own, s)
			}
		}
		return Judge(full, own)
	}
	for _, isClosed := range []bool{false, true} {
		for _, seenAs := range []proc.Ends{ends, {Local: elsewhere, Remote: ends.Remote}, {Local: ends.Local, Remote: elsewhere}} {
			must.Happen(t, "the sender is found as it is", func() bool {
				closed, unknown := judge(seenAs)
				return closed == isClosed && !unknown
			})
		}
		if _, unknown := judge(ends, proc.Ends{Local: ends.Local, Remote: elsewhere}); !unknown {
			t.Error("one sender vouches for two connections")
		}
		_ = sender.Close()
	}
}

// A heldClock ran until some real time, and has been held since.
type heldClock struct{ since int64 }

func (heldClock) Real() int64              { return time.Now().UnixNano() }
func (c heldClock) Now() (int64, bool)     { return min(c.Real(), c.since), c.Real() >= c.since }
func (c heldClock) Curve() clock.Curve     { return clock.Curve{HoldUntil: c.since + int64(time.Hour)} }
func (heldClock) Written() <-chan struct{} { return nil }

func TestTheGuardActsAsAPauseBegins(t *testing.T) {
	for phase := time.Duration(0); phase < tick; phase += 7 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			pause, scans := time.Now().Add(time.Second+phase), make(chan time.Time, 100)
			guard := Guard{Clock: heldClock{pause.UnixNano()}, Members: func() []proc.ID { scans <- time.Now(); return nil }}
			go guard.Run(t.Context())
			if late := (<-scans).Sub(pause); late < 0 || late > 20*time.Millisecond {
				t.Errorf("the first scan came %v into the pause", late)
			}
		})
	}
}

// A stalledClock waits at its ceiling, with no hold.
type stalledClock struct{ heldClock }

func (c stalledClock) Now() (int64, bool) { return min(c.Real(), c.since), false }

func (c stalledClock) Curve() clock.Curve {
	return clock.Curve{Segments: []clock.Segment{{Rate: 1}, {Real: c.since, Fleet: c.since}}}
}

func TestTheGuardActsAsTheClockBeginsToLoseTime(t *testing.T) {
	for phase := time.Duration(0); phase < scanGap+tick; phase += 7 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			stall, scans := time.Now().Add(time.Second+phase), make(chan time.Time, 100)
			guard := Guard{Clock: stalledClock{heldClock{stall.UnixNano()}}, Members: func() []proc.ID { scans <- time.Now(); return nil }}
			go guard.Run(t.Context())
			if late := (<-scans).Sub(stall); late < 0 || late > 20*time.Millisecond {
				t.Errorf("the first look came %v into the stall", late)
			}
		})
	}
}

// A resumedClock was held until some real time, and has run since.
type resumedClock struct{ heldClock }

func (c resumedClock) Now() (int64, bool) { return max(c.Real(), c.since), c.Real() < c.since }

func (c resumedClock) Curve() clock.Curve {
	return clock.Curve{Segments: []clock.Segment{{Rate: 1}}, HoldUntil: c.since + int64(time.Hour)}
}

// A connection that fills while the clock is still picking up has lost time too.
func TestTheGuardLooksOnceMoreAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume, later := time.Now().Add(time.Second), 0
		guard := Guard{Clock: resumedClock{heldClock{resume.UnixNano()}}, Members: func() []proc.ID {
			if time.Now().After(resume) {
				later++
			}
			return nil
		}}
		go guard.Run(t.Context())
		time.Sleep(time.Minute)
		if synctest.Wait(); later < 1 || later > 2 {
			t.Errorf("it looked %d times after the pause", later)
		}
	})
}
