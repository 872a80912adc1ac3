package rpc

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strings"
	"time"
)

// sessionHeader names the prompt or editor on whose behalf a call is made.
const sessionHeader = "Lull-Session"

const (
	connectTimeout = 5 * time.Second
	// A connection that has been quiet for pingAfter is pinged, and closed if
	// that takes longer than pingTimeout.
	pingAfter   = 5 * time.Second
	pingTimeout = 5 * time.Second
)

var errWrongKey = errors.New("the server has another key")

// A Client calls one server. It is safe for concurrent use.
type Client struct {
	address string
	header  http.Header
	http    *http.Client
}

// NewClient returns a client for the server at address that holds the key with
// that fingerprint. The secret is sent to no other server.
func NewClient(address string, server Fingerprint, secret string) *Client {
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSHandshakeTimeout: connectTimeout,
		ForceAttemptHTTP2:   true,
		DisableCompression:  true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
		TLSClientConfig: &tls.Config{
			MinVersion:         tls.VersionTLS13,
			InsecureSkipVerify: true, // the pinned key takes the place of a certificate chain
			VerifyConnection: func(state tls.ConnectionState) error {
				if fingerprintOf(state.PeerCertificates[0]) != server {
					return errWrongKey
				}
				return nil
			},
		},
	}
	header := http.Header{"Authorization": {"Bearer " + secret}, "Content-Type": {"application/json"}}
	return &Client{address: address, header: header, http: &http.Client{Transport: transport}}
}

// Address returns the server's address.
func (c *Client) Address() string { return c.address }

// InSession returns a client whose calls belong to the session with that id.
func (c *Client) InSession(id string) *Client {
	header := c.header.Clone()
	header.Set(sessionHeader, id)
	return &Client{address: c.address, header: header, http: c.http}
}

// Close closes idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Credentials returns the secret and the session that a request carries.
func Credentials(r *http.Request) (secret, session string) {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), r.Header.Get(sessionHeader)
}
