package weave

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/token"
)

var trafficSeed = flag.Int("traffic-seed", 1, "of the random programs that are compared between builds")

// A trafficRig has both builds of testdata/links/alike, and their brokers.
type trafficRig struct{ brokers, plain, woven string }

func buildTrafficRig(t *testing.T) trafficRig {
	const module = "../../testdata/links"
	dir := t.TempDir()
	r := trafficRig{filepath.Join(dir, "brokers"), filepath.Join(dir, "alike"), filepath.Join(dir, "woven")}
	buildPlain(t, module, "./brokers", r.brokers)
	r.build(t, module)
	return r
}

func buildPlain(t *testing.T, module, source, program string) {
	if out, err := exec.Command("go", "build", "-C", module, "-o", program, source).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// build makes both builds of a module's ./alike.
func (r trafficRig) build(t *testing.T, module string) {
	buildPlain(t, module, "./alike", r.plain)
	var said strings.Builder
	if err := Build(t.Context(), []string{"-C", module, "-o", r.woven, "./alike"}, Stdio{Err: &said}); err != nil || strings.Contains(said.String(), "warning") {
		t.Fatal(err, said.String())
	}
}

// startOthers starts new brokers and a peer without hooks. It returns the folder that has their addresses.
func (r trafficRig) startOthers(t *testing.T) string {
	dir := t.TempDir()
	start := func(program string, args ...string) *bufio.Scanner {
		cmd := exec.CommandContext(t.Context(), program, args...)
		out := bufio.NewScanner(must.Get(cmd.StdoutPipe()))
		must.Succeed(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
		return out
	}
	start(r.brokers, dir, "roomy")
	for end := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		if text, _ := os.ReadFile(filepath.Join(dir, "brokers")); strings.HasSuffix(string(text), "\n") {
			break
		}
		if time.Now().After(end) {
			t.Fatal("the brokers did not start")
		}
	}
	if !start(r.plain, dir, "peer").Scan() {
		t.Fatal("the peer did not start")
	}
	return dir
}

// run returns what a build prints. The woven one runs as it would with breakpoints set.
func (r trafficRig) run(t *testing.T, program, library, tag string) string {
	var out strings.Builder
	dir := t.TempDir()
	if r.brokers != "" {
		dir = r.startOthers(t)
	}
	cmd := exec.CommandContext(t.Context(), program, dir, library, fmt.Sprint(*trafficSeed), tag)
	cmd.Stdout, cmd.Stderr = &out, &out
	input := must.Get(cmd.StdinPipe())
	if program == r.woven {
		startActive(t, cmd)
		mem := must.Get(os.OpenFile(fmt.Sprintf("/proc/%d/mem", cmd.Process.Pid), os.O_RDWR, 0))
		defer mem.Close()
		must.Succeed(t, must.Get(token.Open(mem, locate(t, program).Core)).SetWanted(mem, token.WantsAll))
	} else {
		must.Succeed(t, cmd.Start())
	}
	must.Succeed(t, input.Close())
	if err := cmd.Wait(); err != nil && program == r.plain {
		t.Fatalf("the plain build: %v\n%s", err, &out)
	}
	return out.String()
}

// difference returns the first line on which the builds disagree.
func (r trafficRig) difference(t *testing.T, library, tag string) error {
	want, got := strings.SplitAfter(r.run(t, r.plain, library, tag), "\n"), strings.SplitAfter(r.run(t, r.woven, library, tag), "\n")
	if len(want) < 3 {
		t.Fatalf("the plain build printed only %q", want)
	}
	for i := range min(len(want), len(got)) {
		if got[i] != want[i] {
			return fmt.Errorf("line %d is %q in the plain build, and with hooks:\n%.2000s", i+1, want[i], strings.Join(got[i:], ""))
		}
	}
	return nil
}

func TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks(t *testing.T) {
	r := buildTrafficRig(t)
	for _, library := range []string{"nats", "streams", "pull", "franz", "kafkago", "sarama", "raft", "fields", "grpc", "h2", "fasthttp", "contexts"} {
		for _, tag := range []string{"", "ada"} {
			t.Run(library+"/tag="+tag, func(t *testing.T) {
				t.Parallel()
				err := r.difference(t, library, tag)
				if library == "pull" && tag != "" {
					knownbug.Expect(t, "followed-token-meets-unknown-limit", err)
					return
				}
				must.Succeed(t, err)
			})
		}
	}
}

func TestEtcdAnswersAndLogsWhatItWouldWithoutHooks(t *testing.T) {
	const module = "../../testdata/etcd"
	r := trafficRig{plain: filepath.Join(t.TempDir(), "plain"), woven: filepath.Join(t.TempDir(), "woven")}
	r.build(t, module)
	for _, tag := range []string{"", "ada"} {
		must.Succeed(t, r.difference(t, "etcd", tag))
	}
}
