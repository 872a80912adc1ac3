package control

import (
	"cmp"
	"maps"
	"slices"

	core "k8s.io/api/core/v1"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/kube"
)

const enrolIt = "enrol its namespace, and restart it"

// knownIssuers are makers of certificates and tokens, by a label that their own charts give their pods.
var knownIssuers = []struct{ name, label, value, advice string }{
	{"istiod", "app", "istiod", enrolIt},
	{"Linkerd's identity service", "linkerd.io/control-plane-component", "identity", enrolIt},
	{"cert-manager", "app.kubernetes.io/name", "cert-manager", enrolIt},
	{"SPIRE's server", "app", "spire-server", enrolIt},
	{"Vault", "app.kubernetes.io/name", "vault", "set not_before_duration in its PKI roles to your worst lag"},
}

// findIssuers names the known issuers that have a pod which is not enrolled, or which is among the outsiders.
func findIssuers(pods []*core.Pod, outside []api.Outsider) []api.Outsider {
	found := map[api.Outsider]bool{}
	for _, pod := range pods {
		isThisPod := func(o api.Outsider) bool {
			return o.Name == podName(pod) || o.Name == containerName(pod, pod.Annotations[kube.MainAnnotation])
		}
		for _, issuer := range knownIssuers {
			if pod.Labels[issuer.label] == issuer.value && (pod.Annotations[kube.ProofAnnotation] == "" || slices.ContainsFunc(outside, isThisPod)) {
				found[api.Outsider{Name: issuer.name + " in the namespace " + pod.Namespace, Reason: issuer.advice}] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(found), func(a, b api.Outsider) int { return cmp.Compare(a.Name, b.Name) })
}
