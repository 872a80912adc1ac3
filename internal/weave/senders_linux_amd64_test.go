package weave

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

// Of the ways that lose a request's own tag, docs/limits.md explains each: decorated, own-type, function, literal, clearing-gateway and background-job.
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
decorated false
own-type false
function false
literal false
decorated-outbox false
swapping false
flushing false
decorated-batch false
with-limit true
only-limit false
session false
generic-parent true
gateway true
clearing-gateway false
parent-in-job true
handler-flushes true
handler-after-flush true
handler-flushes-by-helper true
handler-flushes-requests true
handler-flushes-elsewhere true
worker-flushes true
worker-after-flush true
item-has-context true
own-list true
consumer-behind-wrapper true
consumer-flushes-elsewhere true
consumer-after-flush true
timed-batch true
returned-batch true
channel-batch true
flushed-by-nobody false
pruned-table true
reused-buffer true
reused-slot true
kept-by-helper true
own-in-envelope true
started-loop false
started-helper false
started-callback false
started-for-itself true
background-job false
started-child false
given-loop false
given-child false
given-callback false
given-for-itself true
given-served true
allocations 0
refused-question true
unanswered-question true
stores-no-notice true
stored-notice true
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
			got := out.String()
			got = expectFalse(got, "parent-in-job", func(showed error) { knownbug.Expect(t, "parent-behind-pointer-loses-tag", showed) })
			got = expectFalse(got, "stores-no-notice", func(showed error) { knownbug.Expect(t, "hidden-advisory-stalls-consumer", showed) })
			got = expectFalse(got, "unanswered-question", func(showed error) { knownbug.Expect(t, "question-delays-publish", showed) })
			if err != nil || got != want {
				t.Errorf("it ended with %v, and printed:\n%s\nwant:\n%s", err, &out, want)
			}
		})
	}
}

// expectFalse reports how one way of sending came out, and returns the output with that way's line as it should be.
func expectFalse(output, way string, report func(showed error)) string {
	var showed error
	mended := strings.Replace(output, "\n"+way+" false\n", "\n"+way+" true\n", 1)
	if mended != output {
		showed = errors.New(way + " came out false")
	}
	report(showed)
	return mended
}

func TestHooksFitAnOldNATSClient(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"go.mod":  "module old\ngo 1.25.0\nrequire github.com/nats-io/nats.go v1.34.1\n",
		"main.go": "package main\nimport _ \"github.com/nats-io/nats.go/jetstream\"\nfunc main() {}\n",
	} {
		must.Succeed(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	var said strings.Builder
	if err := Build(t.Context(), []string{"-C", dir, "-mod=mod", "."}, Stdio{Err: &said}); err != nil || strings.Contains(said.String(), "warning") {
		t.Fatal(err, said.String())
	}
}
