package api

import "time"

// CostWindow is how far back the costs in a Status go.
const CostWindow = time.Minute

// A Cost is the time that the fleet's clock lost to one cause, in the last CostWindow.
type Cost struct {
	Cause
	LostSeconds float64 `json:"lost_seconds"`
	Share       float64 `json:"share"`         // of the window
	Now         bool    `json:"now,omitempty"` // the cause still stands
}

// A Cause is somebody's work that stops or slows the fleet's clock.
type Cause struct {
	Kind       CauseKind `json:"kind"`
	User       string    `json:"user,omitempty"` // empty if the work is lull's own
	Breakpoint int       `json:"breakpoint,omitempty"`
	Host       string    `json:"host,omitempty"` // that has the brake on
	Reason     string    `json:"reason,omitempty"`
}

// A CauseKind says how a cause takes the fleet's time.
type CauseKind string

// The kinds of cause.
const (
	CauseHold    CauseKind = "hold"    // a stop, a pause or a step
	CauseCopying CauseKind = "copying" // a snapshot or a record that has the fleet paused
	CauseBrake   CauseKind = "brake"
	CauseWaiting CauseKind = "waiting" // a breakpoint that may stop the fleet at any moment
)
