//go:build !linux

package port

import (
	"context"
	"net"
)

// IsOwn cannot tell on this system, so every editor needs the secret.
func IsOwn(net.Conn) bool { return false }

// awaitSilence cannot tell on this system, so only the connection's keep-alive notices.
func awaitSilence(context.Context, net.Conn) bool { return false }
