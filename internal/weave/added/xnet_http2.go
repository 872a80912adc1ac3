//go:build ignore

package http2

import "net/http"

func lullServe(req *http.Request) bool { return http.LullServe(req) }
