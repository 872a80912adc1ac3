//go:build linux

package links

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
)

const source = "testdata/links"

func TestMain(m *testing.M) { rig.Main(m) }

// A fleet has the services door, a and b of testdata/links/relay, their brokers, a Node service and a proxy.
type fleet struct {
	rig.Fleet
	t       *testing.T
	api     *rpc.Client
	program string
	members map[string]*fleettest.Process
	door    string
	node    string

	lastID atomic.Int64
	routes sync.Map // by id
}

var services = []string{"door", "a", "b"}

var installNode = sync.OnceValues(func() ([]byte, error) {
	return exec.Command("npm", "ci", "--prefix", "../../"+source+"/node", "--no-audit", "--no-fund", "--omit=dev").CombinedOutput()
})

func start(t *testing.T, flags ...string) *fleet {
	f := &fleet{t: t, program: rig.Program(rig.Lull(), source+"/relay", flags...), members: map[string]*fleettest.Process{}}
	brokers := []string{rig.Program("go", source+"/brokers")}
	if out, err := installNode(); err != nil {
		t.Fatalf("npm ci: %v\n%s", err, out)
	}
	f.Fleet = rig.Start(t, fleettest.Config{Hosts: 2})
	f.api, brokers = f.Admin.API(), append(brokers, f.Dir, "processed")
	for _, service := range services {
		brokers = append(brokers, service+"-franz", service+"-kafkago", service+"-sarama")
	}
	rig.Must(f.Hosts[0].Launch("brokers", "brokers", brokers...))
	f.startOthers()
	rig.Until(t, "the brokers listen", func() bool {
		text, _ := os.ReadFile(filepath.Join(f.Dir, "brokers"))
		return strings.HasSuffix(string(text), "\n")
	})
	for _, service := range services {
		f.launch(service)
	}
	for _, service := range services {
		f.address(service)
	}
	f.door = f.address("door")
	return f
}

// startOthers starts the servers that have no hooks. They stay outside the fleet.
func (f *fleet) startOthers() {
	node := exec.CommandContext(f.t.Context(), "node", "../../"+source+"/node/hop.js")
	node.Stderr = os.Stderr
	out := bufio.NewReader(rig.Must(node.StdoutPipe()))
	rig.Check(f.t, node.Start())
	f.t.Cleanup(func() { _ = node.Wait() }) // the test's context has killed it
	f.node = strings.TrimSpace(rig.Must(out.ReadString('\n')))
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: r.In.FormValue("to")})
	}})
	f.t.Cleanup(proxy.Close)
	for name, address := range map[string]string{"node": f.node, "proxy": proxy.Listener.Addr().String()} {
		rig.Check(f.t, os.WriteFile(filepath.Join(f.Dir, name+".json"), fmt.Appendf(nil, `{"http": %q}`, address), 0o600))
	}
}

func (f *fleet) launch(service string) {
	f.members[service] = rig.Must(f.Hosts[slices.Index(services, service)%2].Launch("relay", service, f.program, f.Dir, service))
}

func (f *fleet) address(service string) string { return f.addresses(service)["http"] }

// addresses waits until a service is ready.
func (f *fleet) addresses(service string) map[string]string {
	var card map[string]string
	rig.Until(f.t, service+" is ready", func() bool {
		text, err := os.ReadFile(filepath.Join(f.Dir, service+".json"))
		return err == nil && json.Unmarshal(text, &card) == nil
	})
	return card
}

func traceOf(id int) string { return fmt.Sprintf("%032x", id) }

// request returns one that has a trace if its route needs that, and the headers that are given as names and values.
func (f *fleet) request(ctx context.Context, route string, headers ...string) (id int, _ *http.Request) {
	id = int(f.lastID.Add(1))
	f.routes.Store(id, route)
	address := fmt.Sprintf("http://%s/door?job=%d/%s", f.door, id, route)
	request := rig.Must(http.NewRequestWithContext(ctx, http.MethodGet, address, nil))
	if strings.Contains(route, "node:") {
		request.Header.Set("Traceparent", "00-"+traceOf(id)+"-0000000000000001-01")
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	return id, request
}

func do(request *http.Request) error {
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", request.URL, body)
	}
	return err
}

// send starts a request. The function that it returns waits for that to end well.
func (f *fleet) send(route string, headers ...string) (id int, succeed func()) {
	ctx, cancel := context.WithTimeout(f.t.Context(), rig.Patience)
	if f.lastID.Load()%10 == 9 { // its message would be delivered twice
		f.lastID.Add(1)
	}
	id, request := f.request(ctx, route, headers...)
	result := make(chan error, 1)
	go func() { result <- do(request) }()
	return id, func() {
		f.t.Helper()
		defer cancel()
		rig.Check(f.t, <-result)
	}
}

