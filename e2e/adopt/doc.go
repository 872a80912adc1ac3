// Package adopt tests, end to end, what a fleet that was not made for lull brings
// with it: wrappers, forking servers, containers, other users and probes.
package adopt
