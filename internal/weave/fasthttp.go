package weave

// fasthttpPlan also covers fiber, which is built on it.
var fasthttpPlan = plan{
	transport: "fasthttp",
	added:     []string{"client.go", "headers.go", "fasthttp.go", "fasthttp_header.go"},
	hooks: []hook{
		{in: "RequestCtx", at: lastField, code: "lull *lullInbound; lullAsked []byte"},
		{in: "Server.*", at: insteadOf("s.Handler"), code: "lullHandler(s.Handler).serve"},
		{in: "RequestCtx.Value", at: entry, code: "if lullIsKey($0) { return $recv.lullRequest() }"},
		{in: "RequestHeader", at: lastField, code: "lullCalls bool; lullLimit int"},
		{in: "acquireReader", at: entry, code: "$0.lullNoteLimit()"},
		{in: "acquireReader", at: insteadOf("bufio.NewReaderSize"), code: "lullNewReader"},
		{in: "RequestHeader.tryRead", at: after("parse"), code: "if $recv.lullOverflows($0, b[:$lhs]) { return &ErrSmallBuffer{error: bufio.ErrBufferFull} }"},
		{in: "TimeoutWithCodeHandler", at: insteadOf("h"), code: "lullHandler(h).act"},
		{in: "clientGetURLDeadline", at: entry, code: "lull := lullThisCaller()"},
		{in: "clientGetURLDeadline", at: insteadOf("AcquireRequest"), code: "lull.acquireRequest"},
		{in: "RequestCtx.Error", at: entry, code: "lullComplain($1, $0)"},
		{in: "HostClient.doNonNilReqResp", at: entry, code: "if log := lullStartOwnLog(); log != 0 { return $recv.lullLogCall(log, $0, $1) }"},
		{in: "HostClient.doNonNilReqResp", at: entry, code: "defer lullSent($0, lullSend($0, $recv.Addr))"},
		// A client gives one of these two, by its version, a body that the program will read as a stream.
		{in: "newCloseReader", at: entry.ifAny(), code: "if end := $1; end != nil { body := lullOpenBody($0); $0, $1 = body, func() error { body.close(); return end() } }"},
		{in: "newCloseReaderWithError", at: entry.ifAny(), code: "if end := $1; end != nil { body := lullOpenBody($0); $0, $1 = body, func(err error) error { body.close(); return end(err) } }"},
		{in: "RequestHeader.Write", at: entry, code: "if $recv.lullCalls { return $recv.lullWrite($0) }"},
	},
}
