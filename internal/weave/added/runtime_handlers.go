//go:build ignore

package runtime

// Which code handles a request.

import (
	"internal/bytealg"
	"internal/stringslite"
	"unsafe"
)

// LullNoMethod is that of a gRPC call for which no code is known here.
var LullNoMethod LullMethod

// LullNewMethod describes the function that a server calls for a method, and the service that it is of. The server keeps both alive.
func LullNewMethod(handler, service any) *LullMethod {
	m := &LullMethod{Service: uintptr(efaceOf(&service).data), ServiceType: uintptr(unsafe.Pointer(efaceOf(&service)._type))}
	if fn := (*funcval)(efaceOf(&handler).data); fn != nil {
		m.Code = fn.fn
	}
	return m
}

// lullHandlerName returns the name of the function that is registered for this goroutine's gRPC call, or "".
// A generated stub only calls the service's method of the same name, so that method is named in its place.
func lullHandlerName() string {
	r := getg().lull.Record
	if r.Method == nil || r.MethodFor != uint32(getg().lull.Serving.ID) {
		return ""
	}
	registered := funcname(findfunc(r.Method.Code))
	method := r.Asked.Path[bytealg.LastIndexByteString(r.Asked.Path, '/')+1:]
	if r.Method.ServiceType == 0 || !stringslite.HasSuffix(registered, "_"+method+"_Handler") {
		return registered
	}
	service := toRType((*_type)(unsafe.Pointer(r.Method.ServiceType))).string()
	if owner, name, _ := stringslite.Cut(service, "."); owner[0] == '*' {
		service = owner[1:] + ".(*" + name + ")"
	}
	return service + "." + method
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
