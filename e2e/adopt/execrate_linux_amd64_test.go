package adopt

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/knownbug"
)

func TestAServiceOfCommandsKeepsItsThroughput(t *testing.T) {
	const jobs = `began=$(date +%s%N); for job in $(seq 200); do /bin/true; done; echo $(($(date +%s%N) - began))`
	measure := func(cmd *exec.Cmd) time.Duration {
		return time.Duration(rig.Must(strconv.Atoi(strings.TrimSpace(string(rig.Must(cmd.Output()))))))
	}
	r := newSite(t)
	plain, member := measure(exec.Command("sh", "-c", jobs)), measure(r.host.Command(t.Context(), "run", "--group", "api", "--", "sh", "-c", jobs))
	var err error
	if member > plain/95*100 {
		err = fmt.Errorf("200 commands took %v, and %v without lull", member, plain)
	}
	knownbug.Expect(t, "idle-fleet-slows-command-runner", err)
}
