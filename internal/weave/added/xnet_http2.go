//go:build ignore

package http2

import "net/http"

func lullServe(req *http.Request) bool { return http.LullServe(req) }

func lullCheckStatus(w http.ResponseWriter) { http.LullCheckStatus(w) }

func lullStartTrip(req *http.Request) lullLog { return http.LullStartLog(req) }

func lullLogTrip(log lullLog, t *Transport, req *http.Request) (*http.Response, error) {
	return http.LullLogTrip(log, t, req)
}
