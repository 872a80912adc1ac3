package weave

import "slices"

// These hooks say which code handles a request, so that a step can go there.

var grpcHandlers = plan{
	added: []string{"grpc_handlers.go"},
	hooks: []hook{
		{in: "Server", at: lastField, code: "lullMethods lullMethods"},
		{in: "Server.register", at: after("serviceInfo"), code: "$recv.lullRegister($0, $1)"},
		{in: "Server.handleStream", at: entry, code: "$recv.lullDispatch($1.Method())"},             // after the hook that serves the request
		{in: "Server.processUnaryRPC", at: before("Handler").ifAny(), code: "df = lullKeeping(df)"}, // later versions use RecvMsg
		{in: "serverStream.RecvMsg", at: entry, code: "lullKeepRequest($0)"},
	},
}

var runtimeHandlers = plan{added: []string{"runtime_handlers.go", "runtime_grpcweb.go"}}

var http1Handlers = plan{hooks: []hook{
	{in: "response", at: lastField, code: "lull lullServer; lullWeb lullWebReply"},
	{in: "response.write", at: beforeIf("bodyAllowed").ifAny(), code: "$recv.lullWeb.Write($recv.lull, $recv.cw.header, $1, $2)"},
	{in: "conn.readRequest", at: after("response"), code: "$lhs.lull = lullThisServer()"},
	{in: "response.WriteHeader", at: entry, code: reply("!$recv.conn.hijacked()")},
	{in: "Error", at: entry, code: "lullComplain($2, $1)"},
	{in: "Error", at: after("Fprintln"), code: "lullComplained($2)"},
}}

// reply is for a function that is given an HTTP status. Only the first counts, if a condition says that it can be sent.
func reply(canSend string) string {
	return "if $0 >= 500 && !$recv.wroteHeader && " + canSend + " { $recv.lull.Answer($0) }; lullReply()"
}

func http2Handlers(prefix string) []hook {
	return []hook{
		{in: prefix + "responseWriterState", at: lastField, code: "lull lullServer; lullWeb lullWebReply"},
		{in: prefix + "responseWriter.write", at: beforeIf(prefix + "bodyAllowedForStatus").ifAny(), code: "$recv.rws.lullWeb.Write($recv.rws.lull, $recv.rws.snapHeader, $1, $2)"},
		{in: prefix + "serverConn.runHandler", at: entry, code: "$0.rws.lull = lullThisServer()"},
		{in: prefix + "responseWriterState.writeHeader", at: entry, code: reply("true")},
	}
}

func (p plan) and(other plan) plan {
	p.added = slices.Concat(p.added, other.added)
	return p.with(other.hooks...)
}
