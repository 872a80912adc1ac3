package frontend

import (
	"bufio"
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/google/go-dap"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

// pauseThroughTunnel returns an editor that holds the fleet. Its connection stays open whatever it does, as a tunnel's would.
func (d *depot) pauseThroughTunnel(clientID string) *editor {
	conn := rig.Must(net.Dial("tcp", "127.0.0.1:"+d.listenAs("dap")))
	d.T.Cleanup(func() { _ = conn.Close() })
	for _, command := range []string{"initialize", "attach", "configurationDone", "pause"} {
		rig.Check(d.T, dap.WriteBaseMessage(conn, []byte(`{"type":"request","command":"`+command+`","arguments":{"clientID":"`+clientID+`"}}`)))
	}
	d.Do("wait")
	return &editor{t: d.T, in: bufio.NewReader(conn), out: conn}
}

func TestAnEditorThatFallsSilentBehindATunnelLosesItsHold(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	e := d.pauseThroughTunnel("vscode")
	for answers := 0; answers < 9; { // which takes longer than an editor may be silent
		message, err := dap.ReadBaseMessage(e.in)
		if rig.Check(t, err); strings.Contains(string(message), `"type":"request"`) {
			rig.Check(t, dap.WriteBaseMessage(e.out, []byte(`{"type":"response","success":false}`)))
			answers++
		}
	}
	equal(t, "the fleet's state while the editor answers", d.status().State, api.Paused)
	rig.Until(t, "its hold ends", func() bool { return strings.Contains(d.status().Notice, "went away") })
}

func TestAnEditorThatAnswersNoRequestVanishesBehindATunnel(t *testing.T) {
	d := startDepot(t, fleettest.Config{Hosts: 1})
	d.pauseThroughTunnel("neovim")
	promised, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := d.fleet.Until(promised, func(s api.Status) bool { return s.State == api.Running })
	knownbug.Expect(t, "tunnelled-editor-holds-fleet-when-gone", err)
}
