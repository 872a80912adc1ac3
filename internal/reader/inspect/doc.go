// Package inspect reads stacks and variables out of Go processes that are frozen, or
// out of copies of them, and resolves breakpoints and steps.
//
// Delve's pkg/proc does the DWARF and some unwinding. This package is its backend,
// and differs from Delve's own in three ways. Symbols and Delve's target are shared by
// all processes of one build. A goroutine is found by its address, never by a scan. And
// the variables of optimised code are located here, from the machine code, because
// Go's DWARF for them is often wrong.
//
// Open a Build from a Cache, and a Process from that. All exported methods are safe for concurrent use;
// those that use the symbols of one build take turns.
package inspect
