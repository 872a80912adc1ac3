package weave

// connectPlan finds the errors of connect-go's handlers. Only its own unary protocol says in the HTTP status that a call has failed.
var connectPlan = plan{
	transport: "Connect",
	added:     []string{"connect.go"},
	hooks: []hook{
		{in: "Handler.ServeHTTP", at: entry, code: actForRequest + "; defer lullLeave(lullEnter($1))"},
		{in: "grpcErrorToTrailer", at: entry, code: "lullFailStream(err)"}, // for gRPC and gRPC-Web
		{in: "connectStreamingMarshaler.MarshalEndStream", at: entry, code: "lullFailStream($0)"},
		{in: "connectUnaryHandlerConn.*", at: before("connectCodeToHTTP"), code: "lullFailUnary(err)"},
		{in: "ErrorWriter.writeConnectUnary", at: before("connectCodeToHTTP"), code: "lullFailUnary(err)"},
	},
}
