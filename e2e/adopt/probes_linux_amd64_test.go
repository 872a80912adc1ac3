package adopt

import (
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
)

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
