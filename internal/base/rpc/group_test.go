package rpc

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/notify"
)

var whoServes = NewMethod[bool, int]("who") // true asks it to hang

// A testGroup is three servers, of which one leads, and one may be silent.
type testGroup struct {
	addresses      []string
	fingerprint    Fingerprint
	leader, silent atomic.Int32
	begun          atomic.Int32 // calls
	changed        notify.Signal
}

func startGroup(t *testing.T) *testGroup {
	t.Parallel()
	identity := must.Get(NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	g := &testGroup{fingerprint: identity.Fingerprint}
	g.silent.Store(-1)
	var listeners []net.Listener
	for i := range 3 {
		listeners = append(listeners, must.Get(net.Listen("tcp", "127.0.0.1:0")))
		g.addresses = append(g.addresses, listeners[i].Addr().String())
	}
	for i := range int32(3) {
		mux := http.NewServeMux()
		ServeLead(mux, func(string) bool { return true }, &g.changed, func() Lead {
			leads := g.leader.Load() == i
			if g.silent.Load() == i {
				<-t.Context().Done()
			}
			return Lead{Leads: leads, Term: uint64(i), Addresses: g.addresses, Problem: "it follows"}
		})
		anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
		whoServes.Handle(mux, 100, anyone, func(ctx context.Context, hang bool) (int, error) {
			if g.leader.Load() != i {
				return 0, Errorf(Misdirected, "it follows")
			}
			g.begun.Add(1)
			if hang {
				<-ctx.Done()
			}
			return int(i), nil
		})
		go func() { _ = Serve(t.Context(), listeners[i], identity, mux) }()
	}
	return g
}

func TestAClientFollowsTheLead(t *testing.T) {
	g := startGroup(t)
	var learnt atomic.Pointer[[]string]
	client := NewGroupClient(g.addresses[:1], nil, g.fingerprint, "", func(all []string) { learnt.Store(&all) })
	defer client.Close()
	for _, leader := range []int{2, 1, 0} {
		g.leader.Store(int32(leader))
		if got := must.Get(whoServes.Call(t.Context(), client, false)); got != leader {
			t.Errorf("server %d answered in place of %d", got, leader)
		}
	}
	if !slices.Equal(*learnt.Load(), g.addresses) || g.begun.Load() != 3 {
		t.Errorf("it learnt %v, and began %d calls", learnt.Load(), g.begun.Load())
	}
	g.leader.Store(-1)
	_, err := whoServes.Call(t.Context(), client, false)
	if CodeOf(err) != Unavailable || !strings.Contains(err.Error(), g.addresses[1]+": it follows") {
		t.Errorf("with no leader it got %v", err)
	}
	client.group.failedAt = time.Now().Add(time.Hour) // however slow this machine is, the next call follows at once
	if _, again := whoServes.Call(t.Context(), client, false); !errors.Is(again, err) {
		t.Errorf("the next call searched again, and got %v", again)
	}
}

func TestACallToASilentLeaderEndsAndIsNotRepeated(t *testing.T) {
	g := startGroup(t)
	client := NewGroupClient(g.addresses, nil, g.fingerprint, "", nil)
	defer client.Close()
	ended := make(chan error)
	go func() {
		_, err := whoServes.Call(t.Context(), client, true)
		ended <- err
	}()
	must.Happen(t, "the call has begun", func() bool { return g.begun.Load() == 1 })
	g.silent.Store(0)
	g.leader.Store(1)
	if err := <-ended; CodeOf(err) != Unavailable || !strings.Contains(err.Error(), "may or may not") || g.begun.Load() != 1 {
		t.Errorf("it got %v after %d calls", err, g.begun.Load())
	}
	if got := must.Get(whoServes.Call(t.Context(), client, false)); got != 1 {
		t.Errorf("server %d answered", got)
	}
}

// A coordinator's own reader knows it by loopback, and by the address that it advertises.
func TestASlowLeaderWithTwoAddressesKeepsItsCalls(t *testing.T) {
	t.Parallel()
	identity := must.Get(NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	listeners := []net.Listener{must.Get(net.Listen("tcp", "127.0.0.1:0")), must.Get(net.Listen("tcp", "127.0.0.1:0"))}
	addresses := []string{listeners[0].Addr().String(), listeners[1].Addr().String()}
	var isSlow atomic.Bool
	var slowAsks atomic.Int32
	finish := make(chan struct{})
	for i, listener := range listeners {
		mux := http.NewServeMux()
		isKnown := func(string) bool {
			if i == 0 && isSlow.Load() {
				slowAsks.Add(1)
				<-t.Context().Done()
			}
			return true
		}
		ServeLead(mux, isKnown, new(notify.Signal), func() Lead {
			if i == 1 && !isSlow.Load() {
				return Lead{Addresses: addresses} // so that the client begins with the first address
			}
			return Lead{Leads: true, Term: 7, Addresses: addresses}
		})
		anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
		whoServes.Handle(mux, 100, anyone, func(context.Context, bool) (int, error) {
			isSlow.Store(true)
			<-finish
			return i, nil
		})
		go func() { _ = Serve(t.Context(), listener, identity, mux) }()
	}
	client := NewGroupClient(addresses, nil, identity.Fingerprint, "", nil)
	defer client.Close()
	ended := make(chan error, 1)
	go func() {
		_, err := whoServes.Call(t.Context(), client, true)
		ended <- err
	}()
	// One ask times out, and one is the search's. A third shows that the client has stayed.
	must.Happen(t, "the client has searched", func() bool { return slowAsks.Load() >= 3 || len(ended) > 0 })
	close(finish)
	if err := <-ended; err != nil {
		t.Error(err)
	}
}
