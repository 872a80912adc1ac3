package launch

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/libcwait"
	"lull.example/lull/internal/inject/tracee"
)

// A mortal is an agent in a process of its own. It runs the loader, as a real one does.
type mortal struct {
	host
	libc libcwait.Installer
}

func (m *mortal) Prepare(_ context.Context, _ Process, t *tracee.Tracee) error {
	stub, err := m.page.Install(t)
	if err != nil {
		return err
	}
	_ = m.call("prepare")
	return m.libc.Install(t, stub)
}

// playAgent serves until it is killed, or until a launch reaches a stage.
func playAgent(dir, fatalStage string) {
	m := &mortal{}
	m.on = map[string]func() error{fatalStage: func() error { _ = unix.Kill(os.Getpid(), unix.SIGKILL); select {} }}
	if fatalStage == "second release" {
		var releases atomic.Int32
		m.on["release"] = func() error {
			if releases.Add(1) == 2 {
				return m.call(fatalStage)
			}
			return nil
		}
	}
	m.page = pageInThePast(dir)
	server := Server{Hooks: m, Dir: dir, Gate: must.Get(family.Open(filepath.Join(dir, "gate")))}
	must.Get(0, server.StartStandby())
	l := must.Get(Listen(filepath.Join(dir, "sock")))
	fmt.Println("listening")
	must.Get(0, server.Serve(context.Background(), l))
}

// A succession is a host whose agents die.
type succession struct {
	t           *testing.T
	dir, socket string
}

func newSuccession(t *testing.T) succession {
	dir := t.TempDir()
	return succession{t, dir, filepath.Join(dir, "sock")}
}

func (s succession) agent(fatalStage string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), os.Args[0], "agent", s.dir, fatalStage)
	cmd.Stderr = os.Stderr
	out := must.Get(cmd.StdoutPipe())
	must.Get(0, cmd.Start())
	must.Get(out.Read(make([]byte, 16)))
	s.t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

// witness is a script that shows what it was started with.
func witness(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "witness")
	must.Get(0, os.WriteFile(path, []byte(`#!/bin/bash -u
echo "$0|$#|$*|$ODD" $(</proc/$$/comm) /proc/self/fd/*
grep '^Sig[BI]' /proc/self/status
printf '%(%Y)T\n'
`), 0o700))
	return path
}

// asInTheFleet returns what a command prints alone, but for the year.
func asInTheFleet(setup string, argv ...string) string {
	out, _ := result(underShell(setup, argv...))
	return regexp.MustCompile(`(?m)^\d{4}$`).ReplaceAllString(out, fleetYear)
}

const oddSetup = `export ODD='x=y z'; trap '' USR1`

func TestLaunchOutlivesThreeAgents(t *testing.T) {
	for name, argv := range map[string][]string{
		"script":  {witness(t), "a b", ""},
		"program": {"bash", witness(t), "bash"},
	} {
		for _, stage := range []string{"admit", "prepare", "release"} {
			t.Run(name+"/"+stage, func(t *testing.T) {
				s := newSuccession(t)
				var out bytes.Buffer
				service := underShell(oddSetup, lullRun(s.socket, argv...)...)
				service.Stdout, service.Stderr = &out, &out
				must.Get(0, service.Start())
				for range 3 {
					_ = s.agent(stage).Wait()
				}
				s.agent("never")
				if err, want := service.Wait(), asInTheFleet(oddSetup, argv...); err != nil || out.String() != want {
					t.Fatalf("%v; got\n%swant\n%s", err, &out, want)
				}
			})
		}
	}
}

func TestDeletedProgramStillStarts(t *testing.T) {
	s, program := newSuccession(t), buildMember(t)
	output := make(chan string)
	go func() { out, _ := result(underShell("", lullRun(s.socket, program, "year")...)); output <- out }()
	_ = s.agent("release").Wait()
	must.Get(0, os.Remove(program))
	s.agent("never")
	if out := <-output; out != fleetYear+"\n" {
		t.Fatal(out)
	}
}

