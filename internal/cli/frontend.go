package cli

import (
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/home"
	"lull.example/lull/internal/prompt"
)

func frontEndCommands() []*cobra.Command { return []*cobra.Command{debugCommand()} }

func debugCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "debug",
		Short: "Open the interactive prompt, with Delve's command names",
		Long:  "Open the interactive prompt, with Delve's command names. It also reads commands from\na pipe. Its breakpoints and its hold on the fleet end with it.",
		Args:  takes(0, 0),
	}
	cmd.RunE = inHome(func(cmd *cobra.Command, h home.Home, _ []string) error {
		c, err := h.Client()
		if err != nil {
			return err
		}
		ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		interrupts := make(chan os.Signal, 1)
		signal.Notify(interrupts, os.Interrupt)
		defer signal.Stop(interrupts)
		err = prompt.Run(ctx, prompt.Config{
			Client: c, History: h.History(), Interrupts: interrupts,
			Stdin: cmd.InOrStdin(), Stdout: cmd.OutOrStdout(), Stderr: cmd.ErrOrStderr(),
		})
		if errors.Is(err, prompt.ErrCommandFailed) {
			return exitError{code: exitFailure}
		}
		return advise(err)
	})
	return cmd
}
