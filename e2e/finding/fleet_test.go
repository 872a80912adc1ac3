//go:build linux

package finding

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

const group = "labelled"

func TestMain(m *testing.M) { rig.Main(m) }

// A fleet is one process of testdata/shapes/labelled.
type fleet struct {
	rig.Fleet
	t       *testing.T
	address string
}

func start(t *testing.T) *fleet { return startWith(t, 1) }

func startWith(t *testing.T, coordinators int) *fleet {
	t.Parallel()
	program := rig.Program(rig.Lull(), "testdata/shapes/labelled")
	f := &fleet{Fleet: rig.Start(t, fleettest.Config{Hosts: 1, Coordinators: coordinators}), t: t}
	file := filepath.Join(f.Dir, "address")
	rig.Must(f.Hosts[0].Launch(group, group, program, file))
	rig.Until(t, "it listens", func() bool {
		text, _ := os.ReadFile(file)
		f.address = string(text)
		return f.address != ""
	})
	return f
}

// send makes one request, and returns its status or 0. A path that starts with "h2" goes by HTTP/2.
func (f *fleet) send(path string, header ...string) int {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	defer transport.CloseIdleConnections()
	path, second := strings.CutPrefix(path, "h2")
	transport.Protocols.SetHTTP1(!second)
	transport.Protocols.SetUnencryptedHTTP2(second)
	request := rig.Must(http.NewRequestWithContext(f.t.Context(), http.MethodPost, "http://"+f.address+path, nil))
	for pair := range slices.Chunk(header, 2) {
		request.Header[pair[0]] = append(request.Header[pair[0]], pair[1])
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	_ = response.Body.Close()
	return response.StatusCode
}

// stop sends a request that stops the fleet, and returns its hit and a way to let it end.
func (f *fleet) stop(path string, header ...string) (hit *api.Hit, finish func()) {
	done := make(chan int, 1)
	go func() { done <- f.send(path, header...) }()
	return f.Admin.Wait(), func() {
		f.Admin.Do("continue")
		<-done
	}
}

func set(u rig.User, location string, flags ...string) string {
	return strconv.Itoa(rig.Ask[api.Breakpoint](u, "break", append([]string{group, location}, flags...)...).ID)
}

// hits lists some hits by their message, or else by the name that leaf was given.
func (f *fleet) hits(flags ...string) (byName map[string]api.Hit, names string) {
	byName = map[string]api.Hit{}
	var all []string
	for _, hit := range rig.Ask[api.HitList](f.Admin, "hits", flags...).Hits {
		name := hit.Message
		if hit.Kind != api.HitLog {
			name = f.Admin.Print("name", "--hit", hit.ID)
		}
		name = strings.Trim(name, `"`)
		byName[name], all = hit, append(all, name)
	}
	slices.Sort(all)
	return byName, strings.Join(all, " ")
}

func (f *fleet) expect(names string, flags ...string) {
	f.t.Helper()
	if _, got := f.hits(flags...); got != names {
		f.t.Errorf("hits %v lists %q; want %q\n%s", flags, got, names, f.Admin.Do("hits"))
	}
}
