package token

import (
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// ReplyFunction does nothing. While a step is under way in its process, an HTTP server calls it as a reply begins.
const ReplyFunction = "runtime.lullReplying"

// A Method is what a server has found out about the handler of a gRPC call.
type Method struct {
	IsGRPC bool
	// Code is the address of the function that is registered for the call, which calls a method of Service.
	// It is zero if an HTTP server has the call, or if nothing is registered.
	Code uint64
	// Service is the data word of the value that was registered.
	Service  uint64
	IsStream bool
}

// MethodOf is zero unless a request is a gRPC call.
func (p *Process) MethodOf(request Request) Method {
	if request.ID == 0 {
		return Method{}
	}
	r, err := p.readRecord(request.Handler.Addr)
	if err != nil || r.addr == 0 {
		return Method{}
	}
	word := func(addr uint64, offset uintptr) uint64 {
		word, _ := readWord(p.mem, addr+uint64(offset)) // what cannot be read names no method
		return word
	}
	var record abi.LullRecord
	if uint32(word(r.addr, unsafe.Offsetof(record.MethodFor))) != uint32(request.ID) {
		return Method{}
	}
	method := word(r.addr, unsafe.Offsetof(record.Method))
	if method == 0 {
		return Method{}
	}
	var fields abi.LullMethod
	return Method{true, word(method, unsafe.Offsetof(fields.Code)), word(method, unsafe.Offsetof(fields.Service)), word(method, unsafe.Offsetof(fields.Streams)) == 1}
}
