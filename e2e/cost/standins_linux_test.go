package cost

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/version"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/ticket"
)

// BenchmarkCoordinator is BenchmarkLargeFleet for 1,000 hosts, 640 of which have a member.
// Stand-ins take the agents' place: they have real connections, but no disk, clock or processes.
func BenchmarkCoordinator(b *testing.B) {
	const hosts, members = 1000, 640
	fleet := rig.Start(b, fleettest.Config{})
	invitation := rig.Must(ticket.Parse(strings.TrimSpace(fleet.Admin.Do("invite", "--host"))))
	for h := range hosts {
		joinStandIn(b, invitation, h, h < members)
	}
	measureBreaks(b, fleet, members)
}

var counterBinary = sync.OnceValue(func() []byte { return rig.Must(os.ReadFile(counter())) })

func joinStandIn(b *testing.B, invitation ticket.Ticket, h int, hasMember bool) {
	inventory := hostapi.Inventory{Serial: 1}
	for n := range 10 {
		process := api.Process{Name: fmt.Sprint("p", h, "-", n), Group: fmt.Sprint("idle", n), PID: 1000 + n, Incarnation: uint64(10*h + n + 1), Executable: "/opt/bin/service"}
		if n == 0 && hasMember {
			process.Group, process.Build = "counter", string(rig.Must(target.Identify(bytes.NewReader(counterBinary()))))
		}
		inventory.Processes = append(inventory.Processes, process)
	}
	identity := rig.Must(rpc.NewIdentity(rig.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	port := rig.Must(endpoint.Listen("127.0.0.1:0"))
	b.Cleanup(port.Close)
	go func() { _ = rpc.Serve(b.Context(), port.Calls, identity, standInRoutes(inventory, hasMember)) }()

	session := rand.Text()
	client := invitation.Client().InSession(session)
	b.Cleanup(client.Close)
	rig.Must(hostapi.Join.Call(b.Context(), client, hostapi.JoinRequest{
		Protocol: hostapi.Protocol, Version: version.String(), Name: fmt.Sprint("h", h), Address: port.Address().String(),
		Fingerprint: identity.Fingerprint, Session: session, Site: hostapi.Site{Home: session}, Inventory: inventory,
	}))
	go func() { _, _ = hostapi.Linger.Call(b.Context(), client, api.None{}) }()
}

// standInRoutes answers as a host on which every breakpoint fits.
func standInRoutes(inventory hostapi.Inventory, hasMember bool) http.Handler {
	mux := http.NewServeMux()
	anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
	hostapi.GetBuild.Handle(mux, hostapi.MaxRequestBytes, anyone, func(_ context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
		return builds.Part(rig.Must(os.Open(counter())), request.Offset)
	})
	hostapi.Apply.Handle(mux, hostapi.MaxRequestBytes, anyone, func(_ context.Context, request hostapi.ApplyRequest) (*hostapi.Inventory, error) {
		if request.Intents == nil || !hasMember {
			return nil, nil
		}
		armed := inventory
		armed.Serial, armed.Arming = request.Serial+1, map[int]hostapi.Arming{request.Intents.Changed.LastID: {Armed: 1}}
		return &armed, nil
	})
	return mux
}
