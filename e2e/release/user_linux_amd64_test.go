package release

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestMain(m *testing.M) { rig.Main(m) }

const nobody = 65534

// asUser makes a process that root starts run as nobody.
func asUser() *syscall.SysProcAttr {
	if os.Geteuid() != 0 {
		return nil
	}
	return &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
}

// A desk is a folder with a space in its name, in which someone who is not root runs one lull binary.
type desk struct {
	t    *testing.T
	dir  string
	lull string
}

func newDesk(t *testing.T, lull string) desk {
	t.Helper()
	d := desk{t, filepath.Join(rig.Dir(t), "my desk"), lull}
	rig.Check(t, os.Mkdir(d.dir, 0o755))
	if os.Geteuid() == 0 {
		rig.Check(t, os.Chown(d.dir, nobody, nobody))
	}
	return d
}

// user runs commands in one of the desk's homes.
func (d desk) user(home string) rig.User {
	return rig.User{Client: fleettest.Client{Binary: d.lull, Home: filepath.Join(d.dir, home)}, T: d.t}
}

// start runs a lull command in the background until the test ends, and does not wait for it to be ready.
func (d desk) start(home string, args ...string) *fleettest.Process {
	d.t.Helper()
	cmd := d.user(home).Command(context.Background(), args...)
	cmd.Dir, cmd.SysProcAttr = d.dir, asUser()
	return d.background(home, cmd)
}

// background runs a command until the test ends, with its output in a home's log.
func (d desk) background(home string, cmd *exec.Cmd) *fleettest.Process {
	d.t.Helper()
	process, err := fleettest.Background(cmd, filepath.Join(d.dir, home+".log"))
	rig.Check(d.t, err)
	d.t.Cleanup(func() {
		_ = syscall.Kill(-process.Pid, syscall.SIGKILL) // fails if the group has ended
		if process.Wait(); d.t.Failed() {
			d.t.Logf("%s:\n%s", home, d.log(home))
		}
	})
	return process
}

func (d desk) log(home string) string {
	text, _ := os.ReadFile(filepath.Join(d.dir, home+".log"))
	return string(text)
}

// startCoordinator returns a host's ticket too.
func (d desk) startCoordinator() (*fleettest.Process, string) {
	d.t.Helper()
	return d.start("admin", "coordinator", "--listen", "127.0.0.1:0"), strings.TrimSpace(d.user("admin").Do("invite", "--host"))
}

// await waits until the fleet's status passes a test.
func (d desk) await(what string, test func(api.Status) bool) {
	d.t.Helper()
	rig.Until(d.t, what, func() bool {
		status, err := d.user("admin").Status(d.t.Context())
		return err == nil && test(status)
	})
}

func hasGroup(group string) func(api.Status) bool {
	return func(s api.Status) bool {
		return slices.ContainsFunc(s.Processes, func(p api.Process) bool { return p.Group == group })
	}
}

func (d desk) addressOf(service string) string {
	d.t.Helper()
	var address []byte
	rig.Until(d.t, service+" listens", func() bool {
		address, _ = os.ReadFile(filepath.Join(d.dir, service+".address"))
		return len(address) > 0
	})
	return string(address)
}

// run runs a program that must succeed, and returns what it printed.
func run(t *testing.T, dir string, env []string, command ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	var stderr strings.Builder
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), env...), &stderr
	output, err := cmd.Output()
	if err != nil {
		t.Fatalf("%q: %v\n%s", command, err, &stderr)
	}
	return strings.TrimSpace(string(output))
}

func checkout() string { return rig.Must(fleettest.Root(context.Background())) }

// buildShop builds two services as a module of their own, outside the checkout.
func (d desk) buildShop() string {
	d.t.Helper()
	source := filepath.Join(d.dir, "source")
	rig.Check(d.t, os.CopyFS(source, os.DirFS(filepath.Join(checkout(), "e2e/frontend/testdata/shop"))))
	run(d.t, source, nil, "go", "mod", "init", "shop.example/shop")
	run(d.t, source, nil, d.lull, "build", "--debug-main", "-o", "shop", ".")
	return filepath.Join(source, "shop")
}

// doMainJob stops a request in one service, reads its caller on another host, and lets it finish.
func doMainJob(t *testing.T, lull string) {
	d := newDesk(t, lull)
	shop := d.buildShop()
	_, ticket := d.startCoordinator()
	for _, service := range []string{"pricing", "checkout"} {
		d.start(service, "agent", "--join", ticket, "--name", service)
		d.start(service, "run", "--group", service, "--", "sh", "-c", `"$@"; echo ended`, "wrapper", shop, service, d.dir)
	}
	d.addressOf("pricing")
	url := "http://" + d.addressOf("checkout") + "/?quantity=6"
	admin := d.user("admin")
	if armed := rig.Ask[api.Breakpoint](admin, "break", "pricing", "main.quote").Armed; armed != 1 {
		t.Errorf("armed in %d processes, want 1", armed)
	}
	reply := make(chan string, 1)
	go func() {
		defer close(reply)
		if response, err := http.Get(url); err == nil {
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			reply <- string(body)
		}
	}()
	admin.Wait()
	frames := rig.Ask[api.Stack](admin, "stack").Frames
	caller := slices.IndexFunc(frames, func(f api.Frame) bool { return f.Function == "main.checkout" })
	if caller < 0 {
		t.Fatalf("the stack does not reach the caller: %+v", frames)
	}
	if got := admin.Print("o.Quantity", "--frame", strconv.Itoa(caller)); got != "6" {
		t.Errorf("the caller's quantity is %s, want 6", got)
	}
	admin.Finish()
	if got := <-reply; got != "43" {
		t.Errorf("the reply is %q, want 43", got)
	}
	// This needs lull's own symbol table, so a stripped build fails it.
	const ignoringPipe = `trap '' PIPE; "$0" run --group brief -- sh -c 'kill -PIPE $$; echo survived'`
	cmd := exec.CommandContext(t.Context(), "sh", "-c", ignoringPipe, lull)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), "LULL_HOME="+d.user("pricing").Home), asUser()
	if got, err := cmd.CombinedOutput(); string(got) != "survived\n" {
		t.Errorf("a service that inherits an ignored signal printed %q (error: %v)", got, err)
	}
}
