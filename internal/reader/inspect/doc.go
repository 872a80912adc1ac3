// Package inspect reads stacks and variables out of Go processes that are frozen, or
// out of copies of them, and resolves breakpoints and steps.
//
// It puts the reader's parts together for one build and one process. Package symbols has the build's
// tables, and memory the process's bytes. stack unwinds, locations and places put breakpoints, step
// plans steps, variables finds them in a frame, and expr and values evaluate and show.
//
// Open a Build from a Cache, and a Process from that. All exported methods are safe for concurrent use,
// and none waits for another reading. A Process is for one reading at a time.
package inspect
