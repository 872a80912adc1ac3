package weave

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"lull.example/lull/internal/base/must"
)

// A tap relays connections, and keeps what clients send.
type tap struct {
	addr string
	mu   sync.Mutex
	sent []byte
}

func (p *tap) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sent = append(p.sent, b...)
	return len(b), nil
}

func startTap(t *testing.T, to string) *tap {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must.Succeed(t, err)
	t.Cleanup(func() { l.Close() })
	p := &tap{addr: l.Addr().String()}
	go func() {
		for {
			client, err := l.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", to)
			if err != nil {
				client.Close()
				continue
			}
			go func() { defer client.Close(); _, _ = io.Copy(client, server) }()
			go func() { defer server.Close(); _, _ = io.Copy(server, io.TeeReader(client, p)) }()
		}
	}()
	return p
}

// takeHeaderBytes returns the size of the headers of the one request seen since the last call.
func (p *tap) takeHeaderBytes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	sent := p.sent
	p.sent = nil
	_, frames, isHTTP2 := bytes.Cut(sent, []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"))
	if !isHTTP2 {
		return bytes.Index(sent, []byte("\r\n\r\n"))
	}
	const frameHeaderSize, headersFrame = 9, 1
	for len(frames) >= frameHeaderSize {
		size := int(frames[0])<<16 | int(frames[1])<<8 | int(frames[2])
		if frames[3] == headersFrame {
			// This comes first or not at all, depending on when the server's settings arrive.
			const tableSizeUpdate = "\x3f\xe1\x1f"
			return len(bytes.TrimPrefix(frames[frameHeaderSize:][:size], []byte(tableSizeUpdate)))
		}
		frames = frames[frameHeaderSize+size:]
	}
	return 0
}

func TestContextBytesDoNotGrowWithDepth(t *testing.T) {
	for transport, listener := range map[string]string{"http1": "http", "h2c": "http", "xnet": "xnet", "grpc": "grpc", "chat": "grpc"} {
		t.Run(transport, func(t *testing.T) {
			dir := t.TempDir()
			wire := startTap(t, startMember(t, "serve", dir, "callee", true).addrs[listener])
			publish(t, dir, "tap", wire.addr)
			// Each request is the first on its connection, so the control differs only by the token.
			headerBytes := func(depth int, active bool) (size int) {
				t.Run("", func(t *testing.T) {
					startMember(t, "serve", dir, "middle", active)
					driver := startMember(t, "drive", dir, "driver", active)
					driver.send(t, append(slices.Repeat([]string{"direct/" + transport + "/middle"}, depth-1), "direct/"+transport+"/tap")...)
					driver.succeeds(t)
					size = wire.takeHeaderBytes()
				})
				return size
			}
			shallow, deep := headerBytes(1, true)-headerBytes(1, false), headerBytes(10, true)-headerBytes(10, false)
			t.Logf("%d bytes at depth 1, %d at depth 10", shallow, deep)
			if want := map[bool]int{true: 49, false: 47}[transport == "http1"]; shallow != want || deep != want {
				t.Errorf("want %d", want)
			}
		})
	}
}
