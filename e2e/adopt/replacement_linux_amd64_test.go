package adopt

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/api"
)

func TestAReplacementThatStartsInAPauseGetsTheProbesPort(t *testing.T) {
	r := newSite(t)
	address, port := freeAddress(), freeAddress()
	// The shell says which process it is, since its children are listed under its name too.
	pidFile, old := filepath.Join(r.Dir, "pid"), 0
	r.start(nil, "--probe", port+"=http://"+address, "--", "sh", "-c", `trap "exit 0" TERM; while :; do sleep 0.05; echo $$ >>"$0"; done`, pidFile)
	rig.Until(t, "it has begun its loop", func() bool {
		text, _ := os.ReadFile(pidFile)
		_, err := fmt.Sscanln(string(text), &old)
		return err == nil
	})
	r.process(func(p api.Process) bool { return p.Name == "api1" && p.PID == old })
	r.Admin.Do("pause")
	rig.Check(t, unix.Kill(old, unix.SIGTERM))
	r.start(nil, "--probe", port+"=http://"+address+"/now", "--", service(), address)
	time.Sleep(2 * probe.BindPatience)
	r.Admin.Do("continue")
	r.lag(address)
	rig.Until(t, "its probe passes", func() bool { return get(port, "/") == "OK\n" })
}
