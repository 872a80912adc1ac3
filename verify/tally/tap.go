package tally

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"

	"lull.example/lull/verify/record"
)

const tapEvery = 101

// ownHeaders are those that net/http sends by itself.
var ownHeaders = []string{"Host", "User-Agent", "Accept-Encoding", "Connection"}

// A tap is a bare socket that measures caller context. A real server would have it stripped.
type tap struct {
	net.Listener
	record *record.Writer
}

func openTap(w *record.Writer) (*tap, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	t := &tap{listener, w}
	go func() {
		for conn, err := t.Accept(); err == nil; conn, err = t.Accept() {
			go t.measure(conn)
		}
	}()
	return t, nil
}

func (t *tap) measure(conn net.Conn) {
	defer conn.Close()
	lines := bufio.NewReader(conn)
	var seen record.Context
	if _, err := fmt.Fscanf(lines, "GET /%d HTTP/1.1\n", &seen.Depth); err != nil {
		return
	}
	for {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		name, _, isHeader := strings.Cut(line, ":")
		if !isHeader {
			break
		}
		if !slices.Contains(ownHeaders, name) {
			seen.Bytes += len(line)
		}
	}
	t.record.Write(record.Event{Context: &seen})
	fmt.Fprint(conn, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
}

// call makes a call on behalf of a request that is depth processes deep.
func (t *tap) call(ctx context.Context, depth int) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/%d", t.Addr(), depth), nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
