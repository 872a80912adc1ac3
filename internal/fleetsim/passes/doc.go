// Package passes has only tests. They follow passes from their rings to the list of hits, on simulated hosts.
//
// One runs package passlog on a host whose agent is killed between any two writes, and comes back on any disk.
// The other runs the coordinator's counts, in simulated time, with hosts whose agents and readers are late.
// A run of the first depends only on its seed. Each has flaws planted in it, which its referee must find.
package passes
