package adopt

import (
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
)

func TestAReplacementThatWaitsAnswersAProbeWhosePortComesFree(t *testing.T) {
	r := newSite(t)
	address, port := freeAddress(), freeAddress()
	r.start(nil, "--probe", port+"=http://"+address, "--", "sleep", "600")
	old := r.process(func(p api.Process) bool { return p.Name == "api1" }).PID
	r.Admin.Do("pause")
	r.start(nil, "--probe", port+"=http://"+address+"/now", "--", service(), address)
	time.Sleep(2 * probe.BindPatience)
	rig.Check(t, unix.Kill(old, unix.SIGKILL))
	time.Sleep(2 * probe.BindPatience)
	var err error
	if strings.Contains(get(port, "/"), "connection refused") {
		err = errors.New("nobody answers the probe")
	}
	r.Admin.Do("continue")
	knownbug.Expect(t, "replacement-probe-unanswered", err)
}
