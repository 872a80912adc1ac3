package weave

// channelPlan is the runtime's part in telling which goroutine sent a worker its job.
var channelPlan = plan{
	added: []string{"runtime_channels.go"},
	hooks: []hook{
		{in: "hchan", at: afterField("elemsize"), code: "lullLast uint16"}, // in padding, since any more would put every channel in a larger size class
		{in: "*", at: beforeEach("c.qcount++"), code: "lullPut(c, getg())"},
		{in: "*", at: beforeEach("c.qcount--"), code: "lullGet(c)"},
		{in: "send", at: entry, code: "lullPass($0, getg(), $1.g)"},
		{in: "recv", at: entry, code: "lullPass($0, $1.g, getg())"},
		{in: "chanrecv", at: entry, code: "lullAwaitJob($0)"},
		{in: "selectgo", at: entry, code: "lullAwaitJobs($0, $3, $4)"},
	},
}
