// Package fleettest runs a whole fleet on one machine, for tests and benchmarks:
// a coordinator and agents as real processes, each in a home of its own. It
// drives them only through the lull command line, so it works with a lull binary
// from any commit. It can delay, lose and cut lull's traffic, starve a host of
// CPU, and stop or kill daemons, all without root.
package fleettest
