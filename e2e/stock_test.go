//go:build linux

package e2e

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/internal/fleettest"
)

var (
	stockPause   = flag.Duration("stock.pause", 8*time.Second, "how long TestStockSoftware pauses")
	stockTimeout = flag.Duration("stock.timeout", 3*time.Second, "the databases' timeouts; 200ms needs a quiet machine")
)

// TestStockSoftware pauses programs that lull did not build, and that leave their timeouts to the kernel.
func TestStockSoftware(t *testing.T) {
	bin := t.TempDir()
	lull, err := fleettest.BuildLull(t.Context(), bin)
	require(t, err)
	require(t, fleettest.Build(t.Context(), "go", "testdata/shapes", "-o", bin, "./stream"))
	require(t, fleettest.Build(t.Context(), "go", "e2e", "-tags", "netgo", "-o", bin, "./testdata/waits"))
	const scripts = "../internal/libcwait/testdata/"
	for name, test := range map[string]func(stockFleet){
		"StaticGo":        func(f stockFleet) { f.waits(filepath.Join(bin, "waits")) },
		"Python":          func(f stockFleet) { f.waits(f.find("python3"), scripts+"waits.py") },
		"Java":            func(f stockFleet) { f.waits(f.find("java"), scripts+"Waits.java") },
		"Node":            func(f stockFleet) { f.waits(f.find("node"), scripts+"waits.js") },
		"PostgreSQL":      stockFleet.postgres,
		"Redis":           stockFleet.redis,
		"FullStream":      func(f stockFleet) { f.fullStream(filepath.Join(bin, "stream")) },
		"FullStreamPlain": func(f stockFleet) { f.fullStreamControl(filepath.Join(bin, "stream")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(startStockFleet(t, lull))
		})
	}
}

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A stockFleet has two hosts, and methods that end the test on an error.
type stockFleet struct {
	*fleettest.Fleet
	t   *testing.T
	dir string
}

func startStockFleet(t *testing.T, lull string) stockFleet {
	dir, err := fleettest.TempDir()
	require(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	fleet, err := fleettest.Start(t.Context(), fleettest.Config{Lull: lull, Dir: dir, Hosts: 2})
	require(t, err)
	t.Cleanup(func() {
		fleet.Close()
		if t.Failed() {
			t.Log(fleet.Logs())
		}
	})
	return stockFleet{fleet, t, dir}
}

// find returns a program's path, or skips the test.
func (f stockFleet) find(name string) string {
	places, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + name)
	for _, place := range append(places, name) {
		if path, err := exec.LookPath(place); err == nil {
			return path
		}
	}
	f.t.Skip(name + " is not installed")
	return ""
}

func (f stockFleet) launch(host int, name string, command ...string) {
	_, err := f.Hosts[host].Launch(name, name, command...)
	require(f.t, err)
}

func (f stockFleet) command(name string) {
	_, err := f.Run(f.t.Context(), name)
	require(f.t, err)
}

// pause pauses the fleet, and makes any checks just before it continues.
func (f stockFleet) pause(checks ...func()) {
	f.command("pause")
	time.Sleep(*stockPause)
	for _, check := range checks {
		check()
	}
	f.command("continue")
}

func (f stockFleet) eventually(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatal("gave up waiting until " + what)
		}
	}
}

// lines returns the groups that a pattern captures from each line of a service's output.
func (f stockFleet) lines(service, pattern string) [][]string {
	log, _ := os.ReadFile(filepath.Join(f.dir, service+".log")) // empty until the service starts
	return regexp.MustCompile("(?m)"+pattern).FindAllStringSubmatch(string(log), -1)
}

// awaitLines waits for n such lines. A service that reports a failure ends the test.
func (f stockFleet) awaitLines(service, pattern string, n int) (found [][]string) {
	f.t.Helper()
	f.eventually(fmt.Sprintf("%s has printed %q %d times", service, pattern, n), func() bool {
		if failures := f.lines(service, "^.*failed[: ].*"); failures != nil {
			f.t.Fatal(failures)
		}
		found = f.lines(service, pattern)
		return len(found) >= n
	})
	return found
}

// waits runs a program's one-second waits across a pause, and again after it.
func (f stockFleet) waits(command ...string) {
	const done = `^done (\S+) (\d+)\n`
	run := func(name string, meanwhile func()) {
		f.launch(0, name, append(command, "1000")...)
		count, _ := strconv.Atoi(f.awaitLines(name, `^count (\d+)\n`, 1)[0][1])
		f.awaitLines(name, "^start", count)
		meanwhile()
		var longest time.Duration
		for _, wait := range f.awaitLines(name, done, count) {
			took, _ := time.ParseDuration(wait[2] + "ns")
			if longest = max(longest, took); took < time.Second || took >= *stockPause {
				f.t.Errorf("%s: %s took %v", name, wait[1], took)
			}
		}
		f.t.Logf("%s: the longest of %d waits took %v", name, count, longest)
	}
	// On a busy machine, a pause may come too late to catch the waits.
	for attempt, caught := 1, false; !caught; attempt++ {
		if attempt > 3 {
			f.t.Fatal("the waits always end before the pause does")
		}
		name := fmt.Sprint("across", attempt)
		run(name, func() { f.pause(func() { caught = f.lines(name, done) == nil }) })
	}
	run("after", func() {})
}

const (
	streamTimeout = "3s"
	// streamBuffers is more MiB than the kernel can hold for a connection.
	streamBuffers = 48
)

