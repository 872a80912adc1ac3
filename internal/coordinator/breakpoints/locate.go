package breakpoints

import (
	"context"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// Locate resolves a location as SetBreakpoint would. The answer has no file if the group has no member yet.
func (c *Service) Locate(ctx context.Context, spec api.BreakpointSpec) (api.Breakpoint, error) {
	intent := hostapi.Intent{BreakpointSpec: spec}
	err := CheckSpec(spec)
	if err == nil {
		err = c.Resolve(ctx, &intent)
	}
	return api.Breakpoint{BreakpointSpec: spec, File: intent.File, Line: intent.Line, Function: intent.Function}, err
}
