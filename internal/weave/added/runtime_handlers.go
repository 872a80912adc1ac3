//go:build ignore

package runtime

// Which code handles a request.

// LullNoMethod is that of a gRPC call for which no code is known here.
var LullNoMethod LullMethod

// LullNewMethod describes the function that a server calls for a method, and the service that it is of. The server keeps both alive.
func LullNewMethod(handler, service any) *LullMethod {
	m := &LullMethod{Service: uintptr(efaceOf(&service).data)}
	if fn := (*funcval)(efaceOf(&handler).data); fn != nil {
		m.Code = fn.fn
	}
	return m
}

// LullDispatch notes that the request which this goroutine has begun to serve is a gRPC call.
func LullDispatch(m *LullMethod) {
	if gp := getg(); gp.lull.Serving != nil {
		gp.lull.Record.Method, gp.lull.Record.MethodFor = m, uint32(gp.lull.Serving.ID)
		LullStepIn()
	}
}

// LullReply notes that this goroutine begins an HTTP reply.
func LullReply() {
	if lullCore.Step != 0 {
		lullReplying()
	}
}

// lullReplying is a place for a breakpoint.
//
//go:noinline
func lullReplying() {}
