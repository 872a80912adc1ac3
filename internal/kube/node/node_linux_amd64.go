// Package node runs beside each node's agent. It is a plugin of the container runtime (NRI), which sees each container's
// final arguments, the image's entry point included, and puts `lull run` in front. It also tells new pods when to start.
// It calls the API server only before it registers, so no container waits for that.
package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	nri "github.com/containerd/nri/pkg/api"
	"github.com/containerd/nri/pkg/stub"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/grace"
)

const (
	launcherCopy = kube.StateDir + "/lull"
	agentSocket  = kube.SharedDir + "/" + kube.SocketFile

	retryPeriod = time.Second
	// An agent or a runtime that has been away for goneAfter is not just restarting. It is under kube.AbsenceLimit,
	// so that a pod whose gate has given up does not then fail for want of the agent.
	goneAfter = kube.AbsenceLimit / 4
	// turnWait is how long a gate's question is held before it is told to ask again.
	turnWait = 2 * time.Second
	// releasePeriod spreads the starts of the pods that have waited, which would otherwise take the node's cores just as its services wake.
	releasePeriod = 500 * time.Millisecond
)

// A Node is safe for concurrent use.
type Node struct {
	key          kube.Key
	findStopping func(context.Context) (string, error) // see FindStopping

	mu          sync.Mutex
	registered  bool      // the runtime shows it each new container
	postponed   bool      // it waits for a container to end, and will then register
	runtimeSeen time.Time // when it last was, or when the node started
	tooOld      error     // of the runtime
	agentSeen   time.Time
	released    time.Time // when a pod that had waited last started
}

