package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"strings"
	"time"
)

// sessionHeader names the prompt or editor on whose behalf a call is made.
const sessionHeader = "Lull-Session"

var (
	errWrongKey  = errors.New("the server has another key")
	errOldServer = errors.New("the server speaks another protocol")
)

// A Client calls one server. It is safe for concurrent use.
type Client struct {
	line            *line
	group           *group // nil unless it is from NewGroupClient
	secret, session string
}

// NewClient returns a client for the server at address that holds the key with
// that fingerprint. The secret is sent to no other server.
func NewClient(address string, server Fingerprint, secret string) *Client {
	return &Client{secret: secret, line: &line{address: address, config: &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{protocol, "http/1.1"}, // the second only tells an old server from a wrong one
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // the pinned key takes the place of a certificate chain
		VerifyConnection: func(state tls.ConnectionState) error {
			if fingerprintOf(state.PeerCertificates[0]) != server {
				return errWrongKey
			}
			return nil
		},
	}}}
}

// NewTransport carries plain HTTPS requests to servers that hold the key with that fingerprint.
func NewTransport(server Fingerprint) *http.Transport {
	config := NewClient("", server, "").line.config
	config.NextProtos, config.ServerName = nil, pinnedName
	return &http.Transport{TLSClientConfig: config, TLSHandshakeTimeout: leadTimeout, IdleConnTimeout: lonePeriod}
}

// NewSharedClient is NewClient for the identity that a server shares with others of its kind.
func NewSharedClient(address string, shared Fingerprint, secret string) *Client {
	client := NewClient(address, shared, secret)
	client.line.config.ServerName = sharedName
	return client
}

// Address returns the server's address. In a group that is the leader's, once it has been found.
func (c *Client) Address() string {
	if c.group != nil {
		if leader := c.group.current(); leader != nil {
			return leader.address
		}
	}
	return c.line.address
}

// InSession returns a client whose calls belong to the session with that id.
func (c *Client) InSession(id string) *Client {
	return &Client{line: c.line, group: c.group, secret: c.secret, session: id}
}

// Close closes the connection once no call is in flight. Later calls each make their own.
func (c *Client) Close() {
	c.line.close()
	if c.group != nil {
		c.group.shut()
	}
}

func (c *Client) call(ctx context.Context, path string, request, reply any) error {
	var message bytes.Buffer
	if err := errors.Join(compact.write(&message, requestHead{Path: path, Secret: c.secret, Session: c.session}), compact.write(&message, request)); err != nil {
		return err
	}
	if c.group != nil {
		return c.group.call(ctx, message.Bytes(), path, reply)
	}
	return c.line.call(ctx, message.Bytes(), path, reply)
}

// An unsentError is the failure of a call that has not reached its server.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// A cutError is the failure of a connection after a call was sent on it.
type cutError struct{ error }

func (e cutError) Unwrap() error { return e.error }

func (l *line) call(ctx context.Context, message []byte, path string, reply any) error {
	buffer := newMessageBuffer()
	defer reuse(buffer)
	began := time.Now()
	answer, err := l.exchange(ctx, message, buffer)
	if errors.As(err, new(unsentError)) && ctx.Err() == nil {
		return unsentError{l.unreachable(ctx, err)}
	}
	if err != nil && ctx.Err() == nil {
		return cutError{l.unreachable(ctx, err)}
	}
	if err != nil {
		return ctx.Err()
	}
	l.recent.add(time.Since(began))
	var status int
	body, err := decoding.UnmarshalFirst(answer, &status)
	if err != nil {
		return err
	}
	if status == http.StatusOK {
		return compact.unmarshal(body, reply)
	}
	failure := &Error{Code: Code(status)}
	if compact.unmarshal(body, failure) != nil {
		return Errorf(failure.Code, "%s answered %s with %q; do both run the same version of lull?", l.address, path, http.StatusText(status))
	}
	return failure
}

func (l *line) unreachable(ctx context.Context, err error) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, errOldServer):
		return Errorf(Invalid, "the server at %s is an older version of lull, and speaks another protocol; upgrade it", l.address)
	case errors.Is(err, errWrongKey):
		return Errorf(Unauthenticated, "the server at %s is not the one that this ticket names; ask for a new ticket (`lull invite`)", l.address)
	}
	return Errorf(Unavailable, "no answer from %s: %v", l.address, err)
}

// Credentials returns the secret and the session that a request carries.
func Credentials(r *http.Request) (secret, session string) {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), r.Header.Get(sessionHeader)
}
