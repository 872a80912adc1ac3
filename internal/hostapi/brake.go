package hostapi

// A BrakeCause is some work for which a host slows the fleet's clock.
type BrakeCause struct {
	Payer
	Work string `json:"work"`
}

// A Payer is charged with a part of some work. It has no user if the work is lull's own, and no breakpoint if it is several.
type Payer struct {
	User       string  `json:"user,omitempty"`
	Breakpoint int     `json:"breakpoint,omitempty"`
	Weight     float64 `json:"weight"` // its part, of 1
}