func (f stockFleet) fullStream(program string) {
	f.launch(0, "server", program, "serve", streamTimeout)
	f.launch(1, "client", program, "read", f.awaitLines("server", `^listening (\S+)\n`, 1)[0][1])
	before := len(f.awaitLines("client", "^received", 10))
	f.pause()
	f.awaitLines("client", "^received", before+2*streamBuffers)
}

func (f stockFleet) fullStreamControl(program string) {
	start := func(name string, args ...string) *fleettest.Process {
		p, err := fleettest.Background(exec.Command(program, args...), filepath.Join(f.dir, name+".log"))
		require(f.t, err)
		f.t.Cleanup(func() { _ = p.Kill() })
		return p
	}
	server := start("server", "serve", streamTimeout)
	client := start("client", "read", f.awaitLines("server", `^listening (\S+)\n`, 1)[0][1])
	f.awaitLines("client", "^received", 10)
	signal := func(s syscall.Signal) { require(f.t, errors.Join(client.Signal(s), server.Signal(s))) }
	signal(syscall.SIGSTOP)
	time.Sleep(*stockPause)
	signal(syscall.SIGCONT)
	f.eventually("the stream breaks", func() bool { return f.lines("client", "failed") != nil })
}

// A dialogue is a connection on which each request gets a line in answer.
type dialogue struct {
	t       *testing.T
	in      io.Writer
	answers *bufio.Reader
}

func (d dialogue) send(request string) { fmt.Fprint(d.in, request, "\r\n") }

func (d dialogue) answer() string {
	line, _ := d.answers.ReadString('\n') // an end is an empty answer
	return strings.TrimSpace(line)
}

func (d dialogue) expect(want string) {
	d.t.Helper()
	if got := d.answer(); !strings.Contains(got, want) {
		d.t.Fatalf("the answer is %q, want %q", got, want)
	}
}

func (d dialogue) ask(request, want string) {
	d.t.Helper()
	d.send(request)
	d.expect(want)
}

func (f stockFleet) redis() {
	socket := filepath.Join(f.dir, "redis.sock")
	f.launch(0, "redis", f.find("redis-server"), "--port", "0", "--unixsocket", socket, "--save", "", "--dir", f.dir)
	f.awaitLines("redis", "(?i)ready to accept", 1)
	conn, err := net.Dial("unix", socket)
	require(f.t, err)
	defer conn.Close()
	d := dialogue{f.t, conn, bufio.NewReader(conn)}
	d.ask(fmt.Sprint("SET key value PX ", stockTimeout.Milliseconds()), "+OK")
	f.pause()
	d.ask("EXISTS key", ":1")
	f.eventually("the key expires", func() bool {
		d.send("EXISTS key")
		return d.answer() == ":0"
	})
}

// startPostgres starts a server, and returns the folder of its socket.
func (f stockFleet) startPostgres() string {
	initdb, server := []string{f.find("initdb")}, []string{f.find("postgres")}
	dir, err := fleettest.TempDir()
	require(f.t, err)
	f.t.Cleanup(func() { f.Close(); os.RemoveAll(dir) })
	if os.Getuid() == 0 { // PostgreSQL refuses root
		const nobody = 65534
		require(f.t, os.Chown(dir, nobody, nobody))
		become := []string{f.find("setpriv"), "--reuid", fmt.Sprint(nobody), "--regid", fmt.Sprint(nobody), "--clear-groups"}
		initdb, server = slices.Concat(become, initdb), slices.Concat(become, server)
	}
	if out, err := exec.Command(initdb[0], append(initdb[1:], "-D", dir, "-U", "test", "--no-sync", "--no-locale")...).CombinedOutput(); err != nil {
		f.t.Fatalf("initdb: %v\n%s", err, out)
	}
	f.launch(0, "postgres", append(server, "-D", dir, "-k", dir, "-h", "")...)
	f.awaitLines("postgres", "ready to accept", 1)
	return dir
}

func (f stockFleet) postgres() {
	dir := f.startPostgres()
	session := func(settings ...string) dialogue {
		cmd := exec.CommandContext(f.t.Context(), f.find("psql"), "-h", dir, "-U", "test", "-XAt", "postgres")
		in, err := cmd.StdinPipe()
		require(f.t, err)
		out, err := cmd.StdoutPipe()
		require(f.t, err)
		cmd.Stderr = cmd.Stdout
		require(f.t, cmd.Start())
		f.t.Cleanup(func() { _ = cmd.Wait() })
		d := dialogue{f.t, in, bufio.NewReader(out)}
		for _, setting := range settings {
			d.ask(fmt.Sprintf("SET %s = %d;", setting, stockTimeout.Milliseconds()), "SET")
		}
		return d
	}
	admin, holder, waiter := session(), session("idle_in_transaction_session_timeout"), session("lock_timeout", "statement_timeout")
	const update = "UPDATE stock SET n = n + 1;"
	admin.ask("CREATE TABLE stock AS SELECT 0 AS n;", "SELECT 1")
	holder.ask("BEGIN;", "BEGIN")
	holder.ask(update, "UPDATE 1")
	waiter.send(update)
	f.eventually("a second update waits", func() bool {
		admin.send("SELECT count(*) FROM pg_locks WHERE NOT granted;")
		return admin.answer() != "0"
	})
	f.pause()
	holder.ask("COMMIT;", "COMMIT")
	waiter.expect("UPDATE 1")
	admin.ask("SELECT n FROM stock;", "2")

	admin.ask("BEGIN;", "BEGIN")
	admin.ask(update, "UPDATE 1")
	waiter.ask(update, "timeout") // a real overrun still aborts
}
