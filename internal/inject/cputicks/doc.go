// Package cputicks puts Go's mutex and block profiles, and the wait for its next timer, on the fleet's clock.
//
// On amd64 the runtime times contention with RDTSC, which counts pauses, and converts
// it at a rate that it measures against the clock, which does not. On arm64 its
// cputicks is simply nanotime. Install makes it so here.
package cputicks
