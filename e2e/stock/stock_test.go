//go:build linux

// Package stock pauses programs that lull did not build, and that leave their timeouts to the kernel.
package stock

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

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

var (
	pauseLength     = flag.Duration("pause", 8*time.Second, "how long each test pauses")
	databaseTimeout = flag.Duration("database-timeout", 3*time.Second, "the databases' timeouts; 200ms needs a quiet machine")
)

const scripts = "../../internal/inject/libcwait/testdata/"

func TestMain(m *testing.M) { rig.Main(m) }

func TestStaticGoWaits(t *testing.T) {
	start(t).waits(rig.Program("go", "e2e/stock/testdata/waits", "-tags", "netgo"))
}

// Only lull build can put the fleet's clock in the system calls that a Go program makes by itself.
func TestGoSystemCalls(t *testing.T) {
	start(t).waits(rig.Program(rig.Lull(), "e2e/stock/testdata/syscalls"))
}

const alarmThenExec = "import os, signal, sys; signal.alarm(3600); os.execv(sys.argv[1], sys.argv[1:])"

func TestAlarmOutlivesExecIntoGo(t *testing.T) {
	f := start(t)
	for name, builder := range map[string]string{"plain": "go", "woven": rig.Lull()} {
		f.launch(0, name, find(t, "python3"), "-c", alarmThenExec, rig.Program(builder, "e2e/stock/testdata/alarmed"))
		left := f.awaitLines(name, `^left (\d+) interval (\d+)\n`, 1)[0]
		if seconds := rig.Must(strconv.Atoi(left[1])); seconds > 3600 || seconds < 3000 || left[2] != "0" {
			t.Errorf("%s: %s", name, left[0])
		}
	}
}

func TestAnInheritedAlarmStandsStillInAPause(t *testing.T) {
	f := start(t)
	resumed, python := filepath.Join(f.Dir, "resumed"), find(t, "python3")
	woven := rig.Program(rig.Lull(), "e2e/stock/testdata/alarmed")
	commands := map[string][]string{
		"woven":   {python, "-c", alarmThenExec, woven, resumed},
		"relayed": {python, "-c", alarmThenExec, woven, "exec", resumed},
		"missed":  {python, "-c", alarmThenExec, woven, "miss", resumed},
		"plain":   {python, "-c", alarmThenExec, rig.Program("go", "e2e/stock/testdata/alarmed"), resumed},
	}
	for name, command := range commands {
		f.launch(0, name, command...)
		f.awaitLines(name, `^left 3\d\d\d `, 1)
	}
	f.pause()
	rig.Check(t, os.WriteFile(resumed, nil, 0o600))
	check := func(name string) error {
		if gained := rig.Must(time.ParseDuration(f.awaitLines(name, `^gained (\S+)\n`, 1)[0][1] + "ms")); gained.Abs() > *pauseLength/2 {
			return fmt.Errorf("%s: the alarm came %v closer in a pause of %v", name, gained, *pauseLength)
		}
		return nil
	}
	rig.Check(t, errors.Join(check("woven"), check("relayed"), check("missed")))
	knownbug.Expect(t, "inherited-alarm-counts-real-time", check("plain"))
}

// The first timer starts a thread, while the runtime may be counting its threads to look for a deadlock.
func TestAProgramSurvivesItsFirstTimer(t *testing.T) {
	const script = `for i in $(seq 250); do "$0" set || echo "failed: run $i exited with $?"; done; echo "ran $i"`
	f, program := start(t), rig.Program(rig.Lull(), "e2e/stock/testdata/alarmed")
	names := []string{"a", "b", "c", "d"}
	for _, name := range names {
		f.launch(0, name, "sh", "-c", script, program)
	}
	for _, name := range names {
		f.awaitLines(name, "^ran 250", 1)
		if failures := f.lines(name, "^failed.*"); failures != nil {
			t.Error(failures)
		}
	}
}

func TestAnInheritedAlarmRings(t *testing.T) {
	f := start(t)
	f.launch(0, "alarmed", find(t, "python3"), "-c", alarmThenExec, rig.Program(rig.Lull(), "e2e/stock/testdata/alarmed"), "ring")
	f.awaitLines("alarmed", "^rang 2", 1)
}

