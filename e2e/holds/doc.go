// Package holds tests, on real fleets, that nothing stands still for longer than somebody needs it to.
package holds
