// Package pod is what runs inside an enrolled pod, beside its own programs. It imports no Kubernetes library.
//
// Kubelet counts a probe's timeout and a hook's delay in real time. So the webhook turns each into a run of this
// program, with a timeout that no pause reaches, and the program counts the pod's own timeout in fleet time.
// A probe that meets a pause gives no verdict until the pause is over. That needs no agent, only the clock's page.
package pod

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/grace"
)

// addressFile holds the pod's IP address, which only the gate is told. It lies beside the helper.
const addressFile = "/address"

var errUsage = errors.New("usage: lull-pod gate | probe OPTION... ACTION... | start or stop OPTION... [sleep SECONDS | ACTION...] | end; lull's webhook and chart write these")

// Run runs one command line.
func Run(args []string) error {
	if len(args) == 0 {
		return errUsage
	}
	ctx := context.Background()
	switch args[0] {
	case "gate":
		return gate(ctx)
	case "probe":
		return runProbe(ctx, podClock(), kube.NotesDir, args[1:], podAction)
	case "start":
		return runStart(ctx, podClock(), args[1:])
	case "stop":
		return runStop(ctx, podClock(), kube.NotesDir, args[1:])
	case "end":
		return endContainers(ctx)
	}
	return errUsage
}

func parseSeconds(text string) (time.Duration, error) {
	seconds, err := strconv.ParseUint(text, 10, 31)
	return time.Duration(seconds) * time.Second, err
}

func podAction(args []string) (action, error) {
	address, err := os.ReadFile(filepath.Dir(os.Args[0]) + addressFile)
	if err != nil {
		return nil, err
	}
	return parseAction(string(address), args)
}

// podClock returns the fleet's clock. It goes on in real time once that cannot be read, as in a container that is outside the fleet.
func podClock() fleetClock {
	last, lastRead, isLost := time.Duration(time.Now().UnixNano()), time.Now(), false // one origin for all runs, as notes outlast a run
	return func() time.Duration {
		fleet, err := clock.Peek(kube.AgentDir + "/" + kube.ClockFile)
		if isLost = isLost || err != nil; isLost {
			return last + time.Since(lastRead)
		}
		last, lastRead = time.Duration(fleet), time.Now()
		return last
	}
}

// endContainers counts the grace periods of a node that has no agent, since its pods' periods are lengthened too.
func endContainers(ctx context.Context) error {
	key, err := kube.KeyFromEnvironment()
	if err != nil {
		return err
	}
	ender, mux := grace.NewEnder(key), http.NewServeMux()
	go ender.Run(ctx)
	mux.Handle(grace.Route, ender)
	return (&http.Server{Addr: ":" + kube.NodePort, Handler: mux, ReadHeaderTimeout: turnTimeout, IdleTimeout: turnTimeout}).ListenAndServe()
}

// gate fills the pod's volume, and returns when the pod may start.
func gate(ctx context.Context) error {
	err := errors.Join(copySelf(kube.Helper), os.WriteFile(kube.HelperDir+addressFile, []byte(os.Getenv("POD_IP")), 0o644))
	if err != nil || runtime.GOARCH != "amd64" { // such a node has no agent
		return err
	}
	err = awaitTurn(ctx, "http://"+net.JoinHostPort(os.Getenv("NODE_IP"), kube.NodePort), kube.AbsenceLimit)
	if err != nil {
		fmt.Printf("this pod starts outside the fleet, because lull has not answered on its node for %v: %v\n", kube.AbsenceLimit, err)
	}
	return nil
}

// copySelf takes little memory, since the gate has the pod's own limit.
func copySelf(path string) error {
	self, err := os.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer self.Close()
	copied, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o755)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, self)
	return errors.Join(err, copied.Close())
}
