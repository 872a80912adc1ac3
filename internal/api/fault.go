package api

import (
	"slices"
	"strings"
)

// A Fault counts the passes on which a condition could not be evaluated, or that were given up, for one reason. They are not hits.
type Fault struct {
	Reason string `json:"reason"`
	Passes int    `json:"passes"`
	// Members stands in for Passes if the reason is StartedUnarmed or StartedWithoutAgent, since nothing counted those.
	Members int `json:"members,omitempty"`
}

// The reasons for which passes are given up, whatever their condition.
const (
	WaitedOnLostDisk    = "they waited on a disk that was lost"
	AtMostOnLostDisk    = "at most that many waited on a disk that was lost, and some of them may be listed"
	WaitedOnLeavingHost = "they still waited on a host as it left"
	LogWasFull          = "they were hits, but their host's log was full before the coordinator had them"
	ClearedLongAgo      = "their breakpoint had been cleared so long before that their host had forgotten it"
	TooManyWaited       = "a million passes were already waiting to be counted"
	CountedTooLate      = "they waited for so long that their numbers in the hit count were forgotten"
	NotRecorded         = "their process could not record them, as its ring was full or its seccomp filter forbade it"
)

// MayBeFreed is a hit's Warning, and the reason for passes that were taken for no hits with the same doubt.
const MayBeFreed = "the condition tested memory that may have been freed, since its function was done with the pointer"

// NoKnownOwner is the reason for passes that a breakpoint for some requests could not trace to any request.
const NoKnownOwner = "their goroutine runs no handler, and no variable on that line has a request's context"

// StartedWithoutAgent is StartedUnarmed for a member that began while its host's agent was away.
const StartedWithoutAgent = "the host had no agent, so passes from before the arming are not listed"

// StartedUnarmed is the reason for the passes that a new member may have made before it could be armed.
const StartedUnarmed = "no reader could read the symbols or the host had no room, so passes from before the arming are not listed"

// Limits on the faults of one breakpoint. A reason may have a service's values in it.
const (
	maxReasons     = 8
	maxReasonBytes = 300
	otherReasons   = "other reasons"
)

// AddFaults returns a new list with the sums.
func AddFaults(list []Fault, more ...Fault) []Fault {
	list = slices.Clone(list)
	for _, fault := range more {
		fault.Reason = strings.ToValidUTF8(fault.Reason[:min(len(fault.Reason), maxReasonBytes)], "")
		has := func(known Fault) bool { return known.Reason == fault.Reason }
		if len(list) >= maxReasons && !slices.ContainsFunc(list, has) {
			fault.Reason = otherReasons
		}
		if i := slices.IndexFunc(list, has); i >= 0 {
			list[i].Passes += fault.Passes
			list[i].Members += fault.Members
		} else {
			list = append(list, fault)
		}
	}
	return list
}
