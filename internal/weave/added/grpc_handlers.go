//go:build ignore

package grpc

import (
	"runtime"
	"strings"
)

// lullMethods is written only before the server serves.
type lullMethods map[string]*runtime.LullMethod

func (s *Server) lullRegister(sd *ServiceDesc, service interface{}) {
	if s.lullMethods == nil {
		s.lullMethods = lullMethods{}
	}
	for _, d := range sd.Streams {
		s.lullMethods[sd.ServiceName+"/"+d.StreamName] = runtime.LullNewMethod(d.Handler, service)
		s.lullMethods[sd.ServiceName+"/"+d.StreamName].Streams = 1
	}
	for _, d := range sd.Methods {
		s.lullMethods[sd.ServiceName+"/"+d.MethodName] = runtime.LullNewMethod(d.Handler, service)
	}
}

func (s *Server) lullDispatch(name string) {
	if !runtime.LullActive() {
		return
	}
	method := s.lullMethods[strings.TrimPrefix(name, "/")]
	switch unknown := s.opts.unknownStreamDesc; {
	case method != nil:
	case unknown != nil:
		method = runtime.LullNewMethod(unknown.Handler, nil)
	default:
		method = &runtime.LullNoMethod
	}
	runtime.LullDispatch(method)
}

func lullKeepRequest(request interface{}) { runtime.LullKeepRequest(request) }

// lullKeeping takes the function that decodes a unary call's request.
func lullKeeping(decode func(interface{}) error) func(interface{}) error {
	if !runtime.LullAwaitsErrors() {
		return decode
	}
	return func(request interface{}) error {
		lullKeepRequest(request)
		return decode(request)
	}
}
