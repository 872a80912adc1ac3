//go:build !linux

package target

import "lull.example/lull/internal/base/proc"

// Services run only on Linux, so elsewhere no file is near one.

func userOf(int) *proc.User { return nil }

func (Surroundings) read(place) (hostFile, bool) { return hostFile{}, false }
