package adopt

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestProbesPassDuringAPauseAndFailOnDeath(t *testing.T) {
	r := newSite(t)
	address, httpProbe, tcpProbe := freeAddress(), freeAddress(), freeAddress()
	r.start(nil, "--probe", httpProbe+"=http://"+address+"/now", "--probe", tcpProbe+"=tcp://"+address, "--", service(), address)
	httpPasses := func() bool { return get(httpProbe, "/") == "OK\n" }
	tcpPasses := func() bool { conn, err := net.Dial("tcp", tcpProbe); return err == nil && conn.Close() == nil }
	rig.Until(r.T, "the probes pass", func() bool { return httpPasses() && tcpPasses() })

	rig.Check(t, unix.Kill(rig.Must(r.host.AgentPID(t.Context())), unix.SIGKILL))
	rig.Until(r.T, "the next agent answers", func() bool {
		_, err := r.host.AgentPID(t.Context())
		return err == nil && httpPasses() && tcpPasses()
	})
	pid := r.process(isService).PID
	r.Admin.Do("pause")
	for range 3 {
		if !httpPasses() || !tcpPasses() || !isFrozen(pid) {
			t.Fatal("a probe failed during the pause, or the service ran")
		}
		time.Sleep(time.Second)
	}
	rig.Check(t, unix.Kill(pid, unix.SIGKILL))
	rig.Until(r.T, "the probes fail", func() bool { return !httpPasses() && !tcpPasses() })
	if state := rig.Ask[api.Status](r.Admin, "status").State; state != api.Paused {
		t.Errorf("the fleet is %s", state)
	}
}

func TestProbeWaitsForAPortThatWasTakenBetweenAgents(t *testing.T) {
	r := newSite(t)
	address, taken, spared := freeAddress(), freeAddress(), freeAddress()
	r.start(nil, "--probe", taken+"=http://"+address+"/now", "--probe", spared+"=http://"+address+"/now", "--", service(), address)
	rig.Until(t, "the probes pass", func() bool { return get(taken, "/") == "OK\n" && get(spared, "/") == "OK\n" })

	r.host.Crash()
	var squatter net.Listener
	rig.Until(t, "the port is free", func() bool { squatter, _ = net.Listen("tcp", taken); return squatter != nil })
	rig.Check(t, r.host.Restart())
	rig.Until(t, "the next agent complains", func() bool {
		return strings.Contains(string(rig.Must(os.ReadFile(filepath.Join(r.Dir, r.host.Name+".log")))), "address already in use")
	})
	rig.Until(t, "the other probe passes", func() bool { return get(spared, "/") == "OK\n" })
	rig.Check(t, squatter.Close())
	rig.Until(t, "the probe passes again", func() bool { return get(taken, "/") == "OK\n" })
}

func TestBadProbeStartsNothing(t *testing.T) {
	r := newSite(t)
	busy := rig.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = busy.Close() }()
	for probe, want := range map[string]string{"nonsense": "LISTEN=TARGET", busy.Addr().String() + "=tcp://" + freeAddress(): "in use"} {
		if out, err := r.host.Run(t.Context(), "run", "--group", "api", "--probe", probe, "--", "echo", "ran"); err == nil || !strings.Contains(err.Error(), want) || out != "" {
			t.Errorf("%s: output %q, error %v", probe, out, err)
		}
	}
}

func TestOutsidePeerIsNamedOnceBeforeAPause(t *testing.T) {
	r := newSite(t)
	address := freeAddress()
	r.start(nil, "--", service(), address)
	r.lag(address)
	findings := func(level api.Level, check string) bool {
		return slices.ContainsFunc(rig.Ask[api.Diagnosis](r.Admin, "doctor").Findings, func(f api.Finding) bool { return f.Level == level && f.Check == check })
	}
	if !findings(api.Fine, "peers") || !findings(api.Fine, "permissions") || !findings(api.Warning, "binary") {
		t.Errorf("before: %+v", rig.Ask[api.Diagnosis](r.Admin, "doctor"))
	}
	outsider := rig.Must(net.Dial("tcp", address))
	defer func() { _ = outsider.Close() }()
	rig.Until(r.T, "the doctor names the client", func() bool { return findings(api.Warning, "peers") })
	for _, want := range []bool{true, false} {
		out, err := r.Command(t.Context(), "pause").CombinedOutput()
		if err != nil || strings.Contains(string(out), "will notice a pause") != want {
			t.Errorf("pause said %q, %v; want a warning: %v", out, err, want)
		}
		r.Admin.Do("continue")
	}

	r.host.Crash()
	rig.Until(r.T, "the doctor fails", func() bool {
		out, err := r.Command(t.Context(), "doctor").Output()
		return err != nil && strings.Contains(string(out), "lull forget h1")
	})
}