// Run serves until ctx ends. launcher is the lull command that containers get.
func Run(ctx context.Context, key kube.Key, launcher, listen string, findStopping func(context.Context) (string, error)) error {
	program, err := os.ReadFile(launcher)
	if err != nil {
		return err
	}
	// A running container keeps the file that it has.
	err = errors.Join(os.WriteFile(launcherCopy+".new", program, 0o755), os.Rename(launcherCopy+".new", launcherCopy), os.MkdirAll(kube.SharedDir, 0o755))
	if err != nil {
		return err
	}
	n := &Node{key: key, findStopping: findStopping, runtimeSeen: time.Now(), agentSeen: time.Now()}
	go n.watchAgent(ctx)
	go n.stayRegistered(ctx)
	ender := grace.NewEnder(key)
	go ender.Run(ctx)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", n.serveTurn)
	mux.HandleFunc("GET /ready", n.serveReady)
	mux.Handle(grace.Route, ender)
	server := &http.Server{Addr: listen, Handler: mux, ReadHeaderTimeout: turnWait, IdleTimeout: turnWait}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	err = server.ListenAndServe()
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (n *Node) locked(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

func (n *Node) watchAgent(ctx context.Context) {
	for ; ctx.Err() == nil; notify.Sleep(ctx, retryPeriod) {
		if launch.Listening(agentSocket) {
			n.locked(func() { n.agentSeen = time.Now() })
		}
	}
}

func (n *Node) stayRegistered(ctx context.Context) {
	for told := ""; ctx.Err() == nil; notify.Sleep(ctx, retryPeriod) {
		if launch.Listening(nri.DefaultSocketPath) {
			n.awaitQuiet(ctx)
		}
		connection, hangUp := context.WithCancel(ctx)
		plugin, err := stub.New(n, stub.WithPluginName("lull"), stub.WithPluginIdx("90"), stub.WithOnClose(hangUp))
		if err == nil {
			err = plugin.Start(connection)
		}
		if err == nil {
			<-connection.Done()
			plugin.Stop()
		} else if err.Error() != told {
			told = err.Error()
			slog.Warn("cannot register with the container runtime; it needs NRI turned on", "error", err)
		}
		hangUp()
		n.locked(func() {
			if n.registered {
				n.registered, n.runtimeSeen = false, time.Now()
			}
		})
	}
}

// awaitQuiet returns once no container of the node is being stopped. New enrolled pods wait meanwhile, and no others do.
func (n *Node) awaitQuiet(ctx context.Context) {
	for told := ""; ctx.Err() == nil; notify.Sleep(ctx, retryPeriod) {
		asking, cancel := context.WithTimeout(ctx, goneAfter/2)
		why, err := n.findStopping(asking)
		cancel()
		n.locked(func() { n.postponed, n.runtimeSeen = why != "", time.Now() })
		if err != nil {
			why = err.Error()
		}
		if why == "" {
			return
		}
		if why != told {
			told = why
			slog.Info("waiting to register until no container is being stopped", "reason", why)
		}
	}
}

func (n *Node) isPostponed() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.postponed
}

// Configure is the runtime's first call.
func (n *Node) Configure(_ context.Context, _, runtime, version string) (nri.EventMask, error) {
	n.locked(func() { n.tooOld = kube.CheckRuntime(runtime, version) })
	return 0, nil
}

// Synchronize is the runtime's call from which on no new container passes unseen.
func (n *Node) Synchronize(context.Context, []*nri.PodSandbox, []*nri.Container) ([]*nri.ContainerUpdate, error) {
	n.locked(func() { n.registered = true })
	return nil, nil
}

// CreateContainer enrols a container that the webhook prepared. It never fails, since that would stop the container.
func (n *Node) CreateContainer(_ context.Context, pod *nri.PodSandbox, c *nri.Container) (*nri.ContainerAdjustment, []*nri.ContainerUpdate, error) {
	prepared := slices.ContainsFunc(c.Mounts, func(m *nri.Mount) bool { return m.Destination == kube.HelperDir })
	proof := n.key.Proof(pod.Namespace, pod.Annotations[kube.GroupAnnotation])
	if !prepared || c.Name == kube.GateContainer || !kube.Matches(pod.Annotations[kube.ProofAnnotation], proof) {
		return nil, nil, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.tooOld != nil || time.Since(n.agentSeen) > goneAfter {
		slog.Warn("a container starts outside the fleet", "namespace", pod.Namespace, "pod", pod.Name, "container", c.Name)
		return nil, nil, nil
	}
	group, name := kube.Member(pod.Name, pod.Annotations, c.Name)
	change := &nri.ContainerAdjustment{}
	change.AddMount(&nri.Mount{Type: "bind", Source: launcherCopy, Destination: kube.Launcher, Options: []string{"bind", "ro"}})
	change.AddMount(&nri.Mount{Type: "bind", Source: kube.SharedDir, Destination: kube.AgentDir, Options: []string{"bind", "ro", "nosuid", "nodev"}})
	change.SetArgs(slices.Concat(kube.Launch(group, name, n.key.Permit(group, name)), c.Args))
	return change, nil, nil
}

// runtimeState reports whether containers can be enrolled now, and if waiting will not help, why.
func (n *Node) runtimeState() (ready bool, hopeless error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.registered && time.Since(n.runtimeSeen) > goneAfter {
		return false, errors.New("its runtime does not take NRI plugins")
	}
	return n.registered && n.tooOld == nil, n.tooOld
}

// serveTurn answers a pod's gate: 200 to start, 425 while lull wants it to wait, and 503 while a part of lull is absent.
func (n *Node) serveTurn(w http.ResponseWriter, r *http.Request) {
	ready, hopeless := n.runtimeState()
	if hopeless != nil {
		http.Error(w, "this pod starts outside the fleet, on a node that lull cannot serve: "+hopeless.Error(), http.StatusOK)
		return
	}
	if n.isPostponed() {
		http.Error(w, "lull registers with this node's runtime once no container is being stopped", http.StatusTooEarly)
		return
	}
	if !ready {
		http.Error(w, "lull has yet to register with this node's runtime", http.StatusServiceUnavailable)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), turnWait)
	defer cancel()
	err := launch.AwaitTurn(ctx, agentSocket)
	switch {
	case err == nil && r.URL.Query().Has("waited") && !n.mayRelease(time.Now()):
		http.Error(w, "other pods that have waited start first", http.StatusTooEarly)
	case err == nil:
		n.locked(func() { n.agentSeen = time.Now() })
		http.Error(w, "this pod may join the fleet", http.StatusOK)
	case ctx.Err() != nil:
		http.Error(w, "the fleet is paused, or this node has yet to get its clock", http.StatusTooEarly)
	default:
		http.Error(w, "this node's agent does not answer", http.StatusServiceUnavailable)
	}
}

func (n *Node) mayRelease(now time.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now.Sub(n.released) < releasePeriod {
		return false
	}
	n.released = now
	return true
}

// serveReady is the readiness probe of the agent's pod. A node that cannot be served must not hold up an installation,
// so it passes, with the reason as its text. The controller reads that.
func (n *Node) serveReady(w http.ResponseWriter, _ *http.Request) {
	ready, hopeless := n.runtimeState()
	if hopeless != nil {
		http.Error(w, hopeless.Error(), http.StatusOK)
	} else if !ready || !launch.Listening(agentSocket) {
		http.Error(w, "the plugin or the agent is not up", http.StatusServiceUnavailable)
	}
}
