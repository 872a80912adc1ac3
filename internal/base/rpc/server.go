package rpc

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"
)

// A Fingerprint identifies a server by its public key.
type Fingerprint [sha256.Size]byte

func fingerprintOf(cert *x509.Certificate) Fingerprint {
	return sha256.Sum256(cert.RawSubjectPublicKeyInfo)
}

// An Identity is a server's key, with a certificate signed by that key.
type Identity struct {
	Fingerprint Fingerprint
	certificate tls.Certificate
	// Shared, if set, returns the identity for callers from NewSharedClient.
	Shared func() (Identity, error)
	// Public, if set, returns the certificate for callers that check a name and not a key, such as browsers.
	Public func() *tls.Certificate
}

// sharedName is the server name by which a caller asks for the shared identity.
const sharedName = "shared.lull.invalid"

// pinnedName is the server name by which a plain HTTPS caller says that it checks the key.
const pinnedName = "pinned.lull.invalid"

func (i Identity) certificateFor(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	checksKey := hello.ServerName == pinnedName || slices.Contains(hello.SupportedProtos, protocol)
	if i.Public != nil && !checksKey {
		return i.Public(), nil
	}
	if hello.ServerName != sharedName || i.Shared == nil {
		return &i.certificate, nil
	}
	shared, err := i.Shared()
	return &shared.certificate, err
}

// NewIdentity makes the identity for a key.
func NewIdentity(key *ecdsa.PrivateKey) (Identity, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "lull"},
		NotBefore:   time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:    time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC),
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return Identity{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return Identity{}, err
	}
	return Identity{Fingerprint: fingerprintOf(leaf), certificate: tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}}, nil
}

// Serve answers calls and HTTPS requests on a listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, identity Identity, handler http.Handler) error {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	server := &http.Server{
		Handler: handler,
		TLSConfig: &tls.Config{
			MinVersion:                  tls.VersionTLS13,
			GetCertificate:              identity.certificateFor,
			NextProtos:                  []string{protocol},
			DynamicRecordSizingDisabled: true,
		},
		Protocols: &protocols,
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			protocol: func(_ *http.Server, conn *tls.Conn, _ http.Handler) { serveFrames(conn, handler) },
		},
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxCalls,
			SendPingTimeout:      clientSilence - beatPeriod,
			PingTimeout:          beatPeriod,
			WriteByteTimeout:     writeTimeout,
		},
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	stop := context.AfterFunc(ctx, func() { _ = server.Close() })
	defer stop()
	if err := server.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
