//go:build ignore

package net

import "runtime"

func lullAccepted(fd *netFD) {
	if fd != nil {
		runtime.LullAccepted()
	}
}
