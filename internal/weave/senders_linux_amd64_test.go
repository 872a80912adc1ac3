package weave

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/knownbug"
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
nested-contexts true
nested-by-value true
nested-on-stack true
nested-in-ring true
nested-for-nobody false
parent-changes true
named-parent true
decorated true
own-type true
function true
literal true
decorated-outbox false
swapping false
flushing false
gateway true
clearing-gateway true
parent-in-job true
allocations 0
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
			err = cmd.Wait()
			got := expectLostTag(out.String(), "parent-in-job", func(lost error) { knownbug.Expect(t, "indirect-code-loses-tag", lost) })
			got = expectLostTag(got, "clearing-gateway", func(lost error) { knownbug.Expect(t, "gateway-clears-token", lost) })
			if err != nil || got != want {
				t.Errorf("it ended with %v, and printed:\n%s\nwant:\n%s", err, &out, want)
			}
		})
	}
}

// expectLostTag reports how one way of sending came out, and returns the output with that way's line as it should be.
func expectLostTag(output, way string, report func(lost error)) string {
	var lost error
	mended := strings.Replace(output, "\n"+way+" false\n", "\n"+way+" true\n", 1)
	if mended != output {
		lost = errors.New(way + " has lost the tag")
	}
	report(lost)
	return mended
}
