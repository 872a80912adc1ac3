package weave

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// A second tool may run a go command of its own, under its own -toolexec alone, as Orchestrion does for the packages that it
// brings in. Those would be compiled against libraries with no hooks, and the link would fail. So the tool finds a script
// named go first on its PATH, which passes such a command to runGo.

// nextToolexec is the variable that holds another -toolexec, through which each tool then runs.
const nextToolexec = "LULL_NEXT_TOOLEXEC"

// scriptFolderPrefix begins the name of the script's folder.
const scriptFolderPrefix = "lull-go-"

// toolCommand returns the command that runs a tool, through the second one if there is any.
func toolCommand(args []string) *exec.Cmd {
	second := words(os.Getenv(nextToolexec))
	args = slices.Concat(second, args)
	cmd := exec.Command(args[0], args[1:]...)
	if len(second) > 0 && cmd.Err == nil {
		var folder string
		folder, cmd.Err = writeGoScript()
		cmd.Env = append(os.Environ(), "PATH="+folder+string(filepath.ListSeparator)+os.Getenv("PATH"))
	}
	return cmd
}

// writeGoScript returns the script's folder. That outlasts the build, since a tool's server may.
func writeGoScript() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", fmt.Errorf("a second -toolexec needs a cache folder: %w", err)
	}
	script := fmt.Sprintf("#!/bin/sh\nexec '%s' %s go \"$@\"\n", strings.ReplaceAll(self, "'", `'\''`), ToolexecCommand)
	folder := filepath.Join(cache, "lull-build", fmt.Sprintf("%s%.8x", scriptFolderPrefix, sha256.Sum256([]byte(script))))
	path := filepath.Join(folder, "go")
	if _, err := os.Stat(path); err == nil {
		return folder, nil
	}
	draft := fmt.Sprint(path, ".", os.Getpid()) // several compiles run at once
	return folder, cmp.Or(os.MkdirAll(folder, 0o777), os.WriteFile(draft, []byte(script), 0o700), os.Rename(draft, path))
}

// runGo runs the true go command. If it is given a -toolexec, that becomes its second tool.
func runGo(args []string) error {
	folders := slices.DeleteFunc(filepath.SplitList(os.Getenv("PATH")), func(folder string) bool {
		return strings.HasPrefix(filepath.Base(folder), scriptFolderPrefix)
	})
	if err := os.Setenv("PATH", strings.Join(folders, string(filepath.ListSeparator))); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command("go", args[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	if other, rest := splitToolexec(goEnv{}, args); other != "" {
		at := slices.IndexFunc(args, func(arg string) bool { return flagName(arg) == "toolexec" })
		cmd.Args = slices.Insert(rest, at, toolexecFlag(self))
		cmd.Env = append(os.Environ(), nextToolexec+"="+other)
	}
	return cmd.Run()
}
