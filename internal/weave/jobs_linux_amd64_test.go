package weave

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/token"
)

func TestAJobNeverGetsTheSenderOfAnotherWithItsNumber(t *testing.T) {
	program := filepath.Join(t.TempDir(), "jobs")
	must.Succeed(t, Build(t.Context(), []string{"-o", program, "testdata/jobs/main.go"}, Stdio{Err: os.Stderr}))
	calls, answer := make(chan *http.Request), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		calls <- r
		<-answer
	}))
	defer server.Close()
	defer close(answer)

	cmd := exec.CommandContext(t.Context(), program, server.URL)
	cmd.Stderr = os.Stderr
	input := must.Get(cmd.StdinPipe())
	startActive(t, cmd)
	mem := must.Get(os.OpenFile(fmt.Sprintf("/proc/%d/mem", cmd.Process.Pid), os.O_RDWR, 0))
	defer mem.Close()
	records := must.Get(token.Open(mem, locate(t, program).Core))
	must.Succeed(t, records.SetWanted(mem, token.WantsAll))
	must.Succeed(t, input.Close())

	for range 4 {
		call := <-calls
		sent, ok := token.Parse(call.Header.Get("Lull"))
		if !ok {
			t.Fatalf("%s has no token", call.URL)
		}
		chain := must.Get(records.Resolve(sent.Caller))
		if hasSender := chain.Workers > 0; hasSender != strings.HasPrefix(call.URL.Path, "/request/") {
			t.Errorf("%s has the chain %+v", call.URL, chain)
		}
		answer <- struct{}{}
	}
	must.Succeed(t, cmd.Wait())
}
