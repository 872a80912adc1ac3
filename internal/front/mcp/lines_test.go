package mcp

import (
	"bufio"
	"io"
	"strings"
	"testing"
)

func TestALineThatIsNoMessageGetsAnErrorAndEndsNothing(t *testing.T) {
	in, requests := io.Pipe()
	replies, out := io.Pipe()
	ended := make(chan error, 1)
	go func() { ended <- Serve(t.Context(), Config{}, in, out) }()
	lines := bufio.NewReader(replies)
	for _, exchange := range [][2]string{
		{"hello", "-32700"}, {`{"jsonrpc":`, "-32700"}, {`{"a":1}`, "-32600"}, {"[]", "-32600"}, {"[1]", "-32600"},
		{"\n" + `{"jsonrpc":"2.0","id":7,"method":"ping"} `, `"id":7,"result"`},
	} {
		_, _ = io.WriteString(requests, exchange[0]+"\n") // the reply tells
		if reply, err := lines.ReadString('\n'); !strings.Contains(reply, exchange[1]) {
			t.Fatalf("%q gets %q and %v", exchange[0], reply, err)
		}
	}
	_ = requests.Close()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}
