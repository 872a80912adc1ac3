package cli

import (
	"errors"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/weave"
)

func buildCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "build [--debug-main] [GO BUILD'S FLAGS] [PACKAGES]",
		Short: "Run go build with caller context compiled in",
		Long: "Run go build with caller context compiled in, so that stacks cross services. It changes\n" +
			"neither the source nor go.mod.\n\n" +
			"--debug-main turns optimisation off in the main module, so that all of its variables can\n" +
			"be read. For the other flags, see `go help build`.",
		Example:               "  lull build -o bin/ ./cmd/...",
		DisableFlagParsing:    true,
		DisableFlagsInUseLine: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 && slices.Contains([]string{"-h", "-help", "--help"}, args[0]) {
				return cmd.Help()
			}
			return passExit(weave.Build(cmd.Context(), args, weave.Stdio{Out: cmd.OutOrStdout(), Err: cmd.ErrOrStderr()}))
		},
	}
}

func toolexecCommand() *cobra.Command {
	return &cobra.Command{
		Use:                weave.ToolexecCommand,
		Hidden:             true,
		DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, args []string) error {
			debug.SetGCPercent(400) // it parses and checks much, and soon ends
			if err := weave.Toolexec(args); err != nil {
				return passExit(err)
			}
			if output := slices.Index(args, "-o"); output > 0 && strings.TrimSuffix(filepath.Base(args[0]), ".exe") == "link" {
				compiled, err := weave.ReadCompiled(args)
				if err != nil {
					return err
				}
				return source.Compiled(compiled).Annotate(args[output+1])
			}
			return nil
		},
	}
}

// passExit takes over the exit code of a program that failed. If there is
// nothing to add to what the program said, it adds nothing.
func passExit(err error) error {
	exit, ok := errors.AsType[*exec.ExitError](err)
	switch {
	case !ok || exit.ExitCode() < 0:
		return err
	case err.Error() == exit.Error():
		return exitError{code: exit.ExitCode()}
	}
	return exitError{exit.ExitCode(), err}
}
