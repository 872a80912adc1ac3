// Package fleetsim has only tests. They run the daemons' state machines together, on the
// simulated fleet of package horizon/sim: each agent's pauses, passes and steps, the
// coordinator's floor with its jobs, and the clock protocol on both sides.
//
// What is simulated is the rest: processes, readers, copies, disks and calls. A run depends
// only on its script, and one that breaks a promise is shrunk to a few lines.
package fleetsim
