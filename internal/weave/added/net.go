//go:build ignore

package net

import "runtime"

// lullRead notes that bytes from a peer may be work, unless a library with hooks reads them.
func lullRead() { runtime.LullMayGetWork() }

func lullShelter() { runtime.LullShelter() }

func lullUnshelter() { runtime.LullUnshelter() }

func lullPass() { runtime.LullPass() }