func (f *fleet) stack(hit string) []api.Frame {
	return rig.Must(api.GetStack.Call(f.t.Context(), f.api, api.StackRequest{Hit: hit, Detail: api.Detail{Locals: true}})).Frames
}

func (f *fleet) resume() { rig.Must(api.Continue.Call(f.t.Context(), f.api, api.ContinueRequest{})) }

// stopOn sends a request, and visits the stop that it makes.
func (f *fleet) stopOn(route string, visit func(id int, hit *api.Hit), headers ...string) {
	f.t.Helper()
	id, succeed := f.send(route, headers...)
	visit(id, f.Admin.Wait())
	f.resume()
	succeed()
}

func local(f api.Frame, name string) string {
	if i := slices.IndexFunc(f.Locals, func(v api.Variable) bool { return v.Name == name }); i >= 0 && !f.Locals[i].Unavailable {
		return f.Locals[i].Value
	}
	return ""
}

// headings returns one for each part of a stack after the first.
func headings(frames []api.Frame) (list []string) {
	for i, f := range frames[1:] {
		heading := string(f.Gap)
		if heading == "" {
			heading = strings.TrimSpace(string(f.Tie) + " " + f.Process)
		}
		if f.Gap != "" || f.Hop != frames[i].Hop || f.Tie != frames[i].Tie {
			list = append(list, heading)
		}
	}
	return list
}

// headingsFor returns those that each hop of a route may have, from the last hop to the first.
func headingsFor(route string) (hops [][]string) {
	from := "door"
	for hop := range strings.SplitSeq(route, ",") {
		way, to, _ := strings.Cut(hop, ":")
		switch way {
		case "node":
			hops = append(hops, []string{"traced from " + from}, []string{"foreign"})
		case "raft", "raft-batch": // the proposer may have yet to begin its wait
			hops, to = append(hops, []string{"proposed by " + from, "sent earlier by " + from}), from
		case "pool", "pool-value", "pool-twice":
			hops, to = append(hops, []string{"handed over by " + from}), from
		case "pool-batch":
			hops, to = append(hops, nil), from
		case "stream": // the stream's answer may be on its way
			hops = append(hops, []string{"sent earlier by " + from, "sent by " + from})
		case "request": // its sender may have given up, or have had the answer before a capture came
			hops = append(hops, []string{from, "sent earlier by " + from})
		case "publish", "fetch", "franz", "franz-largest", "processed", "kafkago", "sarama", "sarama-async":
			hops = append(hops, []string{"sent earlier by " + from})
		default:
			hops = append(hops, []string{from})
		}
		from = to
	}
	slices.Reverse(hops)
	return append(hops, []string{"untraced"})
}

// check fails the test if a stack from the leaf has a frame of another request's. It reports whether that has every hop.
func (f *fleet) check(frames []api.Frame) (whole bool) {
	f.t.Helper()
	id, err := strconv.Atoi(local(frames[0], "id"))
	route, known := f.routes.Load(id)
	if err != nil || !known {
		f.t.Fatalf("the leaf has no id:%s", describe(frames))
	}
	wrong, doorHasID := map[int]string{0: "main.odd", 1: "main.even"}[id%2], false
	for _, frame := range frames {
		job := local(frame, "job")
		isOthers := strings.HasPrefix(job, `"`) && !strings.HasPrefix(job, fmt.Sprintf(`"%d/`, id))
		if frame.Function == wrong || isOthers {
			f.t.Errorf("request %d on %s has another's frame, %s:%s", id, route, frame.Function, describe(frames))
		}
		doorHasID = doorHasID || frame.Function == "main.door"
	}
	got, want := headings(frames), headingsFor(route.(string))
	for i, heading := range got {
		if i < len(want) && slices.Contains(want[i], heading) {
			continue
		}
		if strings.Contains(heading, " ") || slices.Contains(services, heading) {
			f.t.Errorf("request %d on %s has the headings %q, want %q:%s", id, route, got, want, describe(frames))
		}
		return false
	}
	return len(got) == len(want) && doorHasID
}

func (f *fleet) checkWhole(route string, frames []api.Frame) {
	f.t.Helper()
	if !f.check(frames) {
		f.t.Errorf("%s has the headings %q, want %q:%s", route, headings(frames), headingsFor(route), describe(frames))
	}
}

func describe(frames []api.Frame) string {
	var text strings.Builder
	for _, f := range frames {
		if !f.Library {
			fmt.Fprintf(&text, "\n\t%d %s %s%s:%d job=%s %s unproven=%v", f.Hop, f.Process, f.Function, f.Gap, f.Line, local(f, "job"), f.Tie, f.Unproven)
		}
	}
	return text.String()
}