func TestPythonWaits(t *testing.T) { start(t).waits(find(t, "python3"), scripts+"waits.py") }
func TestJavaWaits(t *testing.T)   { start(t).waits(find(t, "java"), scripts+"Waits.java") }
func TestNodeWaits(t *testing.T)   { start(t).waits(find(t, "node"), scripts+"waits.js") }

type fleet struct{ rig.Fleet }

// start makes the test parallel, and gives it two hosts.
func start(t *testing.T) fleet {
	t.Parallel()
	return fleet{rig.Start(t, fleettest.Config{Hosts: 2})}
}

// find returns a program's path, or skips the test.
func find(t testing.TB, name string) string {
	places, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + name)
	for _, place := range append(places, name) {
		if path, err := exec.LookPath(place); err == nil {
			return path
		}
	}
	t.Skip(name + " is not installed")
	return ""
}

func (f fleet) launch(host int, name string, command ...string) {
	_, err := f.Hosts[host].Launch(name, name, command...)
	rig.Check(f.T, err)
}

// pause pauses the fleet, and makes any checks just before it continues.
func (f fleet) pause(checks ...func()) {
	f.Admin.Do("pause")
	time.Sleep(*pauseLength)
	for _, check := range checks {
		check()
	}
	f.Admin.Do("continue")
}

// lines returns the groups that a pattern captures from each line of a service's output.
func (f fleet) lines(service, pattern string) [][]string {
	log, _ := os.ReadFile(filepath.Join(f.Dir, service+".log")) // empty until the service starts
	return regexp.MustCompile("(?m)"+pattern).FindAllStringSubmatch(string(log), -1)
}

// awaitLines waits for n such lines. A service that reports a failure ends the test.
func (f fleet) awaitLines(service, pattern string, n int) (found [][]string) {
	f.T.Helper()
	rig.Until(f.T, fmt.Sprintf("%s has printed %q %d times", service, pattern, n), func() bool {
		if failures := f.lines(service, "^.*failed[: ].*"); failures != nil {
			f.T.Fatal(failures)
		}
		found = f.lines(service, pattern)
		return len(found) >= n
	})
	return found
}

// waits runs a program's one-second waits across a pause, and again after it.
func (f fleet) waits(command ...string) {
	const done = `^done (\S+) (\d+)\n`
	run := func(name string, meanwhile func()) {
		f.launch(0, name, append(command, "1000")...)
		count, _ := strconv.Atoi(f.awaitLines(name, `^count (\d+)\n`, 1)[0][1])
		f.awaitLines(name, "^start", count)
		meanwhile()
		var longest time.Duration
		for _, wait := range f.awaitLines(name, done, count) {
			took, _ := time.ParseDuration(wait[2] + "ns")
			if longest = max(longest, took); took < time.Second || took >= *pauseLength {
				f.T.Errorf("%s: %s took %v", name, wait[1], took)
			}
		}
		f.T.Logf("%s: the longest of %d waits took %v", name, count, longest)
	}
	// On a busy machine, a pause may come too late to catch the waits.
	for attempt, caught := 1, false; !caught; attempt++ {
		if attempt > 3 {
			f.T.Fatal("the waits always end before the pause does")
		}
		name := fmt.Sprint("across", attempt)
		run(name, func() { f.pause(func() { caught = f.lines(name, done) == nil }) })
	}
	run("after", func() {})
}

const (
	streamTimeout = 3 * time.Second
	// streamBuffers is more MiB than the kernel can hold for a connection.
	streamBuffers = 48
)

func streamProgram() string { return rig.Program("go", "testdata/shapes/stream") }

func TestFullStreamOutlastsAPause(t *testing.T) {
	f, program := start(t), streamProgram()
	f.launch(0, "server", program, "serve", streamTimeout.String())
	f.launch(1, "client", program, "read", f.awaitLines("server", `^listening (\S+)\n`, 1)[0][1])
	before := len(f.awaitLines("client", "^received", 10))
	f.pause(func() { // the next agent has to take over the relaxed sockets
		agent := rig.Must(f.Hosts[0].AgentPID(t.Context()))
		rig.Check(t, syscall.Kill(agent, syscall.SIGKILL))
		rig.Until(t, "a new agent runs", func() bool {
			pid, err := f.Hosts[0].AgentPID(t.Context())
			return err == nil && pid != agent
		})
		time.Sleep(streamTimeout)
	})
	f.awaitLines("client", "^received", before+2*streamBuffers)
}

