package reader

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/target"
)

var (
	programs  = flag.String("programs", "", "a pattern of the binaries for BenchmarkManyBuilds, such as the real-sized Fernhill's 'DIR/service-*'")
	redeploys = flag.Int("redeploys", 200, "how many times BenchmarkManyBuilds replaces one of them")
)

// readerOf returns a reader whose coordinator shares its home, and takes each build's id for the name of its file.
func readerOf(b *testing.B, h home.Home) *reader {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	identity := must.Get(rpc.NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	mux, anyone := http.NewServeMux(), func(r *http.Request) (context.Context, error) { return r.Context(), nil }
	readerapi.FindBuild.Handle(mux, 1<<10, anyone, func(_ context.Context, id target.BuildID) (string, error) { return string(id), nil })
	go func() { _ = rpc.Serve(b.Context(), listener, identity, mux) }()
	return &reader{shelf: newShelf(b.Context(), rpc.NewClient(listener.Addr().String(), identity.Fingerprint, ""), h)}
}

func residentMiB(field string) float64 {
	_, rest, _ := strings.Cut(string(must.Get(os.ReadFile("/proc/self/status"))), field+":")
	return must.Get(strconv.ParseFloat(strings.Fields(rest)[0], 64)) / 1024
}

// BenchmarkManyBuilds prepares all builds at once, as a fleet's first breakpoint does, and then redeploys them in turn.
// After each redeploy it resolves a new function in every build, so that all are in use.
func BenchmarkManyBuilds(b *testing.B) {
	paths := must.Get(filepath.Glob(*programs))
	if len(paths) == 0 {
		b.Skip("it needs -programs")
	}
	h := home.Home(b.TempDir())
	must.Succeed(b, os.Mkdir(h.Builds(), 0o700))
	r, running := readerOf(b, h), make([]target.BuildID, len(paths))
	deploy := func(n int) target.BuildID {
		id := target.BuildID(fmt.Sprint(n))
		must.Succeed(b, os.Symlink(paths[n%len(paths)], filepath.Join(h.Builds(), string(id))))
		running[n%len(paths)] = id
		r.shelf.keep(slices.Clone(running))
		return id
	}
	began := time.Now()
	var preparing sync.WaitGroup
	for n := range paths {
		id := deploy(n)
		preparing.Go(func() { r.prepareForHits(id) })
	}
	preparing.Wait()
	b.ReportMetric(time.Since(began).Seconds(), "s-to-prepare-all")
	b.ReportMetric(residentMiB("VmHWM"), "MiB-at-most-till-then")
	noSource := func(target.SourceQuery) (string, error) { return "", os.ErrNotExist }
	names := must.Get(must.Get(r.shelf.get(b.Context(), running[0])).Unloaded(noSource).Symbols(api.SymbolsRequest{Kind: api.Functions, Filter: `^net/http\.[a-z]\w+$`})).Names
	var took []time.Duration
	for n := range *redeploys {
		r.prepareForHits(deploy(len(paths) + n))
		for _, id := range running {
			began := time.Now()
			_, _ = must.Get(r.shelf.get(b.Context(), id)).Unloaded(noSource).Resolve(names[n%len(names)], "") // some builds lack it
			took = append(took, time.Since(began))
		}
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "ms-to-resolve-median")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "ms-to-resolve-p99")
	b.ReportMetric(residentMiB("VmHWM"), "MiB-at-most")
	b.ReportMetric(residentMiB("VmRSS"), "MiB-at-end")
	b.ReportMetric(residentMiB("RssFile"), "MiB-of-files-at-end")
}
