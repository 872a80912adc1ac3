package dap

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/statefile"
)

// Limits on a connection that has not attached yet.
const (
	attachTimeout = 30 * time.Second
	attachBytes   = 1 << 20
)

// longestSilence is how long an editor's machine may leave the adapter unanswered. With
// the time that it takes to keep its stop, a vanished editor's hold ends within 10 s.
const longestSilence = 7 * time.Second

// A Server serves editors on a port. It acts with its user's ticket, so it
// admits only that user's own connections, and those that know its secret.
type Server struct {
	Connect Connect
	// SecretFile holds the secret. It is created if it is missing.
	SecretFile string
	// Report gets the error that ends a connection. It is called from several goroutines.
	Report func(error)
}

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

// Serve serves each editor that connects, until ctx ends. It closes the listener.
func (s Server) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	secret, err := s.secret()
	if err != nil {
		return err
	}
	var editors sync.WaitGroup
	defer editors.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			editors.Go(func() { s.serveEditor(ctx, conn, secret) })
		case errors.Is(err, net.ErrClosed):
			return nil
		default: // out of descriptors, for one; the attached editors go on
			s.Report(err)
			time.Sleep(time.Second)
		}
	}
}

func (s Server) serveEditor(ctx context.Context, conn net.Conn, secret string) {
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		if awaitSilence(ctx, conn) {
			s.Report(fmt.Errorf("%s: its machine has not answered for %v", conn.RemoteAddr(), longestSilence))
			cancel()
		}
	}()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	timeout := time.AfterFunc(attachTimeout, func() { _ = conn.Close() })
	defer timeout.Stop()
	in := &rationed{Reader: conn}
	in.left.Store(attachBytes)
	err := serve(ctx, s.Connect, in, conn, func(given string) error {
		if subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1 && !isOwn(conn) {
			s.Report(fmt.Errorf("refused %s: it is not known to be yours, and did not attach with the secret in %s", conn.RemoteAddr(), s.SecretFile))
			return errors.New(`this connection is not known to come from the user who runs "lull dap"; add "secret" to the attach configuration, from the file that it named at its start`)
		}
		timeout.Stop()
		in.left.Store(math.MaxInt64)
		return nil
	})
	if err != nil && !errors.Is(err, net.ErrClosed) {
		s.Report(fmt.Errorf("%s: %w", conn.RemoteAddr(), err))
	}
}

func (s Server) secret() (string, error) {
	data, err := os.ReadFile(s.SecretFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if secret := strings.TrimSpace(string(data)); secret != "" {
		return secret, nil
	}
	secret := rand.Text()
	return secret, statefile.Write(s.SecretFile, []byte(secret+"\n"))
}

// rationed is a reader whose limit can be raised while it is being read.
type rationed struct {
	io.Reader
	left atomic.Int64
}

func (r *rationed) Read(p []byte) (int, error) {
	if r.left.Load() <= 0 {
		return 0, fmt.Errorf("more than %d bytes came before an attach request", attachBytes)
	}
	n, err := r.Reader.Read(p)
	r.left.Add(-int64(n))
	return n, err
}
