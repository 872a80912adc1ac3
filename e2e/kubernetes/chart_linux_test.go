package kubernetes_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/yaml"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

// This release of Helm renders a chart with no more of a cluster than the chart's own lookups.
const helm = "helm.sh/helm/v3/cmd/helm@v3.19.5"

// renderUpgrade renders the chart for a made-up cluster with no storage class, in which some coordinators are installed. Its node has the spec given.
func renderUpgrade(t *testing.T, coordinators, node, values string) (string, error) {
	kind := func(kind, plural string, namespaced bool) string {
		return fmt.Sprintf(`{"kind": %q, "name": %q, "namespaced": %t}`, kind, plural, namespaced)
	}
	objects := map[string]string{
		"/api/v1":                 `{"resources": [` + kind("Node", "nodes", false) + "," + kind("Secret", "secrets", true) + `]}`,
		"/apis/apps/v1":           `{"resources": [` + kind("StatefulSet", "statefulsets", true) + `]}`,
		"/apis/storage.k8s.io/v1": `{"resources": [` + kind("StorageClass", "storageclasses", false) + `]}`,
		"/api/v1/nodes":           `{"apiVersion": "v1", "kind": "NodeList", "items": [{"metadata": {"name": "home", "labels": {"lull.example/coordinator-a": "true", "pool": "old"}}, "spec": {` + node + `}}]}`,
	}
	objects["/api/v1/namespaces/lull/secrets/lull-webhook"] = `{"apiVersion": "v1", "kind": "Secret", "data": {"tls.crt": "c2l4dGg=", "tls.key": "a2V5"}}`
	for _, name := range coordinators {
		objects["/apis/apps/v1/namespaces/lull/statefulsets/lull-"+string(name)] = `{"apiVersion": "apps/v1", "kind": "StatefulSet", "spec": {"template": {"spec": {"containers": [{"image": "lull:dev"}]}}}}`
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		if objects[r.URL.Path] == "" {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = io.WriteString(w, objects[r.URL.Path])
	}))
	defer server.Close()
	return render(t, "--is-upgrade", "--dry-run=server", "--kube-apiserver="+server.URL, "--set="+values)
}

func render(t *testing.T, options ...string) (string, error) {
	args := []string{"run", helm, "template", "lull", repository + "/deploy/helm/lull", "--namespace=lull", "--kube-version=1.34.0", "--kubeconfig=/dev/null"}
	var problem strings.Builder
	command := exec.CommandContext(t.Context(), "go", append(args, options...)...)
	command.Stderr = &problem
	out, err := command.Output()
	if err != nil {
		return problem.String(), err
	}
	return string(out), nil
}

// That is how tools such as Argo CD use a chart.
func TestWithNoClusterTheChartClaimsVolumesAndIsAlwaysTheSame(t *testing.T) {
	const nodesDisk = "path: /var/lib/lull/coordinators"
	first, err := render(t)
	if err != nil || strings.Count(first, "volumeClaimTemplates") != 3 || strings.Contains(first, nodesDisk) {
		t.Errorf("the coordinators lack their claims: %v\n%.500s", err, first)
	}
	if second, _ := render(t); second != first {
		t.Error("a second rendering differs")
	}
	if out, err := render(t, "--set=storage.nodeDisk=true"); err != nil || strings.Count(out, nodesDisk) != 3 {
		t.Errorf("the coordinators do not get the nodes' disks when told to: %v\n%.500s", err, out)
	}
}

// kubectl knows nothing of Helm's hooks, or of the release's namespace.
func TestARenderingCanBeAppliedAsItIs(t *testing.T) {
	out, err := render(t)
	if err != nil {
		t.Fatalf("%v:\n%.500s", err, out)
	}
	clusterWide := []string{"ClusterRole", "ClusterRoleBinding", "CustomResourceDefinition", "MutatingWebhookConfiguration", "ValidatingAdmissionPolicy", "ValidatingAdmissionPolicyBinding"}
	for document := range strings.SplitSeq(out, "\n---\n") {
		var object meta.PartialObjectMetadata
		must.Succeed(t, yaml.Unmarshal([]byte(document), &object))
		if object.Annotations["helm.sh/hook"] != "" {
			t.Errorf("the %s %s would run at once", object.Kind, object.Name)
		}
		if object.Kind != "" && (object.Namespace == "lull") == slices.Contains(clusterWide, object.Kind) {
			t.Errorf("the %s %s has the namespace %q", object.Kind, object.Name, object.Namespace)
		}
	}
	if out, err := renderUpgrade(t, "abc", "", "image=lull:new"); err != nil || !strings.Contains(out, "helm.sh/hook: pre-delete") {
		t.Errorf("a release of Helm's own lacks the hook that uninstalls it: %v\n%.500s", err, out)
	}
}

func TestAnUpgradeKeepsTheWebhooksCertificate(t *testing.T) {
	out, err := renderUpgrade(t, "abc", "", "image=lull:new")
	if hooks := strings.Count(out, "clientConfig:"); err != nil || hooks == 0 || strings.Count(out, "caBundle: c2l4dGg=") != hooks || !strings.Contains(out, `"tls.key":"a2V5"`) {
		t.Errorf("the certificate is not carried over: %v\n%.500s", err, out)
	}
}

func TestTheChartKeepsTheCoordinatorsState(t *testing.T) {
	for _, test := range []struct {
		installed, values string
		refused           bool
		says              string
		times             int
	}{
		{"abc", "coordinators=1", true, "cannot be changed", 1},
		{"a", "coordinators=3", true, "cannot be changed", 1},
		{"a", "nodeSelector.pool=new", true, "on the disk of home", 1},
		{"a", "nodeSelector.pool=old", false, "minAvailable: 1", 1},
		{"abc", "coordinators=3,nodeSelector.pool=new", false, "type: OnDelete", 3},
	} {
		out, err := renderUpgrade(t, test.installed, "", test.values)
		if (err != nil) != test.refused || strings.Count(out, test.says) != test.times {
			t.Errorf("want %+v, and got %v:\n%.500s", test, err, out)
		}
	}
}

func TestTheChartReplacesNoAgentWhileALoneCoordinatorMustWait(t *testing.T) {
	const cordoned, tainted = `"unschedulable": true`, `"taints": [{"key": "retiring", "value": "soon", "effect": "NoSchedule"}]`
	for _, test := range []struct {
		installed, node, values string
		refused                 bool
	}{
		{"a", cordoned, "image=lull:new", true},
		{"a", tainted, "image=lull:new,tolerations[0].key=retiring,tolerations[0].value=late,tolerations[1].operator=Exists,tolerations[1].effect=NoExecute", true},
		{"a", tainted, "image=lull:new,tolerations[0].key=retiring,tolerations[0].value=soon", false},
		{"a", cordoned, "image=lull:dev", false},
	} {
		out, err := renderUpgrade(t, test.installed, test.node, test.values)
		if (err != nil) != test.refused || strings.Contains(out, "keeps new pods away") != test.refused {
			t.Errorf("want %+v, and got %v:\n%.500s", test, err, out)
		}
	}
}

func TestTheChartReplacesNoAgentWhileThreeCoordinatorsHaveNoNode(t *testing.T) {
	out, err := renderUpgrade(t, "abc", `"unschedulable": true`, "image=lull:new")
	var showed error
	if err == nil {
		showed = errors.New("the agents get the new image, though no node takes a coordinator's new pod")
	} else if !strings.Contains(out, "execution error") { // which is how Helm reports the chart's own refusal
		t.Fatalf("%v:\n%.500s", err, out)
	}
	knownbug.Expect(t, "waiting-upgrade-strands-agent", showed)
}
