package cli

import (
	"cmp"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/dap"
	"lull.example/lull/internal/front/dlv"
	"lull.example/lull/internal/front/mcp"
	"lull.example/lull/internal/front/port"
	"lull.example/lull/internal/front/prompt"
	"lull.example/lull/internal/front/render"
	"lull.example/lull/internal/home"
)

func frontEndCommands() []*cobra.Command {
	return []*cobra.Command{debugCommand(), dapCommand(), dlvCommand(), mcpCommand()}
}

func debugCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "debug",
		Short: "Open the interactive prompt, with Delve's command names",
		Long:  "Open the interactive prompt, with Delve's command names. It also reads commands from\na pipe. Its breakpoints and its hold on the fleet end with it.",
		Args:  takes(0, 0),
	}
	cmd.RunE = inHome(func(cmd *cobra.Command, h home.Home, _ []string) error {
		awaitFleet(cmd.Context())
		c, err := h.Client()
		if err != nil {
			return err
		}
		ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		interrupts := make(chan os.Signal, 1)
		signal.Notify(interrupts, os.Interrupt)
		defer signal.Stop(interrupts)
		stdout, piped := cmd.OutOrStdout(), &output{w: cmd.OutOrStdout(), lost: stop}
		if file, ok := stdout.(*os.File); !ok || !term.IsTerminal(int(file.Fd())) { // the prompt needs a terminal as it is
			stdout = piped
		}
		err = prompt.Run(ctx, prompt.Config{
			Client: c, History: h.History(), Interrupts: interrupts,
			Stdin: cmd.InOrStdin(), Stdout: stdout, Stderr: cmd.ErrOrStderr(),
		})
		err = cmp.Or(piped.err, err)
		if errors.Is(err, prompt.ErrCommandFailed) {
			return exitError{code: exitFailure}
		}
		return client.Advise(err)
	})
	return cmd
}

func dapCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "dap", Short: "Serve editors over the Debug Adapter Protocol", Args: takes(0, 0)}
	address := cmd.Flags().String("listen", "", "serve on this `[host:]port`, by default on loopback, and not on standard input and output")
	cmd.RunE = inHome(func(cmd *cobra.Command, h home.Home, _ []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		if *address == "" {
			return dap.Serve(ctx, h.Client, cmd.InOrStdin(), cmd.OutOrStdout())
		}
		listener, err := port.Listen(*address)
		if err != nil {
			return err
		}
		log := render.New(cmd.ErrOrStderr(), false)
		server := dap.Server{Connect: h.Client, SecretFile: h.Path("dap-secret"), Report: func(err error) { log.Error("lull: ", err) }}
		// Editors that start an adapter look for Delve's wording.
		render.New(cmd.OutOrStdout(), false).Linef("DAP server listening at: %s", listener.Addr())
		log.Linef(`Unless an editor runs as you on this Linux machine, it must attach with "secret" set to the content of %s.`, server.SecretFile)
		return server.Serve(ctx, listener)
	})
	return cmd
}

func dlvCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "dlv", Short: "Serve Delve's JSON-RPC API, for GoLand and `dlv connect`", Args: takes(0, 0)}
	var server dlv.Server
	address := cmd.Flags().String("listen", "2345", "serve on this `[host:]port` of loopback")
	cmd.Flags().StringVar(&server.Group, "group", api.AnyGroup, "set breakpoints in this `group`")
	cmd.Flags().BoolVar(&server.Mine, "mine", false, "fire only for requests that have your Lull-Tag")
	cmd.Flags().BoolVar(&server.Snapshot, "snapshot", false, "make breakpoints take snapshots, which read like stops and hold nobody")
	cmd.Flags().BoolVar(&server.AlwaysReady, "always-ready", false, "keep the fleet ready for your stops even where that slows its clock")
	cmd.Flags().BoolVar(&server.LibraryFrames, "library-frames", false, "list library frames in stacks too")
	cmd.RunE = inHome(func(cmd *cobra.Command, h home.Home, _ []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		listener, err := dlv.Listen(*address)
		if err != nil {
			return err
		}
		server.Connect, server.Log = h.Client, render.New(cmd.ErrOrStderr(), false)
		render.New(cmd.OutOrStdout(), false).Linef("API server listening at: %s", listener.Addr()) // Delve's wording
		server.Serve(ctx, listener)
		return nil
	})
	return cmd
}

func mcpCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "mcp", Short: "Serve a coding agent over the Model Context Protocol, on standard input and output", Args: takes(0, 0)}
	allowHolds := cmd.Flags().Bool("allow-holds", false, "let the agent stop the whole fleet and step, and not only take snapshots")
	cmd.RunE = inHome(func(cmd *cobra.Command, h home.Home, _ []string) error {
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		return mcp.Serve(ctx, mcp.Config{Connect: h.Client, Version: cmd.Root().Version, AllowHolds: *allowHolds}, os.Stdin, os.Stdout)
	})
	return cmd
}
