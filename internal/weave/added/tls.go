//go:build ignore

package tls

import "runtime"

func lullEnter() bool { return runtime.LullEnterTLS() }

func lullLeave() { runtime.LullLeaveTLS() }
