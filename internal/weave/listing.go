package weave

// listingPlan is the runtime's part in telling how long each goroutine has waited, and where a busy one is.
var listingPlan = plan{
	added: []string{"runtime_listing.go"},
	hooks: []hook{
		{in: "schedt", at: afterField("npidle"), code: "lullNow int64"}, // in a line of the cache that the scheduler reads anyway
		{in: "limiterEvent.stop", at: entry, code: "lullTick($1)"},
		{in: "retake", at: entry, code: "lullTick($0)"},
		{in: "gopark", at: entry, code: "getg().waitsince = sched.lullNow"}, // which the runtime itself sets only at a collection
		{in: "gopreempt_m", at: entry, code: "lullPreempted($0)"},
	},
}
