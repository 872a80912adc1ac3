//go:build !(linux && amd64)

package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/up"
)

func unsupported(cmd *cobra.Command) error {
	return fmt.Errorf("`%s` needs Linux on amd64, not %s on %s; run the fleet there, and join it from here with `lull login TICKET`", cmd.CommandPath(), runtime.GOOS, runtime.GOARCH)
}

func runUp(cmd *cobra.Command, _ up.Config) error { return unsupported(cmd) }

func runRestart(cmd *cobra.Command, _ home.Home, _ string) (api.Restarted, error) {
	return api.Restarted{}, unsupported(cmd)
}

func runCoordinator(cmd *cobra.Command, _ home.Home, _ coordinatorOptions) error {
	return unsupported(cmd)
}

func runReader(cmd *cobra.Command, _ home.Home, _ readerOptions) error { return unsupported(cmd) }

func hideTicket(cmd *cobra.Command, _ string) error { return unsupported(cmd) }

func runAgent(cmd *cobra.Command, _ home.Home, _ agentOptions) error { return unsupported(cmd) }

func runUnfence(cmd *cobra.Command) error { return unsupported(cmd) }

func hiddenCommands() []*cobra.Command { return nil }

func runOpen(cmd *cobra.Command, _ string, _ []string) error { return unsupported(cmd) }