func TestControlFullStreamBreaksUnderSIGSTOP(t *testing.T) {
	f, program := start(t), streamProgram()
	run := func(name string, args ...string) *fleettest.Process {
		p, err := fleettest.Background(exec.Command(program, args...), filepath.Join(f.Dir, name+".log"))
		rig.Check(f.T, err)
		f.T.Cleanup(func() { _ = p.Kill() })
		return p
	}
	server := run("server", "serve", streamTimeout.String())
	client := run("client", "read", f.awaitLines("server", `^listening (\S+)\n`, 1)[0][1])
	f.awaitLines("client", "^received", 10)
	signal := func(s syscall.Signal) { rig.Check(f.T, errors.Join(client.Signal(s), server.Signal(s))) }
	signal(syscall.SIGSTOP)
	time.Sleep(*pauseLength)
	signal(syscall.SIGCONT)
	rig.Until(f.T, "the stream breaks", func() bool { return f.lines("client", "failed") != nil })
}

// A dialogue is a connection on which each request gets a line in answer.
type dialogue struct {
	t       testing.TB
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

func TestRedisKeyOutlastsAPause(t *testing.T) {
	f := start(t)
	socket := filepath.Join(f.Dir, "redis.sock")
	f.launch(0, "redis", find(f.T, "redis-server"), "--port", "0", "--unixsocket", socket, "--save", "", "--dir", f.Dir)
	f.awaitLines("redis", "(?i)ready to accept", 1)
	conn, err := net.Dial("unix", socket)
	rig.Check(f.T, err)
	defer conn.Close()
	d := dialogue{f.T, conn, bufio.NewReader(conn)}
	d.ask(fmt.Sprint("SET key value PX ", databaseTimeout.Milliseconds()), "+OK")
	f.pause()
	d.ask("EXISTS key", ":1")
	rig.Until(f.T, "the key expires", func() bool {
		d.send("EXISTS key")
		return d.answer() == ":0"
	})
}

// startPostgres starts a server, and returns the folder of its socket.
func (f fleet) startPostgres() string {
	initdb, server := []string{find(f.T, "initdb")}, []string{find(f.T, "postgres")}
	dir := rig.Dir(f.T)
	f.T.Cleanup(f.Close)  // before the folder goes
	if os.Getuid() == 0 { // PostgreSQL refuses root
		const nobody = 65534
		rig.Check(f.T, os.Chown(dir, nobody, nobody))
		become := []string{find(f.T, "setpriv"), "--reuid", fmt.Sprint(nobody), "--regid", fmt.Sprint(nobody), "--clear-groups"}
		initdb, server = slices.Concat(become, initdb), slices.Concat(become, server)
	}
	if out, err := exec.Command(initdb[0], append(initdb[1:], "-D", dir, "-U", "test", "--no-sync", "--no-locale")...).CombinedOutput(); err != nil {
		f.T.Fatalf("initdb: %v\n%s", err, out)
	}
	f.launch(0, "postgres", append(server, "-D", dir, "-k", dir, "-h", "")...)
	f.awaitLines("postgres", "ready to accept", 1)
	return dir
}

func TestPostgresLockOutlastsAPause(t *testing.T) {
	f := start(t)
	dir := f.startPostgres()
	session := func(settings ...string) dialogue {
		cmd := exec.CommandContext(f.T.Context(), find(f.T, "psql"), "-h", dir, "-U", "test", "-XAt", "postgres")
		in, err := cmd.StdinPipe()
		rig.Check(f.T, err)
		out, err := cmd.StdoutPipe()
		rig.Check(f.T, err)
		cmd.Stderr = cmd.Stdout
		rig.Check(f.T, cmd.Start())
		f.T.Cleanup(func() { _ = cmd.Wait() })
		d := dialogue{f.T, in, bufio.NewReader(out)}
		for _, setting := range settings {
			d.ask(fmt.Sprintf("SET %s = %d;", setting, databaseTimeout.Milliseconds()), "SET")
		}
		return d
	}
	admin, holder, waiter := session(), session("idle_in_transaction_session_timeout"), session("lock_timeout", "statement_timeout")
	const update = "UPDATE stock SET n = n + 1;"
	admin.ask("CREATE TABLE stock AS SELECT 0 AS n;", "SELECT 1")
	holder.ask("BEGIN;", "BEGIN")
	holder.ask(update, "UPDATE 1")
	waiter.send(update)
	rig.Until(f.T, "a second update waits", func() bool {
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
