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
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/front/port"
)

// Limits on a connection that has not attached yet.
const (
	attachTimeout = 30 * time.Second
	attachBytes   = 1 << 20
)

// A Server serves editors on a port. It acts with its user's ticket, so it
// admits only that user's own connections, and those that know its secret.
type Server struct {
	Connect Connect
	// SecretFile holds the secret. It is created if it is missing.
	SecretFile string
	// Report gets the error that ends a connection. It is called from several goroutines.
	Report func(error)
}

// Serve serves each editor that connects, until ctx ends. It closes the listener.
func (s Server) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	secret, err := s.secret()
	if err != nil {
		return err
	}
	port.Serve(ctx, listener, func(ctx context.Context, conn net.Conn) error { return s.serveEditor(ctx, conn, secret) }, s.Report)
	return nil
}

func (s Server) serveEditor(ctx context.Context, conn net.Conn, secret string) error {
	timeout := time.AfterFunc(attachTimeout, func() { _ = conn.Close() })
	defer timeout.Stop()
	in := &rationed{Reader: conn}
	in.left.Store(attachBytes)
	return serve(ctx, s.Connect, in, conn, func(given string) error {
		if subtle.ConstantTimeCompare([]byte(given), []byte(secret)) != 1 && !port.IsOwn(conn) {
			s.Report(fmt.Errorf("refused %s: it is not known to be yours, and did not attach with the secret in %s", conn.RemoteAddr(), s.SecretFile))
			return errors.New(`this connection is not known to come from the user who runs "lull dap"; add "secret" to the attach configuration, from the file that it named at its start`)
		}
		timeout.Stop()
		in.left.Store(math.MaxInt64)
		return nil
	})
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
