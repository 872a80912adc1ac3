//go:build !linux

package dap

import (
	"context"
	"net"
)

// isOwn cannot tell on this system, so every editor needs the secret.
func isOwn(net.Conn) bool { return false }

// awaitSilence cannot tell on this system, so only the connection's keep-alive notices.
func awaitSilence(context.Context, net.Conn) bool { return false }
