// Package private steps a copy of a snapshot, which package interp runs. No service takes part, so any number of users can step at once.
//
// A position is named by its path: the moves that lead to it from the snapshot. The same moves always lead to the same place, so a reader
// that has never seen a position finds it by making them again. What a reader keeps only saves that time.
//
//	path, position, stepper, cache, turns   positions, and how they are found
//	runner, steps, until, back, changes     the moves; package step plans those that a live stop has too
//	callers, output                         what leaves a process
//	checkpoints, seam, remote               going on from the real request's later copies
//	edges, sources, view                    how each line and each value is known
//
// A copy of a process starts in one of three ways: at the hit, at a checkpoint, or in a caller that is given its callee's reply. See runner.start.
package private
