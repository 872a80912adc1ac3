package segments

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/store/storetest"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/segment/placement"
)

// A fleet is an index, and real stores on loopback.
type fleet struct {
	testing.TB
	*Index
	db      *store.DB
	stores  []*segment.Store
	endTerm func()

	siteMu sync.Mutex
	all    []Site
	kills  []func()
}

func newFleet(t testing.TB, hosts int) *fleet {
	f := &fleet{TB: t, db: storetest.Open(t), endTerm: func() {}}
	for i := range hosts {
		s, mux := segment.Open(t.TempDir(), 0), http.NewServeMux()
		anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
		s.Handle(mux, anyone, anyone)
		identity := must.Get(rpc.NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
		listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
		ctx, kill := context.WithCancel(t.Context())
		go rpc.Serve(ctx, listener, identity, mux) //nolint:errcheck // its callers meet any error
		contact := segment.Contact{Address: listener.Addr().String(), Fingerprint: identity.Fingerprint}
		site := Site{placement.Place{Name: HostPlace(fmt.Sprint(i)), Session: "1"}, rpc.NewClient(contact.Address, contact.Fingerprint, ""), contact}
		f.stores, f.all, f.kills = append(f.stores, s), append(f.all, site), append(f.kills, kill)
	}
	f.elect()
	t.Cleanup(func() { f.endTerm() })
	return f
}

func (f *fleet) elect() {
	f.endTerm()
	ctx, cancel := context.WithCancel(f.Context())
	x := must.Get(Open(ctx, f.db, func() []Site {
		f.siteMu.Lock()
		defer f.siteMu.Unlock()
		return slices.Clone(f.all)
	}))
	var running sync.WaitGroup
	running.Go(func() { x.Run(ctx) })
	f.Index, f.endTerm = x, func() { cancel(); running.Wait() }
}

// forget ends a host, and takes it off the roster.
func (f *fleet) forget(host int) {
	f.kills[host]()
	f.siteMu.Lock()
	f.all = slices.DeleteFunc(f.all, func(s Site) bool { return s.Name == HostPlace(fmt.Sprint(host)) })
	f.siteMu.Unlock()
	f.lookAtPlaces()
}

const blockBytes = 32 << 10

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // it never fails
	return data
}

// put returns once two hosts have some bytes.
func (f *fleet) put(host int, data []byte) []segment.Extent {
	w := must.Get(f.stores[host].Create(segment.Heaps))
	extents, receipt := must.Get(w.Append(slices.Collect(slices.Chunk(data, blockBytes))...)), must.Get(w.Close())
	f.Add(fmt.Sprint(host), receipt)
	must.Succeed(f, f.Await(f.Context(), receipt))
	return extents
}

func TestAStreamOutlivesItsLeaderAndAllItsHosts(t *testing.T) {
	f := newFleet(t, 4)
	var extents []segment.Extent
	var want [][]byte
	for i := range 5 {
		want = append(want, noise(100<<i))
		more, receipt, err := f.stores[0].Stream(segment.Hits).Append(want[i])
		f.Add("0", receipt)
		must.Succeed(t, errors.Join(err, f.Await(t.Context(), receipt)))
		extents = append(extents, more...)
		f.elect()
	}
	for host := range 3 {
		must.Succeed(t, f.HandOver(t.Context(), fmt.Sprint(host)))
		f.forget(host)
		if got := must.Get(f.Read(t.Context(), extents...)); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("after host %d has left, the blocks differ", host)
		}
	}
	f.forget(3)
	if _, err := f.Read(t.Context(), extents...); !errors.Is(err, segment.ErrLost) {
		t.Errorf("with no host left, it gives %v", err)
	}
}

var s3 = flag.String("s3", "", "the `URL` of a bucket that anyone may write to, with which the benchmarks compare segments")

func askS3(b *testing.B, method, name string, body []byte, header ...string) {
	request := must.Get(http.NewRequest(method, *s3+"/"+name, bytes.NewReader(body)))
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	must.Succeed(b, err)
	defer response.Body.Close()
	if must.Get(io.Copy(io.Discard, response.Body)); response.StatusCode >= http.StatusMultipleChoices {
		b.Fatal(response.Status)
	}
}

func BenchmarkStoreAndRead(b *testing.B) {
	for _, size := range []int{64 << 10, 1 << 20, 7 << 20} {
		f, data := newFleet(b, 2), noise(size)
		extents := f.put(0, data)
		compare := func(name string, segments, bucket func()) {
			b.Run(fmt.Sprintf("%s/%dKiB/segments", name, size>>10), func(b *testing.B) {
				for b.Loop() {
					segments()
				}
			})
			if *s3 != "" {
				b.Run(fmt.Sprintf("%s/%dKiB/s3", name, size>>10), func(b *testing.B) {
					for b.Loop() {
						bucket()
					}
				})
			}
		}
		var last string
		compare("store", func() { f.put(0, data) }, func() { last = rand.Text(); askS3(b, http.MethodPut, last, data) })
		compare("read-a-block", func() { must.Get(f.Read(b.Context(), extents[mathrand.N(len(extents))])) }, func() {
			start := mathrand.N(len(extents)) * blockBytes
			askS3(b, http.MethodGet, last, nil, "Range", fmt.Sprintf("bytes=%d-%d", start, start+blockBytes-1))
		})
	}
}

// It leaves out the placement.AbsentAfter for which a silent host is awaited.
func BenchmarkRepair(b *testing.B) {
	const hosts, each = 8, 128
	for range b.N {
		b.StopTimer()
		f, data := newFleet(b, hosts), noise(1<<20)
		for i := range hosts * each {
			f.put(i%hosts, data)
		}
		b.SetBytes(f.stores[0].Room().Used)
		b.StartTimer()
		for f.forget(0); f.Trouble() != ""; {
			time.Sleep(time.Millisecond)
		}
	}
}
