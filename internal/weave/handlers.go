package weave

import "slices"

// These hooks say which code handles a request, so that a step can go there.

var grpcHandlers = plan{
	added: []string{"grpc_handlers.go"},
	hooks: []hook{
		{in: "Server", at: lastField, code: "lullMethods lullMethods"},
		{in: "Server.register", at: after("serviceInfo"), code: "$recv.lullRegister($0, $1)"},
		{in: "Server.handleStream", at: entry, code: "$recv.lullDispatch($1.Method())"}, // after the hook that serves the request
	},
}

var runtimeHandlers = plan{added: []string{"runtime_handlers.go"}}

var http1Handlers = plan{hooks: []hook{{in: "response.WriteHeader", at: entry, code: "lullReply()"}}}

func http2Handlers(prefix string) hook {
	return hook{in: prefix + "responseWriterState.writeHeader", at: entry, code: "lullReply()"}
}

func (p plan) and(other plan) plan {
	p.added = slices.Concat(p.added, other.added)
	return p.with(other.hooks...)
}
