package cli

import (
	"github.com/spf13/cobra"

	"lull.example/lull/internal/kube/login"
)

func tunnelCommand() *cobra.Command {
	return &cobra.Command{
		Use:                login.TunnelCommand,
		Hidden:             true,
		DisableFlagParsing: true,
		RunE:               func(cmd *cobra.Command, args []string) error { return login.RunTunnel(cmd.Context(), args) },
	}
}
