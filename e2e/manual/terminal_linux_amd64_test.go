package manual

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
)

// buildTimeout is the longest wait for output after a command that compiles, perhaps with an empty cache.
const buildTimeout = 10 * time.Minute

// A terminal is a shell that ends at its first failed command. What is typed goes to whatever the shell is running.
type terminal struct {
	t       *testing.T
	keys    io.Writer
	output  *os.File
	lines   *bufio.Scanner
	timeout time.Duration // for the next line
	renames []string      // pairs of a text in the manual's commands, and what this run has in its place
}

func openTerminal(t *testing.T, dir string, env ...string) *terminal {
	output, shellsEnd, err := os.Pipe()
	rig.Check(t, err)
	shell := exec.Command("bash", "-e")
	shell.Dir, shell.Env, shell.Stdout, shell.Stderr = dir, append(os.Environ(), env...), shellsEnd, shellsEnd
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	keys := rig.Must(shell.StdinPipe())
	rig.Check(t, shell.Start())
	rig.Check(t, shellsEnd.Close())
	term := &terminal{t: t, keys: keys, output: output, lines: bufio.NewScanner(output), timeout: rig.Patience}
	term.enter(`trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT`)
	t.Cleanup(func() {
		if t.Failed() {
			_ = syscall.Kill(-shell.Process.Pid, syscall.SIGTERM)
		}
		_ = keys.Close()
		_, _ = io.Copy(t.Output(), output)
		_ = output.Close()
		rig.Check(t, shell.Wait())
	})
	return term
}

func (term *terminal) enter(command string) {
	if strings.Contains(command, "lull build") || strings.Contains(command, "/tour") {
		term.timeout = buildTimeout
	}
	_, err := fmt.Fprintln(term.keys, command)
	rig.Check(term.t, err)
}

// await reads up to a line that is like the one that the manual shows, and returns it.
func (term *terminal) await(shown string) string {
	rig.Check(term.t, term.output.SetReadDeadline(time.Now().Add(term.timeout)))
	term.timeout = rig.Patience
	for term.lines.Scan() {
		line := term.lines.Text()
		_, _ = fmt.Fprintln(term.t.Output(), line)
		if alike(line, shown) {
			return line
		}
		if strings.HasPrefix(line, "Error: ") { // the prompt would go on
			break
		}
	}
	term.t.Fatalf("the manual shows this line, which did not come (%v):\n%s", term.lines.Err(), shown)
	return ""
}

// follow types a page's commands as a reader would, with the ids and frame numbers that it is given.
func (term *terminal) follow(page string) {
	for _, shown := range transcript(page) {
		if promptSign.MatchString(shown) {
			term.enter(strings.NewReplacer(term.renames...).Replace(promptSign.ReplaceAllString(shown, "")))
			continue
		}
		got := term.await(shown)
		if hitID.MatchString(shown) {
			term.renames = append(term.renames, hitID.FindString(shown), hitID.FindString(got))
		}
		if frameNumber.MatchString(shown) {
			term.renames = append(term.renames, "frame "+strings.Fields(shown)[0], "frame "+strings.Fields(got)[0])
		}
	}
}
