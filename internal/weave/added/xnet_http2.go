//go:build ignore

package http2

import (
	"net/http"
	"runtime"
)

func lullServe(req *http.Request) bool { return http.LullServe(req) }

func lullServed(served bool) { runtime.LullServed(served) }
