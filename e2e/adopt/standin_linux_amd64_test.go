package adopt

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/fleettest"
)

func TestProgramsThatStartWithNoAgentJoinTheFleet(t *testing.T) {
	r, address := newSite(t), freeAddress()
	proceed := filepath.Join(r.Dir, "proceed")
	r.start(nil, "--", "sh", "-c", `echo ready; until [ -e "$0" ]; do sleep 0.1; done; date "+date %s%N"; exec "$@"`, proceed, service(), address)
	r.output("ready")
	r.Admin.Do("pause")
	time.Sleep(4 * time.Second) // less than an exec would wait for an agent
	r.Admin.Do("continue")
	fleettest.Stop(r.host.Process)
	asked := time.Now()
	rig.Check(t, os.WriteFile(proceed, nil, 0o600))
	if read := time.Unix(0, rig.Must(strconv.ParseInt(r.output("date"), 10, 64))); read.After(asked) {
		t.Errorf("the command waited, or was on real time: it read a time %v after it was asked for", read.Sub(asked))
	}
	r.wantFleetTime(address)
	rig.Check(t, r.host.Restart())
	r.process(isService)
	r.debug(address, 1)
}
