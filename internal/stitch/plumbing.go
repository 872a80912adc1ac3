package stitch

import (
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

const grpcPackage = "google.golang.org/grpc."

// MarkInterceptors takes one goroutine's frames, and marks as plumbing the gRPC interceptors that have passed their call on.
// They are all that lies between the two ends of a chain of interceptors, so their names do not matter.
func MarkInterceptors(frames []api.Frame) {
	inner := -1 // the inner end of a chain
	for i, f := range frames {
		switch name, _ := strings.CutPrefix(f.Function, grpcPackage); {
		case name == "invoke", name == "newClientStream", f.Plumbing && strings.Contains(name, "_Handler") && inner < 0:
			inner = i
		case name == "(*ClientConn).Invoke", name == "(*ClientConn).NewStream", name == "(*Server).handleStream":
			for j := inner; inner >= 0 && j < i; j++ {
				frames[j].Plumbing = !frames[j].Library
			}
			inner = -1
		}
	}
}

// OwnFrame returns the index of the innermost frame of the program's own code in a stack's first goroutine, or 0.
func OwnFrame(frames []api.Frame) int {
	i := slices.IndexFunc(frames, api.Frame.IsOwn)
	if i < 0 || frames[i].Hop != 0 || frames[i].Place.Goroutine != frames[0].Place.Goroutine {
		return 0
	}
	return i
}
