package node

import (
	"bytes"
	"log/slog"
	"net/http"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/kube"
)

// serveEnd kills a container whose own grace period is over, as the controller says.
// Kubelet cannot be asked to: once it has told the runtime how long to wait, it ignores a shorter period.
func (n *Node) serveEnd(w http.ResponseWriter, r *http.Request) {
	id := r.PathValue("container")
	if !kube.Matches(r.Header.Get(kube.WarrantHeader), n.key.Warrant(id)) {
		http.Error(w, "only lull's controller may end a container", http.StatusForbidden)
		return
	}
	pids, err := proc.All()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	for _, pid := range pids {
		cgroups, _ := proc.Read(pid, "cgroup") // it may have ended
		if bytes.Contains(cgroups, []byte(id)) {
			slog.Info("ending a process that has outlived its grace period", "container", id, "pid", pid, "error", unix.Kill(pid, unix.SIGKILL))
		}
	}
}
