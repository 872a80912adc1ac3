package weave

// These hooks are the passes at which a request may have a checkpoint, besides the ends of its calls. See abi.LullCheckpoints.

var checkpointPlan = plan{
	added: []string{"runtime_checkpoints.go"},
	hooks: []hook{
		{in: "chanrecv1", at: after("chanrecv"), code: "LullPass()"},
		{in: "chanrecv2", at: after("chanrecv"), code: "LullPass()"},
		{in: "chansend1", at: after("chansend"), code: "LullPass()"},
		{in: "selectgo", at: returns, code: "if $5 { LullPass() }"},
	},
}

var syncPlan = plan{
	added: []string{"sync.go"},
	hooks: []hook{
		{in: "WaitGroup.Wait", at: entry, code: "defer lullPass()"},
		{in: "Cond.Wait", at: after("Lock"), code: "lullPass()"},
	},
}

var tlsPlan = plan{
	transport: "checkpoints over TLS",
	added:     []string{"tls.go"},
	hooks: []hook{
		{in: "Conn.Read", at: before("Lock"), code: "if lullEnter() { defer lullLeave() }"},
		{in: "Conn.handshakeContext", at: before("handshakeFn"), code: "if lullEnter() { defer lullLeave() }"},
	},
}
