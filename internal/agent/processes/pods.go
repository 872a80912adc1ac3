package processes

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/kube"
)

// listenForPods opens the socket in a folder that pods may see, unlike the home. It also puts the clock's page there,
// where pods' probes read it through a read-only mount.
func (k *Keeper) listenForPods() (*net.UnixListener, error) {
	key, err := kube.KeyFromEnvironment()
	if err != nil {
		return nil, err
	}
	k.launcher.Vet = func(request launch.Request) error { return vetPod(key, request) }

	dir, page := k.config.PodDir, k.config.Dir.ClockPage()
	fresh := filepath.Join(dir, kube.ClockFile+".new")
	_ = os.Remove(fresh) // if it stays, Link says so
	err = errors.Join(os.MkdirAll(dir, 0o755), os.Chmod(page, 0o644), os.Link(page, fresh), os.Rename(fresh, filepath.Join(dir, kube.ClockFile)))
	_ = os.Remove(fresh) // Rename leaves it if the last agent had the same page
	if err != nil {
		return nil, fmt.Errorf("show the clock to pods: %w", err)
	}
	return launch.Listen(filepath.Join(dir, kube.SocketFile))
}

// vetPod lets a container start only as the member that the node's plugin made it.
func vetPod(key kube.Key, request launch.Request) error {
	if len(request.Probes) > 0 { // the agent would listen and connect on the node's network
		return errors.New("this agent serves pods, and answers no --probe; give the pod a probe of its own")
	}
	if !kube.Matches(request.Permit, key.Permit(request.Group, request.Name)) {
		return errors.New("this agent starts only the containers that lull enrolled, under the group and name that it gave them")
	}
	return nil
}

// containerID finds the last id in a cgroup's name, since a node may itself be a container.
var containerID = regexp.MustCompile(`.*([0-9a-f]{64})`)

// containerOf returns the id that the runtime gave a process's container, or "" if it has none.
func (k *Keeper) containerOf(pid int) string {
	if k.config.PodDir == "" {
		return ""
	}
	cgroups, _ := proc.Read(pid, "cgroup") // it may have ended
	if found := containerID.FindSubmatch(cgroups); found != nil {
		return string(found[1])
	}
	return ""
}
