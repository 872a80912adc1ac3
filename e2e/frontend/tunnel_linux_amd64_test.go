package frontend

import (
	"bufio"
	"context"
	"net"
	"testing"
	"time"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

// The editor falls silent and its connection stays open, which is all that the adapter sees through a tunnel.
func TestAnEditorVanishesBehindATunnel(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	conn := rig.Must(net.Dial("tcp", "127.0.0.1:"+d.listenAs("dap")))
	defer conn.Close()
	e := &editor{t: t, in: bufio.NewReader(conn), out: conn}
	e.attach(object{})
	request[*dap.PauseResponse](e, "pause", nil)
	promised, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := d.fleet.Until(promised, func(s api.Status) bool { return s.State == api.Running })
	knownbug.Expect(t, "tunnelled-editor-holds-fleet-when-gone", err)
}
