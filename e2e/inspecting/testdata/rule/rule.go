// Command rule is a plugin for host.
package main

import "strings"

// An Outcome is a type that only the plugin has.
type Outcome struct{ Doubled int }

// Label is for a debugger to call.
//
//go:noinline
func (o *Outcome) Label(times int) string { return strings.Repeat(title, times) }

var (
	calls int //nolint:unused // the test reads it
	title = "rule"
)

func init() {
	title = strings.ToUpper(title) // @init
}

// Apply is called by the host.
func Apply(n int, report func(int)) any {
	calls++ // @count
	doubled := n * 2
	report(doubled)          // @doubled
	return &Outcome{doubled} // @outcome
}

func main() {}
