// Package finding tests the ways to aim a breakpoint: at one request, at a recovered panic, and by changing it.
package finding
