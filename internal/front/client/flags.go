package client

import (
	"github.com/spf13/pflag"

	"lull.example/lull/internal/api"
)

// BreakpointFlags defines the options of a breakpoint.
func BreakpointFlags(flags *pflag.FlagSet, spec *api.BreakpointSpec) {
	flags.StringVar(&spec.Condition, "if", "", "fire only when this Go `expression` is true")
	flags.BoolVar(&spec.Capture, "capture", spec.Capture, "record the stack with its variables, and don't stop the fleet")
	flags.BoolVar(&spec.Mine, "mine", false, `fire only for requests sent with the header "Lull-Tag: YOUR-NAME"`)
	flags.StringVar(&spec.Log, "log", spec.Log, "record only this `message`, with its {expressions} filled in")
	flags.StringVar(&spec.HitCondition, "hit-count", "", "fire only when the fleet-wide count passes this `test`: 5, '>= 5', '% 5'")
	flags.BoolVar(&spec.NewGroup, "new-group", false, "accept a group with no members whose name looks like a typing error")
	flags.DurationVar(&spec.For, "for", 0, "how long the breakpoint lasts (default 4h, and at most 168h)")
}

// PageFlags defines the options that pick a page of a value's elements.
func PageFlags(flags *pflag.FlagSet, page *api.Page) {
	flags.IntVar(&page.Start, "start", 0, "the first element of an array, slice or map to show")
	flags.IntVar(&page.Count, "count", 0, "how many elements to show")
}
