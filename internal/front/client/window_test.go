package client

import (
	"context"
	"net"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
)

func TestOnlyTheFirstRequestWaitsForACoordinatorThatIsAway(t *testing.T) {
	t.Parallel()
	var news []string
	w := Window{Client: rpc.NewClient(closedAddress(t), rpc.Fingerprint{}, "secret"), Tell: func(s string) { news = append(news, s) }}
	defer w.Client.Close()
	for _, patience := range []time.Duration{time.Minute, electionPatience} {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		err := w.Enter(ctx)
		if cancel(); err != nil {
			t.Fatalf("a request that can wait for %v is not sent: %v", patience, err)
		}
		w.Leave()
	}
	if len(news) != 1 {
		t.Errorf("the user is told %q", news)
	}
}

// closedAddress is that of a listener which hangs up on every caller.
func closedAddress(t *testing.T) string {
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}
