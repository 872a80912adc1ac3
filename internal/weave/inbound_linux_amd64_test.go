package weave

// A server hides a token only if it is written as lull writes it. These tests write
// raw requests, to check that, and that each token goes with its own request.

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/token"
)

const onwardRoute = " 0 direct/http1/callee"

var (
	someCaller = token.Link{Incarnation: 7, Record: 8, Sequence: 9}
	someToken  = token.Token{Caller: someCaller}.String()
)

// dialMiddle connects to a member, whose calls to the callee name the caller that it saw.
func dialMiddle(t *testing.T, listener string) (net.Conn, callee) {
	dir := t.TempDir()
	callee := startCallee(t, dir)
	conn, err := net.Dial("tcp", startMember(t, "serve", dir, "middle", true).addrs[listener])
	must.Succeed(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn, callee
}

func (c callee) wantCaller(t *testing.T, request string, traced bool) {
	t.Helper()
	if got, want := c.next(t).Above, map[bool]token.Link{true: someCaller}[traced]; got != want {
		t.Errorf("%s: the caller is %v, want %v", request, got, want)
	}
	c.answer()
}

func TestHTTPTokenGoesWithItsRequest(t *testing.T) {
	conn, callee := dialMiddle(t, "http")
	answers := bufio.NewReader(conn)
	line, body := "Lull:  "+someToken+"\r\n", "r"+onwardRoute
	forwarded := "Lull: " + token.Token{Caller: token.Link{Incarnation: 1, Record: 2, Sequence: 3}}.String() + "\r\n"
	host, length := "Host: h\r\n", fmt.Sprintf("Content-Length: %d\r\n", len(body))
	for _, c := range []struct {
		name, headers string
		traced, seen  bool
	}{
		{name: "on a new connection", headers: host + line + length, traced: true},
		{name: "as lull sends it", headers: host + "User-Agent: u\r\n" + line + length, traced: true},
		{name: "none", headers: host + length},
		{name: "first", headers: line + host + length, traced: true},
		{name: "last", headers: host + length + line, traced: true},
		{name: "past the buffer", headers: host + length + "A: " + strings.Repeat("b", 9000) + "\r\n" + line, traced: true},
		{name: "twice", headers: host + line + line + length, traced: true},
		{name: "forwarded", headers: host + "Lull: " + someToken + "\r\n" + length, traced: true, seen: true},
		{name: "signed as it is", headers: host + line + length + "Signed-Headers: Host;Lull\r\n", traced: true, seen: true},
		{name: "beside a signature", headers: host + line + length + "Signed-Headers: Full;Lull-Tag\r\n", traced: true},
		{name: "in lower case", headers: host + "lull:  " + someToken + "\r\n" + length, traced: true, seen: true},
		{name: "beside a forwarded one", headers: host + forwarded + line + forwarded + length, traced: true, seen: true},
		{name: "too long", headers: host + "Lull:  " + someToken + "A\r\n" + length, seen: true},
		{name: "continued on the next line", headers: length + line + " 1\r\n" + host, seen: true},
	} {
		must.Get(io.WriteString(conn, "POST / HTTP/1.1\r\n"+c.headers+"\r\n"+body))
		callee.wantCaller(t, c.name, c.traced)
		wantAnswer(t, answers, leakIf(c.seen))
	}

	// What follows the headers is left alone: here, a second request that is malformed.
	must.Get(io.WriteString(conn, "GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"+line+"GET / HTTP/1.0\r\n\r\n"))
	wantAnswer(t, answers, `bad request ""`)
	wantAnswer(t, answers, "400 Bad Request")
}

// leakIf is a member's answer, by whether its handler saw a token.
func leakIf(seen bool) string { return map[bool]string{true: "the token reached the handler"}[seen] }

func wantAnswer(t *testing.T, answers *bufio.Reader, want string) {
	t.Helper()
	resp, err := http.ReadResponse(answers, nil)
	must.Succeed(t, err)
	defer resp.Body.Close()
	if got := string(must.Get(io.ReadAll(resp.Body))); got != want {
		t.Fatalf("the answer is %q, want %q", got, want)
	}
}

func TestGRPCTokenGoesWithItsRequest(t *testing.T) {
	const (
		data, headers, settings, continuation = 0, 1, 4, 9
		endStream, endHeaders                 = 1, 4
	)
	conn, callee := dialMiddle(t, "grpc")
	var stream uint32
	frame := func(kind, flags byte, payload string) {
		head := binary.BigEndian.AppendUint32([]byte{0, byte(len(payload) >> 8), byte(len(payload)), kind, flags}, stream)
		must.Get(conn.Write(append(head, payload...)))
	}
	sized := func(s string) string { return string([]byte{byte(len(s))}) + s }
	field := func(name, value string) string { return "\x10" + sized(name) + sized(value) }
	must.Get(io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"))
	frame(settings, 0, "")

	usual := field(":method", "POST") + field(":scheme", "http") + field(":path", "/shapes.Shapes/Call") +
		field(":authority", "h") + field("content-type", "application/grpc")
	mine := field("lull", someToken)
	stream = 1
	for _, c := range []struct {
		name, first, second string // the two frames of headers
		refused, traced     bool
	}{
		{name: "as lull sends it", first: mine, traced: true},
		{name: "none"},
		{name: "refused", first: mine, second: field("Upper-Case", "x"), refused: true},
		{name: "none after a refused one"},
		{name: "split", first: mine[:20], second: mine[20:], traced: true},
		{name: "encoded anew", first: "\x00" + mine[1:], traced: true},
		{name: "twice", first: mine, second: mine, traced: true},
	} {
		frame(headers, 0, usual+c.first)
		frame(continuation, endHeaders, c.second)
		if !c.refused {
			frame(data, endStream, "\x00\x00\x00\x00"+sized("\x0a"+sized("r"+onwardRoute)))
			callee.wantCaller(t, c.name, c.traced)
		}
		stream += 2
	}
}
