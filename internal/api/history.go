package api

import (
	"time"

	"lull.example/lull/internal/base/rpc"
)

// GetClockHistory is for every role.
var GetClockHistory = rpc.NewMethod[None, ClockHistory]("clock-history")

// ClockHistorySpan is how far back a ClockHistory goes.
const ClockHistorySpan = 10 * time.Minute

// A ClockHistory has about one sample a second, the oldest first. The clock's mean rate between two follows from how the lag has grown.
type ClockHistory struct {
	Samples []ClockSample `json:"samples"`
}

// A ClockSample is how far the fleet's clock was behind, at a real time.
type ClockSample struct {
	Time       time.Time `json:"time"`
	LagSeconds float64   `json:"lag_seconds"`
}
