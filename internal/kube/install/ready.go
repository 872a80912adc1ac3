package install

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/ticket"
)

// readyAddress is where the chart's readiness probe asks.
const readyAddress = ":7415"

// serveReadiness calls a coordinator's pod ready when `lull status` would. A drain, and the controller's next replacement, wait for that.
func (c Cluster) serveReadiness(ctx context.Context, own Coordinator) error {
	var admin ticket.Ticket
	err := retry(ctx, "read the controller's ticket", func() error {
		secret, err := c.Client.CoreV1().Secrets(c.Namespace).Get(ctx, ticketSecret, meta.GetOptions{})
		if err == nil {
			admin, err = ticket.Parse(string(secret.Data["control"]))
		}
		return err
	})
	if err != nil {
		return err
	}
	fleet := admin.Client()
	defer fleet.Close()
	status := func(ctx context.Context) (api.Status, error) {
		// For a moment the leader may still think of this pod's predecessor, so this one must at least be listening.
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", own.Address)
		if err != nil {
			return api.Status{}, err
		}
		_ = conn.Close()
		return api.GetStatus.Call(ctx, fleet, api.None{})
	}
	server := &http.Server{Addr: readyAddress, Handler: c.readiness(own, status), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	return server.ListenAndServe()
}

// readiness also moves the label of a coordinator's home, but only once the new home has the fleet's state.
func (c Cluster) readiness(own Coordinator, status func(context.Context) (api.Status, error)) http.HandlerFunc {
	var isLabelled atomic.Bool
	return func(w http.ResponseWriter, r *http.Request) {
		fleet, err := status(r.Context())
		isOwnAndReady := func(c api.Coordinator) bool { return c.Address == own.Address && c.Ready }
		if err == nil && !slices.ContainsFunc(fleet.Coordinators, isOwnAndReady) {
			err = errors.New("this coordinator has yet to catch up")
		}
		if err == nil && own.Node != "" && !isLabelled.Load() {
			err = c.moveLabel(r.Context(), kube.HomeLabel+own.Name, own.Node)
			isLabelled.Store(err == nil)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	}
}
