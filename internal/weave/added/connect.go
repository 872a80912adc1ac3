//go:build ignore

package connect

import (
	"net/http"
	"sync"
)

func lullActsFor(req *http.Request) *sync.LullInbound { return http.LullActsFor(req) }

func lullAct(in *sync.LullInbound) *sync.LullInbound { return http.LullAct(in) }

func lullActed(before *sync.LullInbound) { http.LullActed(before) }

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
