// Package goruntime is the one description of where Go's runtime keeps things, on amd64.
//
// A [Layout] is read from a build's debug information. Hosts and stubs have none. They use the
// constants, which [Read] checks against each build, and a [G], which [ReadG] takes from the
// build's type descriptors. So a runtime that has changed is refused, and never misread.
package goruntime
