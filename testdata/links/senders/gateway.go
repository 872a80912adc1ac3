package main

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
)

// publishBehindGateway makes a traced call to a handler that publishes. A gateway without hooks takes one header out.
func publishBehindGateway(ctx context.Context, dropped string) error {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { check(flush()) }))
	defer server.Close()
	gateway := must(net.Listen("tcp", "127.0.0.1:0"))
	defer gateway.Close()
	go func() {
		from, to := must(gateway.Accept()), must(net.Dial("tcp", server.Listener.Addr().String()))
		defer from.Close()
		defer to.Close()
		for lines, line := bufio.NewReader(from), ""; line != "\r\n"; {
			if line = must(lines.ReadString('\n')); !strings.HasPrefix(line, dropped) {
				must(io.WriteString(to, strings.Join(strings.Fields(line), " ")+"\r\n"))
			}
		}
		must(io.Copy(from, to))
	}()
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+gateway.Addr().String(), nil))
	request.Header.Set("Traceparent", "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
