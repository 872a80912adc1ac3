package up

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/fleetfile"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/launch"
)

// restartSocket, in the home, takes the name of a service or a group, and answers with a restartReply.
const restartSocket = "up.sock"

type restartReply struct {
	api.Restarted
	Error string `json:"error,omitempty"`
}

// Restart has the supervisor of a home restart one service, or each member of a group in turn.
func Restart(h home.Home, name string) (api.Restarted, error) {
	conn, err := launch.Dial(h.Path(restartSocket))
	if err != nil {
		return api.Restarted{}, fmt.Errorf("no `lull up` or `lull agent --fleet` runs in %s; restart a service where it was started", h)
	}
	defer conn.Close()
	var reply restartReply
	if err := errors.Join(json.NewEncoder(conn).Encode(name), json.NewDecoder(conn).Decode(&reply)); err != nil {
		return api.Restarted{}, fmt.Errorf("the fleet's supervisor did not answer: %w", err)
	}
	if reply.Error != "" {
		return reply.Restarted, errors.New(reply.Error)
	}
	return reply.Restarted, nil
}

// serveRestarts takes requests one at a time, until ctx ends. Call it before any service starts, since a user
// who sees one run may restart it. Requests wait until the services are sent on the channel, and they are its own from then on.
func (s *supervisor) serveRestarts(ctx context.Context, processes []fleetfile.Process) (chan<- map[string]*child, error) {
	listener, err := launch.Listen(s.Home.Path(restartSocket))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	started := make(chan map[string]*child, 1)
	go func() {
		var services map[string]*child
		for ctx.Err() == nil {
			conn, err := listener.AcceptUnix()
			if err != nil {
				time.Sleep(pollPeriod)
				continue
			}
			var reply restartReply
			name, err := readRestart(conn)
			if err == nil && services == nil {
				select {
				case services = <-started:
				case <-time.After(startPatience):
					err = errors.New("the fleet is still starting; the output of `lull up` may say why")
				}
			}
			if err == nil {
				reply.Restarted, err = s.restart(ctx, name, processes, services)
			}
			if err != nil {
				reply.Error = err.Error()
			}
			_ = json.NewEncoder(conn).Encode(reply) // its user may have left
			_ = conn.Close()
		}
	}()
	return started, nil
}

func readRestart(conn *net.UnixConn) (name string, err error) {
	const maxBytes = 4096
	if err := errors.Join(conn.SetReadDeadline(time.Now().Add(probeTimeout)), json.NewDecoder(io.LimitReader(conn, maxBytes)).Decode(&name)); err != nil {
		return "", fmt.Errorf("read the service's name: %w", err)
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return "", err
	}
	var peer *unix.Ucred
	failure := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err = errors.Join(failure, err); err == nil && peer.Uid != 0 && int(peer.Uid) != os.Geteuid() {
		err = errors.New("only the user who started the fleet may restart its services")
	}
	return name, err
}

func (s *supervisor) restart(ctx context.Context, name string, processes []fleetfile.Process, services map[string]*child) (restarted api.Restarted, _ error) {
	var known []string
	var dropped []string // programs that an earlier member has not run again, so later members do not wait for them
	for _, process := range processes {
		if known = append(known, process.Name, process.Group); process.Name != name && process.Group != name {
			continue
		}
		if err := errors.Join(check(process), s.checkOutput(process.Name)); err != nil {
			return restarted, fmt.Errorf("%s was left as it is: %w", process.Name, err)
		}
		for ; s.isPaused(ctx, s.homeOf(process.Host)); time.Sleep(pollPeriod) {
			if len(restarted.Names) == 0 || ctx.Err() != nil {
				return restarted, fmt.Errorf("the fleet is stopped, so %s could not shut down; continue first", process.Name)
			}
		}
		s.sayf("restarting %s", process.Name)
		programs := startedBy(s.homeOf(process.Host), services[process.Name], process.Name)
		if !s.children.endService(startStopwatch(s.homeOf(process.Host)), services[process.Name], process.Name) {
			return restarted, fmt.Errorf("%s was not started again, since a process of it has outlasted SIGKILL; it may be another user's", process.Name)
		}
		started, err := s.startServices(ctx, []fleetfile.Process{process})
		if err != nil {
			return restarted, err
		}
		service := started[process.Name]
		if services[process.Name] = service; s.admin != nil && !s.awaitServices(ctx, started, true) {
			return restarted, fmt.Errorf("%s was started again, but has yet to join the fleet; its output may say why", process.Name)
		}
		if !awaitRunning(ctx, s.homeOf(process.Host), service) {
			return restarted, fmt.Errorf("%s was started again, but still waits for the fleet or for its breakpoints; its output may say why", process.Name)
		}
		missing, err := s.awaitWrapper(ctx, process, service, programs, dropped)
		if err != nil {
			return restarted, err
		}
		if len(missing) > 0 {
			dropped = append(dropped, missing...)
			restarted.Notes = append(restarted.Notes, fmt.Sprintf("%s has yet to run %s, which it ran before", process.Name, strings.Join(missing, ", ")))
		}
		if service.gone() && service.status != 0 {
			return restarted, fmt.Errorf("%s was started again, and %s", process.Name, service.outcome())
		}
		restarted.Names = append(restarted.Names, process.Name)
	}
	if len(restarted.Names) == 0 {
		return restarted, fmt.Errorf("no service or group %.80q was started here%s", name, suggest.Hint(name, known))
	}
	return restarted, nil
}

// awaitRunning reports whether a service runs or has exited, before patience ends. Its agent
// records it during its launch, which ends once it is armed.
func awaitRunning(ctx context.Context, h home.Home, service *child) bool {
	dir, _, err := members.RunDirOf(h)
	for watch := startStopwatch(h); err == nil && ctx.Err() == nil && watch.elapsed() < startPatience; time.Sleep(pollPeriod) {
		records, _ := dir.Records() // one may go while they are read
		isRecorded := slices.ContainsFunc(records, func(r members.Record) bool { return r.ID.Pid == service.pid })
		if service.neverJoins() || isRecorded && !launch.IsUnderWay(string(dir), service.pid) {
			return true
		}
	}
	return false
}

func (s *supervisor) isPaused(ctx context.Context, h home.Home) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if s.admin == nil { // a host's ticket cannot ask, but its clock shows
		watch := startStopwatch(h)
		for start := watch.elapsed(); watch.elapsed() == start; time.Sleep(pollPeriod) {
			if ctx.Err() != nil {
				return true
			}
		}
		return false
	}
	status, _ := api.GetStatus.Call(ctx, s.admin, api.None{}) // with no coordinator there is no pause
	return status.State == api.Paused
}
