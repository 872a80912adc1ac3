package stitch

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

func TestOnlyInterceptorsThatHavePassedTheirCallOnAreFolded(t *testing.T) {
	const served = " pb._Shop_Buy_Handler.func1 logged pb._Shop_Buy_Handler grpc.(*Server).processUnaryRPC grpc.(*Server).handleStream"
	for stack, want := range map[string]string{
		"grpc.invoke retried grpc.(*ClientConn).Invoke pb.(*bankClient).Pay buy" + served:                         "buy",
		"grpc.newClientStream grpc.invoke retried grpc.(*ClientConn).Invoke buy":                                  "buy",
		"retried grpc.(*ClientConn).Invoke pb.(*bankClient).Pay buy" + served:                                     "retried buy",
		"grpc.invoke grpc.(*ClientConn).Invoke check authorised pb._Shop_Buy_Handler grpc.(*Server).handleStream": "check authorised",
		"watch pb._Shop_Watch_Handler logged grpc.(*Server).processStreamingRPC grpc.(*Server).handleStream":      "watch",
		"byHand grpc.(*Server).processUnaryRPC grpc.(*Server).handleStream":                                       "byHand",
	} {
		var frames []api.Frame
		for name := range strings.FieldsSeq(stack) {
			frames = append(frames, api.Frame{
				Function: strings.Replace(name, "grpc.", grpcPackage, 1), Library: strings.HasPrefix(name, "grpc."), Plumbing: strings.HasPrefix(name, "pb."),
			})
		}
		MarkInterceptors(frames)
		var own []string
		for _, f := range frames {
			if f.IsOwn() {
				own = append(own, f.Function)
			}
		}
		if got := strings.Join(own, " "); got != want {
			t.Errorf("of %s, %q stay unfolded, want %q", stack, got, want)
		}
	}
}
