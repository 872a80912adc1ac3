package weave

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent(t *testing.T) {
	const want = `plain true
own-context true
given-own-context true
interface true
second true
else true
deferred true
after-helper true
outbox false
flush false
deferred-for-nobody false
sarama-has-metrics true
sarama-list true
kafkago-try-2 true
`
	r := buildTrafficRig(t)
	for _, versions := range []string{"go.mod", "older.mod"} {
		t.Run(versions, func(t *testing.T) {
			t.Parallel()
			var out strings.Builder
			program := filepath.Join(t.TempDir(), "senders")
			err := Build(t.Context(), []string{"-C", "../../testdata/links", "-modfile=" + versions, "-o", program, "./senders"}, Stdio{Err: &out})
			if err != nil || strings.Contains(out.String(), "warning") {
				t.Fatal(err, out.String())
			}
			out.Reset()
			cmd := exec.CommandContext(t.Context(), program, r.startOthers(t))
			cmd.Stdout, cmd.Stderr = &out, &out
			input := must.Get(cmd.StdinPipe())
			startActive(t, cmd)
			must.Succeed(t, input.Close())
			if err := cmd.Wait(); err != nil || out.String() != want {
				t.Errorf("it ended with %v, and printed:\n%s\nwant:\n%s", err, &out, want)
			}
		})
	}
}
