// Package cli is lull's command line. Scripts rely on its commands, its exit
// codes and the JSON that it prints.
package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/base/version"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
	"lull.example/lull/internal/kube/login"
)

// Exit codes. `lull run`, `lull send` and `lull build` pass on those of their programs.
const (
	exitFailure = 1
	exitUsage   = 2
	exitTimeout = 3
)

// An exitError ends lull with a code of its own. With no err it prints nothing.
type exitError struct {
	code int
	err  error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }

// Main runs one command line and returns its exit code.
func Main(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	rpc.Tunnel = login.HomeTunnel
	root := rootCommand()
	if len(args) > 1 && args[0] == "--json" { // it is the command's flag
		args = slices.Concat(args[1:2], args[:1], args[2:])
	}
	if len(args) > 0 { // with no command among them, they are options that the root has passed over
		root.RunE = func(*cobra.Command, []string) error {
			return exitError{exitUsage, fmt.Errorf("%.40q is no command, and options follow their command (`lull --help` lists them)", args[0])}
		}
	}
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	// Cobra shows help before it checks the arguments, and drops the errors of writing it.
	var helpErr error
	showHelp := root.HelpFunc()
	root.SetHelpFunc(func(cmd *cobra.Command, line []string) {
		if cmd == root && len(line) > 0 && !strings.HasPrefix(line[0], "-") {
			helpErr = root.Args(root, line)
			return
		}
		var text strings.Builder
		cmd.SetOut(&text)
		showHelp(cmd, line)
		_, helpErr = io.WriteString(stdout, text.String())
	})
	if err := root.Execute(); err != nil {
		return report(stderr, err)
	}
	return report(stderr, helpErr)
}

// report prints a command's error, if any, and returns its exit code.
func report(stderr io.Writer, err error) int {
	if err == nil {
		return 0
	}
	exit, ok := errors.AsType[exitError](err)
	if !ok {
		exit = exitError{exitFailure, err}
	}
	if exit.err != nil {
		render.New(stderr, false).Error("lull: ", exit.err)
	}
	return exit.code
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "lull",
		Long:          "lull debugs a fleet of Go services. It stops them all at a breakpoint, shows the\nstack across services, and erases the pause from their clocks.\n\nLULL_HOME names the folder with this machine's state and credentials.",
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.Args = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return nil
		}
		var names []string
		for _, command := range cmd.Commands() {
			if !command.Hidden {
				names = append(names, command.Name())
			}
		}
		return exitError{exitUsage, fmt.Errorf("there is no command %.40q%s (`lull --help` lists them)", args[0], suggest.Hint(args[0], names))}
	}
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := client.CheckFlags(cmd.Flags()); err != nil {
			return usageError(cmd, "%v", err)
		}
		return nil
	}
	root.FParseErrWhitelist.UnknownFlags = true // so that a mistyped command is named, and not its options
	root.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		if strings.HasPrefix(err.Error(), "unknown shorthand flag") {
			return usageError(cmd, "%v; put -- before an argument that starts with a minus", err)
		}
		return usageError(cmd, "%v", err)
	})
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	group("Run a fleet", hostCommands()...)
	group("Debug in a prompt or an editor", frontEndCommands()...)
	group("Stop and resume", controlCommands()...)
	group("Read the fleet", readCommands()...)
	group("Keep a stop for later", snapshotCommands()...)
	group("Share a fleet", accessCommands()...)
	root.AddCommand(versionCommand())
	root.InitDefaultHelpCmd()
	help, _, _ := root.Find([]string{"help"}) // it has just been added
	help.Args = func(_ *cobra.Command, args []string) error {
		if topic, _, _ := root.Find(args); topic == root {
			return root.Args(root, args)
		}
		return nil
	}
	return root
}

func usageError(cmd *cobra.Command, format string, args ...any) error {
	return exitError{exitUsage, fmt.Errorf("%s\nusage: %s; see `%s --help`", fmt.Sprintf(format, args...), strings.TrimSuffix(cmd.UseLine(), " [flags]"), cmd.CommandPath())}
}

// many, as the most arguments of a command, means any number.
const many = int(^uint(0) >> 1)

// takes checks the number of arguments.
func takes(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < least:
			return usageError(cmd, "too few arguments")
		case len(args) > most:
			return usageError(cmd, "unexpected argument %q", args[most])
		}
		return nil
	}
}

func versionCommand() *cobra.Command {
	type build struct {
		Version string `json:"version"`
	}
	return reporting(&cobra.Command{Use: "version", Short: "Print lull's version"},
		func(*invocation) (build, error) { return build{version.String()}, nil },
		func(in *invocation, b build) { in.out.Linef("lull %s", b.Version) })
}
