package release

import (
	"context"
	"strings"
	"sync"
	"testing"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/kube/install"
	"lull.example/lull/internal/ticket"
)

// The coordinators are real, and the API server is not.
func TestTheChartsCoordinatorsFoundTheFleetAsThree(t *testing.T) {
	server := fake.NewClientset(&core.Secret{ObjectMeta: meta.ObjectMeta{Name: "lull-tickets", Namespace: "lull"}})
	tickets := func() map[string][]byte {
		return rig.Must(server.CoreV1().Secrets("lull").Get(t.Context(), "lull-tickets", meta.GetOptions{})).Data
	}
	var addresses []string
	for range 3 {
		addresses = append(addresses, rig.Must(fleettest.FreeAddress()).String())
	}
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	dir := rig.Dir(t)
	start := func(i int) {
		own := install.Coordinator{Name: "abc"[i : i+1], Founder: i == 0, Dir: dir, Address: "127.0.0.1", IP: "127.0.0.1", Addresses: addresses}
		own.Command = []string{rig.Lull(), "coordinator", "--no-reader", "--listen", addresses[i]}
		running.Go(func() {
			if err := (install.Cluster{Client: server, Namespace: "lull"}).RunCoordinator(ctx, own); err != nil {
				t.Error(err)
			}
		})
	}

	start(0)
	rig.Until(t, "the coordinators' ticket is published", func() bool { return len(tickets()["coordinator"]) > 0 })
	founder := rig.Must(ticket.Parse(string(tickets()["coordinator"]))).Client()
	defer founder.Close()
	if _, err := api.GetStatus.Call(ctx, founder, api.None{}); err == nil || !strings.Contains(err.Error(), "founded as three") || len(tickets()) > 1 {
		t.Errorf("by itself the founder says %v, and has published %d tickets", err, len(tickets()))
	}
	start(1)
	start(2)
	rig.Until(t, "all tickets are published", func() bool { return len(tickets()) == 5 })
	admin := rig.Must(ticket.Parse(string(tickets()["control"]))).Client()
	defer admin.Close()
	rig.Until(t, "three coordinators are listed", func() bool {
		status, _ := api.GetStatus.Call(ctx, admin, api.None{}) // it is asked again
		return len(status.Coordinators) == 3
	})
}
