//go:build ignore

package http

import (
	"net/url"
	"runtime"
	"strconv"
	"strings"
)

// LullServed is runtime.LullServed for a handler that has written to w.
func LullServed(w ResponseWriter, served bool) {
	if served {
		LullCheckStatus(w)
	}
	runtime.LullServed(served)
}

// LullCheckStatus looks for a gRPC status in the header and trailers of a reply whose handler has returned.
// A proxy or a handler that speaks gRPC by itself puts it there.
func LullCheckStatus(w ResponseWriter) {
	if !runtime.LullAwaitsErrors() || !strings.HasPrefix(w.Header().get("Content-Type"), "application/grpc") {
		return
	}
	code, message := 0, ""
	for name, values := range w.Header() {
		switch name = strings.TrimPrefix(name, TrailerPrefix); {
		case len(values) == 0:
		case strings.EqualFold(name, "Grpc-Status"):
			code, _ = strconv.Atoi(values[0])
		case strings.EqualFold(name, "Grpc-Message"):
			message = values[0]
		}
	}
	if decoded, err := url.PathUnescape(message); err == nil {
		message = decoded
	}
	if code > 0 {
		runtime.LullFailByTrailer(code, message)
	}
}
