package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
)

// Tunnel, if set, is asked for each new connection before the network is. It returns no connection and no error for an
// address that is not its own. Set it before the first call.
var Tunnel func(ctx context.Context, address string) (net.Conn, error)

func dialTLS(ctx context.Context, address string, config *tls.Config) (_ *tls.Conn, err error) {
	var plain net.Conn
	if Tunnel != nil {
		plain, err = Tunnel(ctx, address)
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if plain == nil && err == nil {
		plain, err = (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
	}
	if err != nil {
		return nil, err
	}
	conn := tls.Client(plain, config)
	err = conn.HandshakeContext(ctx)
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	return conn, nil
}
