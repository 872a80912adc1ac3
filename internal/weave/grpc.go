package weave

var grpcPlan = plan{
	transport: "gRPC",
	added:     []string{"client.go", "grpc.go", "grpc_calllog.go"},
	hooks: []hook{
		{in: "invoke", at: entry, code: "if log := lullStartLog($0); log != 0 { return lullLogInvoke(log, $0, $1, $2, $3, $4, $5) }"},
		{in: "invoke", at: entry, code: "defer lullEnd(lullBegin($0))"},
		{in: "encode", at: after("Marshal"), code: "if err == nil && lullIsLogging() { lullLogMessage(lullRequest, $0, $1, lullBytesOf($lhs)) }"},
		{in: "recv", at: after("recvAndDecompress"), code: "if err == nil && lullIsLogging() { defer lullLogMessage(lullReplied, $1, m, lullBytesOf($lhs)) }"},
		{in: "newClientStream", at: entry, code: "if $1 != unaryStreamDesc && !lullSheltered() { return lullNewStream($0, $1, $2, $3, $4) }"},
		{in: "clientStream", at: lastField, code: "lull *lullStream"},
		{in: "clientStream.withRetry", at: entry, code: "if $recv.desc != unaryStreamDesc && $recv.lullOutside() { return $recv.lullWithRetry($0, $1) }"},
		{in: "clientStream.SendMsg", at: entry, code: "$recv.lullSend()"},
		{in: "clientStream.finish", at: entry, code: "if s := $recv.lull; s != nil { s.close(); lullEndLog(s.log, $0) }"},
		// Only a stream worker outlives its request.
		{in: "Server.handleStream", at: entry, code: "if $1.LullServe() && $recv.opts.numServerWorkers > 0 { defer lullServed(true) }"},
		{in: "serverStream.RecvMsg", at: returns, code: "lullReadMessage()"},
	},
}

func grpcTransportPlan(files fileSet) plan {
	// Until 1.68, one type was the stream of both sides.
	client, server := "Stream", "Stream"
	holds := []hook{
		{in: "http2Server.Write", at: entry, code: "$0.lullHold()"},
		{in: "http2Server.WriteStatus", at: entry, code: "$0.lullAnswer($1); $0.lullHold()"},
		{in: "serverHandlerTransport.Write", at: entry, code: "$0.lullHold()"},
		{in: "serverHandlerTransport.WriteStatus", at: entry, code: "$0.lullAnswer($1); $0.lullHold()"},
	}
	if files.has("server_stream.") {
		client, server = "ClientStream", "ServerStream"
		holds = []hook{
			{in: "ServerStream.Write", at: entry, code: "$recv.lullHold()"},
			{in: "ServerStream.WriteStatus", at: entry, code: "$recv.lullAnswer($0); $recv.lullHold()"},
		}
	}
	const decoder = "$recv.framer.fr.ReadMetaHeaders"
	return plan{
		transport: "gRPC",
		added:     []string{"client.go", "server.go", "headers.go", "grpc_transport.go"},
		hooks: append(holds, []hook{
			{in: "http2Client.createHeaderFields", at: before("make"), code: "hfLen++"},
			{in: client, at: lastField, code: "lullText lullText"},
			{in: "http2Client.NewStream", at: after("newStream"), code: "headerFields = $recv.lullAddToken(headerFields, &$lhs.lullText)"},
			{in: "*", at: entry.beside("http2Client"), code: shelter}, // the function that connects
			{in: "NewServerTransport", at: entry, code: shelter},
			{in: "http2Server.HandleStreams", at: entry, code: shelter + "; " + decoder + ".LullSetTokensAside()"},
			{in: "serverHandlerTransport.HandleStreams", at: entry, code: shelter},
			{in: server, at: lastField, code: "lull lullContext"},
			{in: server, at: behindType, code: "type lullServerStream = " + server},
			{in: "http2Server.operateHeaders", at: after(server), code: "$lhs.lull.carrier.Request = lullReadToken(" + decoder + ", frame.Fields)"},
		}...),
	}
}
