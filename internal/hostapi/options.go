package hostapi

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/image"
)

const (
	maxBreakpointLife = 7 * 24 * time.Hour
	// MaxHold is the longest hold that one command can take.
	MaxHold = 4 * time.Hour
)

// CheckOptions refuses those of a breakpoint that no fleet would take.
func CheckOptions(spec api.BreakpointSpec) error {
	switch {
	case spec.For < 0 || spec.For > maxBreakpointLife:
		return rpc.Errorf(rpc.Invalid, "a breakpoint lasts at most %v", maxBreakpointLife)
	case spec.CaptureSize != 0 && (spec.CaptureSize < image.MinSize || spec.CaptureSize > image.MaxSize):
		return rpc.Errorf(rpc.Invalid, "a capture's size is from %d KiB to %d MiB for each process", image.MinSize>>10, image.MaxSize>>20)
	case spec.Pause && !spec.Keeps():
		return rpc.Errorf(rpc.Invalid, "--pause is for a snapshot; add --snapshot")
	case spec.AlwaysReady && (spec.Capture || spec.Log != "" && !spec.Numbered): // a client may turn a stop into a logpoint, and back
		return rpc.Errorf(rpc.Invalid, "--always-ready is for a breakpoint that stops the fleet, which a capture or a logpoint never does")
	case spec.Keeps() && (spec.Capture || spec.Log != ""):
		return rpc.Errorf(rpc.Invalid, "a breakpoint either takes snapshots, captures or logs; set two for both")
	case spec.Stays && (spec.Record > 0 || !spec.Snapshot && spec.Log == ""):
		return rpc.Errorf(rpc.Invalid, "only a breakpoint that takes snapshots or logs can stay after its hits")
	case spec.Record < 0 || spec.Record > api.MaxRecord:
		return rpc.Errorf(rpc.Invalid, "a record has from 1 to %d steps", api.MaxRecord)
	case spec.Checkpoints && (!spec.Snapshot && !spec.Stays || spec.Record > 0):
		return rpc.Errorf(rpc.Invalid, "--checkpoints needs --snapshot, and cannot go with --record")
	case spec.Into && spec.Record == 0:
		return rpc.Errorf(rpc.Invalid, "--into is for the steps of --record")
	case spec.Capture && spec.Log != "":
		return rpc.Errorf(rpc.Invalid, "a breakpoint either captures or logs; set two for both")
	}
	if _, err := hitcount.Parse(spec.HitCondition, spec.Times); err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	for _, option := range spec.Picks() {
		if option.Pairs != "" && len(option.Pairs.List()) == 0 {
			return rpc.Errorf(rpc.Invalid, "--%s takes NAME=VALUE, not %.80q", option.Name, option.Pairs)
		}
	}
	_, err := TermsOf(spec)
	return err
}
