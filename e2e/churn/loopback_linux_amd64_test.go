package churn

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

// On Debian, a machine's own name is 127.0.1.1.
func TestHostBesideTheCoordinatorCanBeReached(t *testing.T) {
	s := newSite(t, "--listen", ":7000", "--advertise", "10.9.0.100:7000")
	s.shell(s.hub, "echo 127.0.1.1 hub >/dev/shm/hosts && mount --bind /dev/shm/hosts /etc/hosts")
	s.start(s.hub, "agent", "--name", "hub", "--join", strings.TrimSpace(s.admin.Do("invite", "--host", "--address", "hub:7000")))
	status := s.until("joined by it", func(status api.Status) bool { return len(status.Hosts) == 5 })
	if address := status.Hosts[4].Address; !strings.HasPrefix(address, "10.9.0.100:") {
		t.Errorf("the other hosts are told to find it at %s", address)
	}
	s.run(s.hub, ":8000")
	s.engage()
	s.stopAtHit(5)
}
