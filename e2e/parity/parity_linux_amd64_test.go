package parity

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
)

var (
	all      = flag.Bool("all", false, "compare every package in the list")
	packages = flag.String("packages", "", "compare these packages, separated by commas")
	tests    = flag.String("tests", "", "run only the tests that match")
	atLeast  = flag.Duration("for", 2*time.Second, "run each package under lull again and again for this long")
	seed     = flag.Uint64("seed", 1, "the seed of the pauses and breakpoints")
)

// jobVariable makes this binary compare one package, in the namespace that it was started in.
const jobVariable = "LULL_PARITY_JOB"

func TestMain(m *testing.M) {
	text := os.Getenv(jobVariable)
	if text == "" {
		rig.Main(m)
		return
	}
	var j job
	rig.Must(0, json.Unmarshal([]byte(text), &j))
	rig.Must(0, os.Unsetenv(jobVariable))
	raiseLoopback()
	rig.Must(0, json.NewEncoder(os.Stdout).Encode(j.compare()))
}

func raiseLoopback() {
	socket := rig.Must(unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(socket)
	request := rig.Must(unix.NewIfreq("lo"))
	request.SetUint16(unix.IFF_UP)
	rig.Must(0, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

func isolated(cmd *exec.Cmd) *exec.Cmd {
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	return cmd
}

func TestSameResults(t *testing.T) {
	if err := isolated(exec.Command("true")).Run(); err != nil {
		t.Skipf("a network namespace needs root: %v", err)
	}
	list := quickPackages
	if *packages != "" {
		list = strings.Split(*packages, ",")
	} else if *all {
		list = allPackages
	}
	var mu sync.Mutex
	var total tally
	t.Cleanup(func() {
		if t.Logf("%d packages: %+v", len(list), total); total.Pauses == 0 || total.Hits == 0 && *tests == "" {
			t.Error("nothing disturbed the tests")
		}
	})
	for _, pkg := range list {
		t.Run(pkg, func(t *testing.T) {
			t.Parallel()
			found := compareIsolated(t, build(t, pkg))
			for _, d := range found.Differences {
				switch {
				case d.Reason != "":
					t.Logf("%v. It must: %s", d, d.Reason)
				case d.isSteady():
					t.Errorf("%v\n%s", d, d.Output)
				default:
					t.Logf("unsteady: %v\n%s", d, d.Output)
				}
			}
			if t.Logf("%+v", found.Tally); found.Tally.Same == 0 {
				t.Error("no test ran")
			}
			mu.Lock()
			defer mu.Unlock()
			total.add(found.Tally)
		})
	}
}

// build makes a package's two test binaries. The module is the test fleet's, which pins
// grpc-go, and a copy of its go.mod takes what the tests need besides.
func build(t *testing.T, pkg string) job {
	const module = "../../testdata/shapes"
	dir := t.TempDir()
	for _, name := range []string{"go.mod", "go.sum"} {
		rig.Check(t, os.WriteFile(filepath.Join(dir, name), rig.Must(os.ReadFile(filepath.Join(module, name))), 0o600))
	}
	goCommand := func(verb string, args ...string) string {
		var problems bytes.Buffer
		cmd := exec.CommandContext(t.Context(), "go", append([]string{verb, "-mod=mod"}, append(args, pkg)...)...)
		cmd.Dir, cmd.Stderr = dir, &problems
		out, err := cmd.Output()
		if err != nil || strings.Contains(problems.String(), "lull: warning") {
			t.Fatalf("%v: %v\n%s", cmd, err, &problems)
		}
		return strings.TrimSpace(string(out))
	}
	j := job{
		Package: pkg, Tests: *tests, Seed: *seed, AtLeast: *atLeast, Lull: rig.Lull(), Source: goCommand("list", "-f={{.Dir}}"),
		Plain: filepath.Join(dir, "plain", "package.test"), Woven: filepath.Join(dir, "woven", "package.test"),
	}
	if said := goCommand("test", "-c", "-vet=off", "-o", j.Plain); said != "" {
		t.Fatal(said) // that it has no tests
	}
	goCommand("test", "-c", "-vet=off", "-o", j.Woven, "-toolexec", j.Lull+" toolexec")
	return j
}

func compareIsolated(t *testing.T, j job) (found findings) {
	j.Fleet = rig.Dir(t)
	var problems bytes.Buffer
	cmd := isolated(exec.CommandContext(t.Context(), rig.Must(os.Executable())))
	cmd.Env, cmd.Stderr = append(os.Environ(), jobVariable+"="+string(rig.Must(json.Marshal(j)))), &problems
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %s", err, &problems)
	}
	rig.Check(t, json.Unmarshal(out, &found))
	for _, problem := range found.Problems {
		t.Error(problem)
	}
	return found
}
