package cli

import (
	"bufio"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/creack/pty"

	"lull.example/lull/internal/base/must"
)

// sending runs a script as `lull send` does, in a process of its own that a shell starts after some commands.
// The test must begin with playSend.
func sending(t *testing.T, before, script string) *exec.Cmd {
	caught := make(chan os.Signal, 1)
	signal.Notify(caught, os.Interrupt) // or else a test that runs in a script's background hands it on as ignored
	t.Cleanup(func() { signal.Stop(caught) })
	cmd := exec.CommandContext(t.Context(), "sh", "-c", before+`exec "$0" -test.run "^$1\$"`, os.Args[0], t.Name())
	cmd.Env = append(os.Environ(), "SENT_SCRIPT="+script)
	return cmd
}

func playSend(t *testing.T) {
	if script := os.Getenv("SENT_SCRIPT"); script != "" {
		cmd := sendCommand()
		cmd.SetContext(t.Context())
		syscall.Exit(report(os.Stderr, runToEnd(cmd, []string{"sh", "-c", script})))
	}
}

func TestSendLeavesIgnoredSignalsIgnored(t *testing.T) {
	playSend(t)
	if out, err := sending(t, `trap "" HUP INT;`, "kill -HUP $$; kill -INT $$; echo alive").Output(); string(out) != "alive\n" {
		t.Errorf("the command says %q, and ends with %v", out, err)
	}
}

func TestSendPassesSignalsOn(t *testing.T) {
	playSend(t)
	for _, s := range []syscall.Signal{syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1} {
		cmd := sending(t, "", "ulimit -c 0; echo ready; exec sleep 20")
		cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		lines := bufio.NewReader(must.Get(cmd.StdoutPipe()))
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		must.Get(lines.ReadString('\n'))
		_ = cmd.Process.Signal(s)
		if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != exitSignalBase+int(s) {
			t.Errorf("after the signal %q, send ends with %v", s, cmd.ProcessState)
		}
	}
}

// A terminal signals its whole foreground group. The command leaves that group, so any signal that it gets is a second one.
func TestSendDoesNotRepeatATerminalsSignals(t *testing.T) {
	playSend(t)
	cmd := sending(t, "", "exec setsid sh -c 'echo ready; exec sleep 20'")
	terminal := must.Get(pty.Start(cmd))
	defer terminal.Close()
	lines := bufio.NewReader(terminal)
	for !strings.Contains(must.Get(lines.ReadString('\n')), "ready") {
	}
	for _, key := range []struct {
		typed string
		shown byte
	}{{"\x03", 'C'}, {"\x1c", '\\'}} {
		must.Get(terminal.WriteString(key.typed))
		must.Get(lines.ReadString(key.shown)) // the terminal echoes a key after it has sent the signal
	}
	_ = cmd.Process.Signal(syscall.SIGTERM)
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != exitSignalBase+int(syscall.SIGTERM) {
		t.Errorf("send ends with %v", cmd.ProcessState)
	}
}
