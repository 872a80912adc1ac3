package adopt

import (
	"os"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestAnAgentWorksThoughNobodyReadsItsLog(t *testing.T) {
	for name, fault := range map[string]func(reader, log *os.File){
		"closed": func(reader, _ *os.File) { _ = reader.Close() },
		"full": func(_, log *os.File) {
			_ = log.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = log.Write(make([]byte, 16<<20))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSite(t)
			fleettest.Stop(r.host.Process)
			reader, log, err := os.Pipe()
			rig.Check(t, err)
			fault(reader, log)
			agent := r.host.Command(t.Context(), "agent")
			agent.Stderr = log
			rig.Check(t, agent.Start())
			defer func() { _, _, _, _ = reader.Close(), log.Close(), agent.Process.Signal(syscall.SIGTERM), agent.Wait() }()
			rig.Until(t, "the agent joins", func() bool { return len(rig.Ask[api.Status](r.Admin, "status").Hosts) == 1 })
			address := freeAddress()
			r.start(nil, "--", service(), address)
			r.lag(address)
			r.debug(address, 1)
		})
	}
}