func TestSignalEndsAParkedLaunch(t *testing.T) {
	s := newSuccession(t)
	argv := lullRun(s.socket, "true")
	service := exec.Command(argv[0], argv[1:]...)
	must.Get(0, service.Start())
	_ = s.agent("prepare").Wait()
	must.Get(0, service.Process.Signal(unix.SIGTERM))
	if err := service.Wait(); err == nil || !strings.Contains(err.Error(), "terminated") {
		t.Fatalf("ended with %v, want SIGTERM", err)
	}
}

func TestWhatAnExecInherits(t *testing.T) {
	t.Parallel()
	archive, err := exec.Command("gcc", "-print-file-name=libc.a").Output()
	if err != nil || !bytes.Contains(archive, []byte("/")) {
		t.Skip("there is no static C library")
	}
	s := newSuccession(t)
	s.agent("never")
	timers := map[string]string{"exec": "3 1 1 1", "by-number": "3 1 1 1", "failed": "2 0 1 1"}
	for link, scenarios := range map[string]map[string]string{"-pie": timers, "-static-pie": timers, "-static": {"no-counter": "3"}} {
		program := filepath.Join(t.TempDir(), "heir")
		if out, code := result(exec.Command("gcc", link, "-o", program, "testdata/heir.c")); code != 0 {
			t.Fatal(out)
		}
		for scenario, want := range scenarios {
			t.Run(link+"/"+scenario, func(t *testing.T) {
				t.Parallel()
				if out, code := result(underShell("", lullRun(s.socket, program, scenario)...)); out != want+"\n" {
					t.Errorf("got %q and exit code %d, want %q", out, code, want)
				}
			})
		}
	}
}

// A member's child runs as it would without lull. A service, which asked for the fleet, fails.
func TestNoExecWaitsForEver(t *testing.T) {
	t.Parallel()
	argv := []string{"env", witness(t), "a b"}
	alone, _ := result(underShell(oddSetup, argv...))
	for stage, want := range map[string]struct {
		out  string
		code int
	}{"second release": {alone, 0}, "prepare": {errAbandoned.Error(), exitFailed}, "release": {errAbandoned.Error(), exitFailed}} {
		t.Run(stage, func(t *testing.T) {
			t.Parallel()
			s := newSuccession(t)
			s.agent(stage)
			var out bytes.Buffer
			service := underShell(oddSetup, lullRun(s.socket, argv...)...)
			service.Stdout, service.Stderr = &out, &out
			service.SysProcAttr = &unix.SysProcAttr{Setpgid: true}
			must.Get(0, service.Start())
			defer time.AfterFunc(6*restartPatience, func() { _ = unix.Kill(-service.Process.Pid, unix.SIGKILL) }).Stop()
			if err := service.Wait(); service.ProcessState.ExitCode() != want.code || !strings.Contains(out.String(), want.out) {
				t.Errorf("%v; got\n%swant\n%s", err, &out, want.out)
			}
		})
	}
}

// Agents live for a few milliseconds each, so that they die at every step of a
// launch, of an exec by libc or by Go, of one that fails, and of a recovery.
func TestAgentsDieAtRandom(t *testing.T) {
	const services, deaths = 8, 150
	s := newSuccession(t)
	argv := []string{"sh", "-c", `"$0" one; /no/such/file 2>/dev/null; "$1" spawn 1 exec year; exec env "$0" two`, witness(t), buildMember(t)}
	want := asInTheFleet(oddSetup, argv...)
	killing, spare := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for range services {
		running.Go(func() {
			for killing.Err() == nil {
				if out, code := result(underShell(oddSetup, lullRun(s.socket, argv...)...)); code != 0 || out != want {
					t.Errorf("exit code %d; got\n%swant\n%s", code, out, want)
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range deaths {
		agent := s.agent("never")
		time.Sleep(time.Duration(random.Int64N(int64(40 * time.Millisecond))))
		must.Get(0, agent.Process.Kill())
		_ = agent.Wait()
	}
	spare()
	s.agent("never")
	running.Wait()
}
