// Package port is the TCP port on which editors reach `lull dap` and `lull dlv`.
package port

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"
)

// longestSilence is how long an editor's machine may leave the adapter unanswered. With
// the time that it takes to keep its stop, a vanished editor's hold ends within 10 s.
const longestSilence = 7 * time.Second

// Listen opens a port. An address with no host is on loopback.
func Listen(address string) (net.Listener, error) {
	if port := strings.TrimPrefix(address, ":"); !strings.Contains(port, ":") {
		address = "127.0.0.1:" + port
	}
	config := net.ListenConfig{KeepAliveConfig: net.KeepAliveConfig{
		Enable: true, Idle: time.Second, Interval: time.Second, Count: int(longestSilence / time.Second),
	}}
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; give --listen a free port, such as 127.0.0.1:4711", err)
	}
	return listener, nil
}

// Serve runs serve for each connection, until ctx ends. It closes the listener. Report gets
// the error that ends a connection, and is called from several goroutines.
func Serve(ctx context.Context, listener net.Listener, serve func(context.Context, net.Conn) error, report func(error)) {
	var editors sync.WaitGroup
	defer editors.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			editors.Go(func() { serveOne(ctx, conn, serve, report) })
		case errors.Is(err, net.ErrClosed):
			return
		default: // out of descriptors, for one; the attached editors go on
			report(err)
			time.Sleep(time.Second)
		}
	}
}

func serveOne(ctx context.Context, conn net.Conn, serve func(context.Context, net.Conn) error, report func(error)) {
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if awaitSilence(ctx, conn) {
			report(fmt.Errorf("%s: its machine has not answered for %v", conn.RemoteAddr(), longestSilence))
			cancel()
		}
	}()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	err := serve(ctx, conn)
	if err != nil && !errors.Is(err, net.ErrClosed) {
		report(fmt.Errorf("%s: %w", conn.RemoteAddr(), err))
	}
}
