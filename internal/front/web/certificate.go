package web

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
)

// A Certificate is the operator's own, in two PEM files.
type Certificate struct {
	chainFile, keyFile string
	last               atomic.Pointer[tls.Certificate]
}

// OpenCertificate fails unless the files hold a chain and its key.
func OpenCertificate(chainFile, keyFile string) (*Certificate, error) {
	if chainFile == "" || keyFile == "" {
		return nil, errors.New("--tls-cert and --tls-key go together")
	}
	c := &Certificate{chainFile: chainFile, keyFile: keyFile}
	return c, c.load()
}

func (c *Certificate) load() error {
	pair, err := tls.LoadX509KeyPair(c.chainFile, c.keyFile)
	if err != nil {
		return fmt.Errorf("cannot use the certificate in %s with the key in %s: %w", c.chainFile, c.keyFile, err)
	}
	c.last.Store(&pair)
	return nil
}

// Current reads the files again, so that a renewal needs no restart. While only one of them has been replaced, it returns the last good pair.
func (c *Certificate) Current() *tls.Certificate {
	err := c.load()
	if err != nil {
		slog.Warn("browsers still get the earlier certificate", "error", err)
	}
	return c.last.Load()
}
