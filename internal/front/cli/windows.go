package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/proxy"
	"lull.example/lull/internal/front/render"
)

// Exit codes of `lull send`, as a shell has them.
const exitCannotRun, exitNotFound, exitSignalBase = 126, 127, 128

func sendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "send -- COMMAND...", Short: "Make the fleet ready for your stops, and run a command that sends a request",
		Example: `  lull send -- curl -H 'Lull-Tag: ada' http://staging.example/quote`, Args: takes(1, many),
	}
	cmd.Flags().SetInterspersed(false)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if _, err := exec.LookPath(args[0]); err != nil { // before the fleet pays for a window
			return cannotRun(err)
		}
		return withWindow(cmd, func(window *client.Window) error {
			if err := window.Enter(cmd.Context()); err != nil {
				return err
			}
			defer window.Leave()
			return runToEnd(cmd, args)
		})
	}
	return cmd
}

func cannotRun(err error) error {
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, os.ErrNotExist) {
		return exitError{exitNotFound, err}
	}
	return exitError{exitCannotRun, err}
}

// runToEnd runs a program in the foreground, and passes on its exit code.
func runToEnd(cmd *cobra.Command, args []string) error {
	program := exec.CommandContext(cmd.Context(), args[0], args[1:]...)
	program.Stdin, program.Stdout, program.Stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
	signals := make(chan os.Signal, len(passedSignals))
	for _, s := range passedSignals {
		if !signal.Ignored(s) { // as under nohup. The program inherits that only if lull has no handler.
			signal.Notify(signals, s)
		}
	}
	defer close(signals)
	defer signal.Stop(signals)
	if err := program.Start(); err != nil {
		return cannotRun(err)
	}
	go func() {
		for s := range signals {
			if !isFromTerminal(s) {
				_ = program.Process.Signal(s) // it may have ended
			}
		}
	}()
	err := program.Wait()
	exit, hasEnded := errors.AsType[*exec.ExitError](err)
	if !hasEnded {
		return err
	}
	if status, ok := exit.Sys().(syscall.WaitStatus); ok && status.Signaled() {
		return exitError{code: exitSignalBase + int(status.Signal())}
	}
	return exitError{code: exit.ExitCode()}
}

func proxyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "proxy --listen ADDR --to URL", Short: "Pass on HTTP and gRPC requests with your tag, each once the fleet is ready for your stops",
		Example: "  lull proxy --listen localhost:8080 --to http://staging.example", Args: takes(0, 0),
	}
	listen := cmd.Flags().String("listen", "localhost:0", "take requests at this `host:port`, without TLS; whoever can reach it sends as you")
	to := cmd.Flags().String("to", "", "the service's `URL`, with http or https; gRPC too")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		target, err := proxy.ParseTarget(*to)
		if err != nil {
			return usageError(cmd, "--to is wrong: %v", err)
		}
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		return withWindow(cmd, func(window *client.Window) error {
			user, err := api.WhoAmI.Call(ctx, window.Client, api.None{})
			if err != nil {
				return err
			}
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", *listen)
			if err != nil {
				return err
			}
			_, _ = fmt.Fprintf(cmd.OutOrStdout(), "Requests to http://%s go to %s, with Lull-Tag: %s.\n", listener.Addr(), target.Redacted(), user.Name)
			return proxy.Serve(ctx, listener, target, user.Name, window)
		})
	}
	return cmd
}

// withWindow gives a command a window whose news go to its standard error.
func withWindow(cmd *cobra.Command, use func(*client.Window) error) error {
	c, err := connect()
	if err != nil {
		return err
	}
	defer c.Close()
	out := toStderr(cmd)
	return client.Advise(use(&client.Window{Client: c, Tell: func(news string) { out.Warnf("%s", news) }}))
}

func toStderr(cmd *cobra.Command) *render.Printer {
	return render.New(cmd.ErrOrStderr(), render.WantsColour(cmd.ErrOrStderr()))
}

// tellOfMissed writes the user's hits that could not stop the fleet to standard error, until stop is called.
func tellOfMissed(in *invocation) (stop func()) {
	c, err := in.client()
	if err != nil { // the command meets that error too
		return func() {}
	}
	ctx, cancel := context.WithCancel(in.ctx)
	var telling sync.WaitGroup
	telling.Go(func() {
		notify.Sleep(ctx, 100*time.Millisecond)                                                                                     // a stop that is on its way needs the coordinator first
		_ = client.Missed(ctx, c, func(hit api.Hit) { toStderr(in.cmd).Warnf("%s Still waiting for a stop.", render.Missed(hit)) }) // likewise
	})
	return func() {
		cancel()
		telling.Wait()
	}
}
