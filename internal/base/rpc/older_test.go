package rpc

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAServerThatOnlySpeaksHTTPIsCalledOlder(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	defer server.Close()
	client := NewClient(server.Listener.Addr().String(), fingerprintOf(server.Certificate()), "")
	defer client.Close()
	if _, err := NewMethod[int, int]("any").Call(t.Context(), client, 0); err == nil || !strings.Contains(err.Error(), "older version") {
		t.Errorf("got %v", err)
	}
}
