// Package fence keeps the traffic of unreachable hosts' services away from this host's, with the kernel's nftables.
//
// The rules are in one table for each network namespace that has services, and stay there when the agent ends.
// They match a packet only if it comes from a fenced address or goes to one. Even then it passes if either
// end is a port on which a program outside the fleet listens, such as sshd or lull's own daemons.
// So a port that nobody has listed is fenced, and a service's new port is never missed.
//
// An agent at a loopback address, as under `lull up`, never touches the kernel's filter.
package fence
