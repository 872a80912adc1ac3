package mcp

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// newTransport answers a line that is no message with an error, as JSON-RPC asks.
// The library would end the session instead, and so the agent's breakpoints.
func newTransport(in io.Reader, out io.WriteCloser) *sdk.IOTransport {
	replies := &sharedWriter{WriteCloser: out}
	messages, passOn := io.Pipe()
	go func() {
		lines := bufio.NewScanner(in)
		lines.Buffer(nil, sdk.DefaultMaxLineLength)
		var err error
		mayBatch := false
		for err == nil && lines.Scan() {
			const refusal = `{"jsonrpc":"2.0","id":null,"error":{"code":%d,"message":%q}}` + "\n"
			switch line := bytes.TrimSpace(lines.Bytes()); {
			case len(line) == 0:
			case !json.Valid(line):
				_, err = fmt.Fprintf(replies, refusal, jsonrpc.CodeParseError, "that line is not JSON")
			case isMalformed(line) && (!mayBatch || !isBatch(line)):
				_, err = fmt.Fprintf(replies, refusal, jsonrpc.CodeInvalidRequest, "that line is not a JSON-RPC message")
			default:
				mayBatch = mayBatch || asksForBatches(line)
				_, err = fmt.Fprintf(passOn, "%s\n", line)
			}
		}
		passOn.CloseWithError(cmp.Or(err, lines.Err()))
	}()
	return &sdk.IOTransport{Reader: messages, Writer: replies}
}

func isMalformed(message json.RawMessage) bool {
	_, err := jsonrpc.DecodeMessage(message)
	return err != nil
}

// asksForBatches reports whether a message chooses one of the protocol's versions that have them.
func asksForBatches(line []byte) bool {
	var call struct {
		Method string
		Params struct{ ProtocolVersion string }
	}
	return json.Unmarshal(line, &call) == nil && call.Method == "initialize" && slices.Contains([]string{"2024-11-05", "2025-03-26"}, call.Params.ProtocolVersion)
}

func isBatch(line []byte) bool {
	var batch []json.RawMessage
	return json.Unmarshal(line, &batch) == nil && len(batch) > 0 && !slices.ContainsFunc(batch, isMalformed)
}

// A sharedWriter keeps the lines of several goroutines apart.
type sharedWriter struct {
	io.WriteCloser
	mu sync.Mutex
}

func (w *sharedWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.WriteCloser.Write(line)
}
