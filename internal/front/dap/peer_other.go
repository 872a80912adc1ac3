//go:build !linux

package dap

import "net"

// isOwn cannot tell on this system, so every editor needs the secret.
func isOwn(net.Conn) bool { return false }
