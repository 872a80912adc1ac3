package control

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// The chart's names for the webhooks' objects.
const (
	certificateSecret    = "lull-certificate"
	webhookService       = "lull-webhook"
	webhookConfiguration = "lull"
)

// keepCertificate fills the webhooks' Secret if it is empty, and has the API server trust what it has. The chart cannot make the
// certificate, since `helm template` sees no cluster and would make another each time. Of replicas that race, the first update wins.
func (c *controller) keepCertificate(ctx context.Context) error {
	secrets := c.Cluster.CoreV1().Secrets(c.Namespace)
	secret, err := secrets.Get(ctx, certificateSecret, meta.GetOptions{})
	if err == nil && len(secret.Data) == 0 {
		if secret.Data, err = newCertificate(webhookService + "." + c.Namespace + ".svc"); err == nil {
			secret, err = secrets.Update(ctx, secret, meta.UpdateOptions{})
		}
	}
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(secret.Data[core.TLSCertKey], secret.Data[core.TLSPrivateKeyKey])
	if err != nil {
		return fmt.Errorf("the Secret %s has no certificate with its key; remove its data to get a new one: %w", certificateSecret, err)
	}
	if err := c.trust(ctx, secret.Data[core.TLSCertKey]); err != nil {
		return err
	}
	c.certificate.Store(&pair)
	return nil
}

// trust makes a certificate the authority of every webhook.
func (c *controller) trust(ctx context.Context, certificate []byte) error {
	configurations := c.Cluster.AdmissionregistrationV1().MutatingWebhookConfigurations()
	configuration, err := configurations.Get(ctx, webhookConfiguration, meta.GetOptions{})
	if err != nil {
		return err
	}
	isChanged := false
	for i := range configuration.Webhooks {
		if client := &configuration.Webhooks[i].ClientConfig; !bytes.Equal(client.CABundle, certificate) {
			client.CABundle, isChanged = certificate, true
		}
	}
	if isChanged {
		_, err = configurations.Update(ctx, configuration, meta.UpdateOptions{})
	}
	return err
}

// servedCertificate fails until the API server trusts one, and so does the pod's readiness probe.
func (c *controller) servedCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	if pair := c.certificate.Load(); pair != nil {
		return pair, nil
	}
	return nil, errors.New("the webhooks have no certificate yet")
}

// newCertificate returns a Secret's data. The certificate signs itself, and outlasts any cluster.
func newCertificate(name string) (map[string][]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: webhookService}, DNSNames: []string{name},
		NotBefore: time.Now().AddDate(0, 0, -1), NotAfter: time.Now().AddDate(100, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return map[string][]byte{
		core.TLSCertKey:       pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		core.TLSPrivateKeyKey: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}),
	}, errors.Join(certificateErr, keyErr)
}
