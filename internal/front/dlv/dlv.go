// Package dlv is `lull dlv`: it serves version 2 of Delve's JSON-RPC API. Each connection is a session, so its breakpoints and holds end with it.
//
// The client sees one process, which is the one that has hit. The stacks of its goroutines go on into their callers' services.
// The package has its own copies of Delve's types, and does without net/rpc, since both would slow the start of every lull command.
package dlv

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/port"
	"lull.example/lull/internal/front/render"
)

const maxRequestBytes = 1 << 20

// A Server acts with its user's ticket.
type Server struct {
	Connect func() (*rpc.Client, error)
	// Log gets what Delve's API has no place for, such as a breakpoint's warnings.
	Log   *render.Printer
	Group string
	Mine  bool
	// Snapshot makes breakpoints hold nobody. It is off because an editor's user expects `set` to change the real request.
	// Turn it on for a fleet that others use. See journal/switches.md.
	Snapshot bool
	// AlwaysReady is as in api.BreakpointSpec.
	AlwaysReady bool
	// LibraryFrames shows every frame. It is off because libraries make up most of a stack across services.
	// Turn it on to debug a library. See journal/switches.md.
	LibraryFrames bool
}

// Listen opens a port on loopback. Delve's API has no login, so any other would lend the user's ticket to the network.
func Listen(address string) (net.Listener, error) {
	listener, err := port.Listen(address)
	if err == nil && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		_ = listener.Close()
		return nil, fmt.Errorf("%s is not on loopback, and Delve's API has no login; run `lull dlv` beside the editor, or reach it through an SSH tunnel", address)
	}
	return listener, err
}

// Serve serves each client that connects, until ctx ends.
func (server Server) Serve(ctx context.Context, listener net.Listener) {
	port.Serve(ctx, listener, server.serveClient, func(err error) { server.Log.Error("lull: ", err) })
}

// A session serves one client.
type session struct {
	Server
	fleet *client.Session
	rpc   *rpc.Client

	// These belong to the goroutine that reads requests.
	interrupt func()        // ends the wait of the latest command
	idle      chan struct{} // is closed once the latest command has ended

	stopped chan struct{} // has a value for each command whose client waits for an event

	mu            sync.Mutex // guards the rest
	stop          *stop      // nil while the client has nothing to read
	lastStoppedBy int        // the fleet's number of the breakpoint whose hit was last shown
	breakpoints   []*breakpoint
	watchpoint    watchpoint
	cleared       []int // the fleet's numbers of those that are gone, whose hits may yet come
	lastID        int
	paths         client.Paths
	localPaths    map[string]string // what paths has given for each file
	compared      map[string]bool   // see compareSource
}

type request struct {
	Method string             `json:"method"`
	Params [1]json.RawMessage `json:"params"`
	ID     json.RawMessage    `json:"id"`
}

type response struct {
	ID     json.RawMessage `json:"id"`
	Result any             `json:"result"`
	Error  any             `json:"error"`
}

func (server Server) serveClient(ctx context.Context, conn net.Conn) error {
	if runtime.GOOS == "linux" && !port.IsOwn(conn) { // elsewhere that cannot be told, and Delve too admits all of loopback
		return errors.New("refused, since it is another user's connection")
	}
	c, err := server.Connect()
	if err != nil {
		return err
	}
	fleet, err := client.Open(ctx, c)
	if err != nil {
		return client.Advise(err)
	}
	s := &session{Server: server, fleet: fleet, rpc: fleet.Client, paths: client.Paths{Dir: "."}, localPaths: map[string]string{}, compared: map[string]bool{}}
	s.Snapshot = s.Snapshot || !fleet.User.Role.Includes(api.RoleDebug)
	fleet.FollowStops()
	hasDetached, err := s.serve(ctx, conn)
	if hasDetached {
		fleet.Close()
	} else {
		fleet.Abandon()
	}
	return err
}

// A later is the reply of a method that may wait long. Other requests are answered meanwhile.
type later func() (any, error)

func (s *session) serve(ctx context.Context, conn io.ReadWriter) (hasDetached bool, _ error) {
	s.interrupt, s.idle, s.stopped = func() {}, make(chan struct{}), make(chan struct{}, 16)
	close(s.idle)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limited := &io.LimitedReader{R: conn}
	requests, methods := json.NewDecoder(limited), s.methods()
	for !hasDetached {
		var r request
		limited.N = maxRequestBytes
		err := requests.Decode(&r)
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("expected a request of Delve's API, of up to %d bytes: %w", maxRequestBytes, err)
		}
		respond := func(result any, err error) {
			reply := response{ID: r.ID, Result: result}
			if err != nil {
				reply = response{ID: r.ID, Error: render.Escape(err.Error())}
			}
			_ = json.NewEncoder(conn).Encode(reply) // in one write, which fails only if the client has left
		}
		name := strings.TrimPrefix(r.Method, "RPCServer.")
		if methods[name] == nil {
			respond(nil, fmt.Errorf("lull does not have Delve's method %.60q", name))
			continue
		}
		s.mu.Lock()
		result, err := methods[name](ctx, r.Params[0])
		s.mu.Unlock()
		if wait, isLater := result.(later); isLater {
			waiting.Go(func() { respond(wait()) })
		} else {
			respond(result, err)
		}
		hasDetached = name == "Detach"
	}
	return true, nil
}
