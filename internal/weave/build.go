// Package weave is lull build: go build, with caller context compiled into the
// runtime, net/http and grpc-go. Interceptors would need a change to every
// service and cost too much throughput, so the go command is made to run each
// compile through [Toolexec], which edits copies of a few library files.
//
// hooks.go and a file for each transport list the edits, and the folder "added" holds the code that they call.
package weave

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/version"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// ToolexecCommand is the first argument with which Build makes the go command
// run this executable again. The rest are for Toolexec.
const ToolexecCommand = "toolexec"

// oldestGo is the oldest release whose runtime the hooks were checked against.
const oldestGo = "go1.25"

// Stdio is where the go command's output goes. Nil discards it.
type Stdio struct{ Out, Err io.Writer }

// Build runs go build with args. The one flag of its own is --debug-main, which
// turns optimisation off in the main module. If go build fails it has said why,
// and the error wraps its *exec.ExitError.
func Build(ctx context.Context, args []string, stdio Stdio) error {
	chdir, args := splitFlag(args, "C") // the go command wants it first
	env, err := readGoEnv(ctx, chdir)
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find lull's own executable: %w", err)
	}
	other, args := splitToolexec(env, args)
	flags, err := buildFlags(self, env, args)
	if err != nil {
		return err
	}
	if target := env.GOOS + "/" + env.GOARCH; target != "linux/amd64" && stdio.Err != nil {
		fmt.Fprintf(stdio.Err, "lull: warning: this builds for %s, and lull runs services on linux/amd64 only. "+
			"No agent can run the program, and it lacks some of lull's additions. To debug it, set GOOS=linux GOARCH=amd64.\n", target)
	}
	cmd := exec.CommandContext(ctx, "go", slices.Concat([]string{"build"}, chdir, flags)...)
	if other != "" {
		cmd.Env = append(os.Environ(), nextToolexec+"="+other)
	}
	cmd.Stdout, cmd.Stderr = stdio.Out, stdio.Err
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("go build: %w", err)
	}
	return nil
}

// splitFlag takes off the first flag of that name, with its value.
func splitFlag(args []string, name string) (flag, rest []string) {
	for i, arg := range args {
		if flagName(arg) != name {
			continue
		}
		end := i + 1
		if !strings.Contains(arg, "=") {
			end = min(i+2, len(args))
		}
		return args[i:end], slices.Concat(args[:i], args[end:])
	}
	return nil, args
}

// splitLastFlag takes off all flags of that name, and returns the one that counts.
func splitLastFlag(args []string, name string) (last, rest []string) {
	flag, rest := splitFlag(args, name)
	for flag != nil {
		last = flag
		flag, rest = splitFlag(rest, name)
	}
	return last, rest
}

// splitToolexec takes off the user's own -toolexec, and returns it unless it is lull's.
func splitToolexec(env goEnv, args []string) (other string, rest []string) {
	flag, rest := splitLastFlag(args, "toolexec")
	if flag == nil {
		flag, _ = splitLastFlag(words(env.GOFLAGS), "toolexec")
	}
	_, other, _ = strings.Cut(strings.Join(flag, "="), "=")
	if command := words(other); len(command) == 2 && command[1] == ToolexecCommand && strings.HasPrefix(filepath.Base(command[0]), "lull") {
		return "", rest
	}
	return other, rest
}

// flagName is x for -x, --x and -x=y, and empty for anything else.
func flagName(arg string) string {
	if !strings.HasPrefix(arg, "-") {
		return ""
	}
	name, _, _ := strings.Cut(strings.TrimLeft(arg, "-"), "=")
	return name
}

type goEnv struct{ GOVERSION, GOOS, GOARCH, GOFLAGS string }

func readGoEnv(ctx context.Context, chdir []string) (goEnv, error) {
	out, err := exec.CommandContext(ctx, "go", slices.Concat([]string{"env"}, chdir, []string{"-json", "GOVERSION", "GOOS", "GOARCH", "GOFLAGS"})...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return goEnv{}, fmt.Errorf("go env failed: %s", strings.TrimSpace(string(exit.Stderr)))
	}
	if err != nil {
		return goEnv{}, fmt.Errorf("lull build runs the go command: install Go and put it on PATH: %w", err)
	}
	var env goEnv
	if err := json.Unmarshal(out, &env); err != nil {
		return goEnv{}, fmt.Errorf("read the output of go env: %w", err)
	}
	return env, nil
}

// toolexecFlag makes the go command run its tools through an executable.
func toolexecFlag(self string) string {
	quote := `'`
	if strings.Contains(self, quote) {
		quote = `"`
	}
	return "-toolexec=" + quote + self + quote + " " + ToolexecCommand
}

// buildFlags checks the user's arguments and adds ours.
func buildFlags(self string, env goEnv, args []string) ([]string, error) {
	if release, _, _ := strings.Cut(env.GOVERSION, " "); version.IsValid(release) && version.Compare(version.Lang(release), oldestGo) < 0 {
		return nil, fmt.Errorf("lull build needs %s or later, and the go command is %s: install a newer Go, or set GOTOOLCHAIN", oldestGo, release)
	}
	if env.GOARCH != "amd64" && env.GOARCH != "arm64" {
		return nil, fmt.Errorf("lull build does not support GOARCH=%s: set GOARCH=amd64", env.GOARCH)
	}
	all := slices.Concat(words(env.GOFLAGS), args)
	given := func(name string) bool {
		return slices.ContainsFunc(all, func(arg string) bool { return flagName(arg) == name })
	}
	if given("compiler") && slices.ContainsFunc(all, func(arg string) bool { return strings.HasSuffix(arg, "gccgo") }) {
		return nil, errors.New("lull build needs the standard compiler: take out -compiler")
	}
	flags := []string{toolexecFlag(self)}
	// --debug-main keeps every line and variable of the main module. It is off because that code then takes up to three times the CPU.
	// Turn it on when lull refuses a line, a value or an assignment that you need. See journal/values.md.
	if given("debug-main") {
		if given("gcflags") {
			return nil, errors.New("--debug-main sets -gcflags, and yours would replace it: leave it out, and add -N -l to your -gcflags")
		}
		flags = append(flags, "-gcflags=-N -l", "-gcflags=work=-N -l")
	}
	return append(flags, slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return flagName(arg) == "debug-main" })...), nil
}
