package mcp

import (
	"io"
	"os"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestOnlyAProtocolWithBatchesIsGivenOne(t *testing.T) {
	const batch = `[{"jsonrpc":"2.0","id":2,"method":"ping"}]`
	for version, want := range map[string]bool{"2025-03-26": true, "2025-06-18": false} {
		out := must.Get(os.Create(t.TempDir() + "/out"))
		in := `{"jsonrpc":"2.0","id":1,"method":"initialize","params":{"protocolVersion":"` + version + `"}}` + "\n" + batch
		if passed := must.Get(io.ReadAll(newTransport(strings.NewReader(in), out).Reader)); strings.Contains(string(passed), batch) != want {
			t.Errorf("under %s, the library gets %s", version, passed)
		}
		must.Succeed(t, out.Close())
	}
}
