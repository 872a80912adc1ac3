package api

import (
	"time"

	"lull.example/lull/internal/base/rpc"
)

// A window is a short time for which the fleet is ready for stops. A fleet that readiness would slow has no other.
const (
	// WindowLength is how long the fleet stays ready after a stop is set, or after one of its hits has missed the fleet.
	WindowLength = 10 * time.Second
	// LeaseLength is how long it stays ready after a call of Ready. A client that needs longer calls again every LeasePeriod.
	LeaseLength, LeasePeriod = 3 * time.Second, time.Second
)

// Ready opens a window for the caller's stops, and waits for at most WatchPeriod until a request could stop the fleet.
var Ready = rpc.NewMethod[ReadyRequest, ReadyReply]("ready")

// A ReadyRequest opens, renews or ends a window.
type ReadyRequest struct {
	// Lease tells the window from those of the user's other clients.
	Lease string `json:"lease"`
	// Renew answers at once. End also closes the window soon.
	Renew bool `json:"renew,omitempty"`
	End   bool `json:"end,omitempty"`
}

// A ReadyReply has at most one field set. With none, the fleet is ready.
type ReadyReply struct {
	// Awaits says what the fleet has yet to do, so the client should ask again.
	Awaits string `json:"awaits,omitempty"`
	// Refusal says why the fleet will not be ready, so that a hit would be a snapshot.
	Refusal string `json:"refusal,omitempty"`
	// NoStops says that the user has no breakpoint that could stop the fleet.
	NoStops bool `json:"no_stops,omitempty"`
}

// Readiness says when a hit can stop the fleet.
type Readiness struct {
	// OnlyInWindows says that readiness slows this fleet's clock, so a stop that merely waits does not keep it ready.
	OnlyInWindows bool `json:"only_in_windows,omitempty"`
	// Untried says that this is not known yet. The fleet is kept ready meanwhile.
	Untried bool `json:"untried,omitempty"`
	// Always says that a stop with AlwaysReady keeps the fleet ready all the same.
	Always  bool     `json:"always,omitempty"`
	Windows []Window `json:"windows,omitempty"`
	// LagIsCapped says that the fleet's lag has reached the coordinator's limit, so nothing stops it until some is repaid.
	LagIsCapped bool `json:"lag_is_capped,omitempty"`
}

// A Window is one user's. Its time does not run while the fleet is paused.
type Window struct {
	User        string  `json:"user"`
	LeftSeconds float64 `json:"left_seconds"`
}
