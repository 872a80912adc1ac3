//go:build ignore

package connect

import (
	"net/http"
	"sync"
)

func lullActsFor(req *http.Request) *sync.LullInbound { return http.LullActsFor(req) }

func lullAct(in *sync.LullInbound) *sync.LullInbound { return http.LullAct(in) }

func lullActed(before *sync.LullInbound) { http.LullActed(before) }

// lullEnter notes a request that no server has read, as an in-memory client's is. Its error is not that of the request
// which this goroutine serves. The result is for lullLeave.
func lullEnter(req *http.Request) (before bool) {
	return sync.Lull.SetInsideCall(req.RequestURI == "" && req.RemoteAddr == "")
}

func lullLeave(before bool) { sync.Lull.SetInsideCall(before) }

// lullFailStream takes the error, if any, that ends a reply whose HTTP status is 200.
func lullFailStream(err error) {
	if err != nil && sync.Lull.AwaitsOwnErrors() {
		sync.Lull.FailRPC(int(CodeOf(err)), lullMessage(err))
	}
}

// lullFailUnary takes an error that is about to be sent as an HTTP status.
func lullFailUnary(err error) {
	if sync.Lull.AwaitsOwnErrors() {
		sync.Lull.FailHTTP(connectCodeToHTTP(CodeOf(err)), lullMessage(err))
	}
}

func lullMessage(err error) string {
	if coded, ok := asError(err); ok {
		return coded.Message()
	}
	return err.Error()
}
