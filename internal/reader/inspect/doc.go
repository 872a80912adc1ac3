// Package inspect reads stacks and variables out of Go processes that have no
// debugger attached.
//
// Delve's pkg/proc does the DWARF, the unwinding and the expressions. This
// package is its backend, and differs from Delve's own in four ways. Symbols
// and Delve's target are shared by all processes of one build, so a process
// costs one file descriptor. A goroutine is found by its address, never by a
// scan. The process may be running: what is read counts only if the goroutine
// stayed where it was. And the variables of optimised code are located here, from
// the machine code, because Go's DWARF for them is often wrong.
//
// The files, by job:
//
//	symbols      cache, collector, executable, constants, warm
//	loading      symbols, image, inlined, lines, layout, backend, delve, plugins
//	breakpoints  resolve, finder, files, statement, redeploy; condition
//	exact places exact, sites, rows, runs, order, branches, vanished
//	stacks       goroutine, unwind, frames, segment, capture, goroutines, heirs
//	variables    binding, locate, claims, follow, trail, heap
//	code         code, datum, flow
//	source       annotate, assignments, history, placings, wording, source
//	values       scope, eval, locals, holes, render
//	steps        step*
//
// Open a Build from a Cache, and a Process from that. All exported methods are safe for concurrent use;
// those that use the symbols of one build take turns.
package inspect
