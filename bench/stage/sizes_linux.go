package stage

import (
	"context"
	"flag"
	"strconv"

	"lull.example/lull/internal/fleettest"
)

// Sizes say how large Fernhill's heaps and programs are. By default they are small.
type Sizes struct {
	real  bool
	heaps []string
}

// AddFlags defines the flags that set them.
func (s *Sizes) AddFlags() {
	flag.BoolVar(&s.real, "real-size", false, "give the services real heaps, goroutines and builds; 60 processes need about 20 GB")
	flag.Func("heap", "`GROUP=MB` sets the live heap of each member of a group; it may be repeated", func(text string) error {
		s.heaps = append(s.heaps, "--heap="+text)
		return nil
	})
}

// Build builds Fernhill into bin, with go or a lull binary.
func (s Sizes) Build(ctx context.Context, tool, bin string) error {
	if s.real {
		return fleettest.BuildRealSizedFernhill(ctx, tool, bin)
	}
	return fleettest.BuildFernhill(ctx, tool, bin)
}

// PlanFlags returns the flags for Fernhill's plan.
func (s Sizes) PlanFlags() []string {
	return append([]string{"--real-size=" + strconv.FormatBool(s.real)}, s.heaps...)
}
