package adopt

import (
	"net"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func accepts(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func TestAServiceThatStartsInAPausePassesItsProbes(t *testing.T) {
	r := newSite(t)
	address, httpProbe, tcpProbe := freeAddress(), freeAddress(), freeAddress()
	r.Admin.Do("pause")
	r.start(nil, "--probe", httpProbe+"=http://"+address+"/now", "--probe", tcpProbe+"=tcp://"+address, "--", service(), address)
	rig.Until(t, "the probes pass", func() bool { return get(httpProbe, "/") == "OK\n" && accepts(tcpProbe) })
	if state := rig.Ask[api.Status](r.Admin, "status").State; state != api.Paused || accepts(address) {
		t.Errorf("the fleet is %s, or the service runs", state)
	}
	r.Admin.Do("continue")
	r.lag(address)
}

// The agent's part is in internal/agent/probe. This checks that it is given somewhere to keep the answers.
func TestAFailedProbeOutlivesItsAgent(t *testing.T) {
	r := newSite(t)
	httpProbe := freeAddress()
	r.start(nil, "--probe", httpProbe+"=http://"+freeAddress(), "--", service(), freeAddress())
	rig.Until(t, "the probe fails", func() bool { return get(httpProbe, "/") == "Service Unavailable\n" })
	r.Admin.Do("pause")
	r.killAgent()
	var answer string
	rig.Until(t, "the next agent answers", func() bool { answer = get(httpProbe, "/"); return !strings.HasPrefix(answer, "Get ") })
	if answer != "Service Unavailable\n" {
		t.Errorf("it answers %q", answer)
	}
}
