// Package agent is lull on one host. It puts the stubs into services as they
// start, keeps their clock and their breakpoints, freezes them for a pause, and
// reads them for the coordinator.
//
// An agent may be killed at any moment. What it shares with the services lives
// in files that the next agent adopts, and every wait in a stub ends by itself.
package agent
