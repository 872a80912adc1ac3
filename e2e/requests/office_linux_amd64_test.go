// Package requests tests the commands that start from a request in flight.
package requests

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestMain(m *testing.M) { rig.Main(m) }

// An office is a ring of desks. Each is alone in its group, which has its name.
type office struct {
	rig.Fleet
	addresses []string
	desks     []*fleettest.Process
}

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}

func openOffice(t testing.TB, hosts int, names []string, buildFlags ...string) *office {
	desk := rig.Program(rig.Lull(), "e2e/requests/testdata/desk", buildFlags...)
	o := &office{Fleet: rig.Start(t, fleettest.Config{Hosts: hosts})}
	for range names {
		o.addresses = append(o.addresses, rig.Must(fleettest.FreeAddress()).String())
	}
	for i, name := range names {
		o.desks = append(o.desks, rig.Must(o.Hosts[i%hosts].Launch(name, name, desk, o.addresses[i], o.addresses[(i+1)%len(names)])))
		rig.Until(t, name+" serves", func() bool { return o.get(t.Context(), i, "/red/") == nil })
	}
	rig.Must(o.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == len(names) }))
	return o
}

func threeDesks(t testing.TB, buildFlags ...string) *office {
	return openOffice(t, 3, []string{"front", "middle", "back"}, buildFlags...)
}

// get takes pairs of a header's name and value.
func (o *office) get(ctx context.Context, desk int, path string, headers ...string) error {
	request := rig.Must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+o.addresses[desk]+path, nil))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// send leaves a request to the first desk in flight.
func (o *office) send(path string, headers ...string) {
	go func() { _ = o.get(o.T.Context(), 0, path, headers...) }() // it ends with the test
}

// load has each of some clients send one request after another, until the test ends.
func (o *office) load(clients int, next func(client, n int) (path string), answered func(path string)) {
	var running sync.WaitGroup
	o.T.Cleanup(running.Wait)
	for c := range clients {
		running.Go(func() {
			for n := 0; o.T.Context().Err() == nil; n++ {
				path := next(c, n)
				_ = o.get(o.T.Context(), 0, path) // it fails only as the test ends
				answered(path)
			}
		})
	}
}

func (o *office) list(flags ...string) api.RequestList {
	return rig.Ask[api.RequestList](o.Admin, "requests", flags...)
}

// await returns a request once it is listed at a marked line of a process.
func (o *office) await(path, process, mark string) (found api.Request) {
	o.T.Helper()
	var last api.RequestList
	defer func() {
		if found.ID == "" {
			o.T.Logf("the last list was %+v", last)
		}
	}()
	rig.Until(o.T, fmt.Sprintf("%s is at %s in %s", path, mark, process), func() bool {
		last = o.list()
		for _, r := range last.Requests {
			if r.Operation == "GET "+path && r.Process == process && isAt(r.File, r.Line, mark) && r.State != "runnable" {
				found = r
			}
		}
		return found.ID != ""
	})
	return found
}

var source = strings.Split(string(rig.Must(os.ReadFile("testdata/desk/main.go"))), "\n")

func isAt(file string, line int, mark string) bool {
	return strings.HasSuffix(file, "desk/main.go") && strings.HasSuffix(source[line-1], "// at "+mark)
}

func ids(list api.RequestList) (all []string) {
	for _, r := range list.Requests {
		all = append(all, r.ID)
	}
	return all
}
