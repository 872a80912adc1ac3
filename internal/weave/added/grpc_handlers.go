//go:build ignore

package grpc

import (
	"runtime"
	"strings"
)

// lullMethods is written only before the server serves. It sorts names by their length and last byte, which spares each call a hash.
type lullMethods [64][]lullNamedMethod

type lullNamedMethod struct {
	name   string
	method *runtime.LullMethod
}

func (all *lullMethods) like(name string) *[]lullNamedMethod {
	if name == "" {
		return &all[0]
	}
	return &all[(7*len(name)+int(name[len(name)-1]))%len(all)]
}

func (all *lullMethods) add(name string, method *runtime.LullMethod) {
	*all.like(name) = append([]lullNamedMethod{{name, method}}, *all.like(name)...)
}

func (all *lullMethods) find(name string) *runtime.LullMethod {
	for _, m := range *all.like(name) {
		if m.name == name {
			return m.method
		}
	}
	return nil
}

func (s *Server) lullRegister(sd *ServiceDesc, service interface{}) {
	for _, d := range sd.Streams {
		method := runtime.LullNewMethod(d.Handler, service)
		method.Streams = 1
		s.lullMethods.add(sd.ServiceName+"/"+d.StreamName, method)
	}
	for _, d := range sd.Methods {
		s.lullMethods.add(sd.ServiceName+"/"+d.MethodName, runtime.LullNewMethod(d.Handler, service))
	}
}

func (s *Server) lullDispatch(name string) {
	if !runtime.LullActive() {
		return
	}
	method := s.lullMethods.find(strings.TrimPrefix(name, "/"))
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
	if !runtime.LullActive() {
		return decode
	}
	return func(request interface{}) error {
		lullKeepRequest(request)
		return decode(request)
	}
}
