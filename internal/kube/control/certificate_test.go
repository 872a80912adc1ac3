package control

import (
	"crypto/x509"
	"testing"

	admission "k8s.io/api/admissionregistration/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"

	"lull.example/lull/internal/base/must"
)

func TestReplicasServeOneCertificateThatEveryWebhookTrusts(t *testing.T) {
	rendered := &admission.MutatingWebhookConfiguration{
		ObjectMeta: meta.ObjectMeta{Name: webhookConfiguration}, Webhooks: []admission.MutatingWebhook{{Name: "pods"}, {Name: "evictions"}},
	}
	cluster := fake.NewClientset(&core.Secret{ObjectMeta: meta.ObjectMeta{Name: certificateSecret, Namespace: "tools"}}, rendered.DeepCopy())
	configurations := cluster.AdmissionregistrationV1().MutatingWebhookConfigurations()
	var replicas []*controller
	for range 2 {
		must.Get(configurations.Update(t.Context(), rendered.DeepCopy(), meta.UpdateOptions{})) // as a tool that applies the chart again may
		c := &controller{Config: Config{Cluster: cluster, Namespace: "tools"}}
		if _, err := c.servedCertificate(nil); err == nil {
			t.Error("a replica serves before it has a certificate")
		}
		must.Succeed(t, c.keepCertificate(t.Context()))
		replicas = append(replicas, c)
	}
	for _, hook := range must.Get(configurations.Get(t.Context(), webhookConfiguration, meta.GetOptions{})).Webhooks {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(hook.ClientConfig.CABundle)
		for i, c := range replicas {
			if _, err := must.Get(c.servedCertificate(nil)).Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: "lull-webhook.tools.svc"}); err != nil {
				t.Errorf("%s does not trust replica %d: %v", hook.Name, i, err)
			}
		}
	}
}
