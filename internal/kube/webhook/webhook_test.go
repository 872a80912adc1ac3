package webhook

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	patching "gopkg.in/evanphx/json-patch.v4"
	admission "k8s.io/api/admission/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"sigs.k8s.io/yaml"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube"
)

var enroller = Enroller{Key: "key", Image: "lull:dev", LongestPause: 10 * time.Minute, OwnerOfJob: func(_, job string) (*meta.OwnerReference, error) {
	return map[string]*meta.OwnerReference{"report-29123456": {Kind: "CronJob", Name: "report"}}[job], nil
}}

const samplePod = `
metadata:
  generateName: api-5d8f7c-
  labels: {pod-template-hash: 5d8f7c}
  annotations: {lull.example/skip: "logs, other"}
  ownerReferences: [{kind: ReplicaSet, name: api-5d8f7c, controller: true}]
spec:
  terminationGracePeriodSeconds: 20
  initContainers:
    - {name: migrate, image: db, futureField: kept}
  containers:
    - name: web
      image: api
      ports: [{name: http, containerPort: 8080}]
      resources: {limits: {memory: 1Gi, example.com/gpu: 1}}
      livenessProbe: {httpGet: {port: http, path: "/$(X)", httpHeaders: [{name: Key, value: $$v}]}, timeoutSeconds: 3}
      readinessProbe: {exec: {command: [check, $(X)]}}
      lifecycle: {preStop: {sleep: {seconds: 4}}}
    - {name: logs, image: logs, livenessProbe: {tcpSocket: {port: 1}}}
`

func post(path string, body []byte, paused bool) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler := Handler(enroller, func(namespace string) bool { return namespace == "shop" }, func(string, string) (bool, error) { return paused, nil })
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, path, bytes.NewReader(body)))
	return recorder
}

func review(t *testing.T, path, namespace string, object []byte, paused bool) *admission.AdmissionResponse {
	asked := admission.AdmissionReview{Request: &admission.AdmissionRequest{Namespace: namespace, Object: runtime.RawExtension{Raw: object}}}
	var answer admission.AdmissionReview
	must.Succeed(t, json.Unmarshal(post(path, must.Get(json.Marshal(asked)), paused).Body.Bytes(), &answer))
	return answer.Response
}

// admit applies the webhook's patch, as the API server does.
func admit(t *testing.T, namespace string, object []byte) (patched []byte, pod core.Pod) {
	patched = object
	if patch := review(t, "/pods", namespace, object, false).Patch; patch != nil {
		patched = must.Get(must.Get(patching.DecodePatch(patch)).Apply(object))
	}
	must.Succeed(t, json.Unmarshal(patched, &pod))
	return patched, pod
}

func sample() []byte { return must.Get(yaml.YAMLToJSON([]byte(samplePod))) }

func TestAPodIsPrepared(t *testing.T) {
	patched, pod := admit(t, "shop", sample())
	web, logs, gate := pod.Spec.Containers[0], pod.Spec.Containers[1], pod.Spec.InitContainers[0]
	var fields struct {
		Spec struct{ InitContainers []map[string]any }
	}
	must.Succeed(t, json.Unmarshal(patched, &fields))
	group, name := kube.Member("api-1", pod.Annotations, "migrate")
	for what, pair := range map[string][2]any{
		"group":               {pod.Annotations[kube.GroupAnnotation], "api"},
		"proof":               {pod.Annotations[kube.ProofAnnotation], enroller.Key.Proof("shop", "api")},
		"other member":        {group + " " + name, "api-migrate api-1-migrate"},
		"gate":                {gate.Name, kube.GateContainer},
		"gate's limits":       {len(gate.Resources.Limits), 1},
		"unknown field":       {fields.Spec.InitContainers[1]["futureField"], "kept"},
		"init's hook":         {pod.Spec.InitContainers[1].Lifecycle == nil, true},
		"grace":               {*pod.Spec.TerminationGracePeriodSeconds, int64(635)},
		"liveness's grace":    {web.LivenessProbe.TerminationGracePeriodSeconds == nil, true}, // so it is the pod's
		"liveness":            {web.LivenessProbe.Exec.Command[1:], []string{"probe", "-container=web", "-kind=liveness", "-timeout=3s", "-period=10s", "http", "", "8080", "/$$(X)", "Key", "$$$$v"}},
		"readiness":           {web.ReadinessProbe.Exec.Command[1:], strings.Fields("probe -container=web -kind=readiness -timeout=1s -period=10s exec check $(X)")},
		"preStop":             {web.Lifecycle.PreStop.Exec.Command[1:], strings.Fields("stop -container=web -grace=20s -turn=0 sleep 4")},
		"skipped":             {IsPrepared(logs) || logs.LivenessProbe.Exec != nil, false},
		"skipped one's grace": {logs.Lifecycle.PreStop.Exec.Command, strings.Fields("/.lull-stop/lull-pod stop -container=logs -grace=20s -turn=0")},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%s: got %#v, want %#v", what, pair[0], pair[1])
		}
	}
}

func TestSidecarsAndProbesKeepTheirOwnGracePeriods(t *testing.T) {
	_, pod := admit(t, "shop", must.Get(yaml.YAMLToJSON([]byte(`
metadata: {name: job}
spec:
  initContainers: [{name: first, restartPolicy: Always}, {name: second, restartPolicy: Always, lifecycle: {preStop: {httpGet: {port: 80, path: "/$(X)$$"}}}}]
  containers: [{name: work, livenessProbe: {tcpSocket: {port: 80}, terminationGracePeriodSeconds: 7, initialDelaySeconds: 9}}]`))))
	command := func(c core.Container) string { return strings.Join(c.Lifecycle.PreStop.Exec.Command[3:], " ") }
	if first, second := command(pod.Spec.InitContainers[1]), command(pod.Spec.InitContainers[2]); first != "-grace=30s -turn=2" || second != "-grace=30s -turn=1 http  80 /$(X)$$" {
		t.Errorf("the sidecars' hooks are %q and %q", first, second)
	}
	if probe := pod.Spec.Containers[0].LivenessProbe; *probe.TerminationGracePeriodSeconds < 607 || probe.InitialDelaySeconds > 0 ||
		!strings.Contains(strings.Join(probe.Exec.Command, " "), "-delay=9s -threshold=3 -grace=7s") {
		t.Errorf("the probe is %v", probe)
	}
}

func TestKubeletCountsTheGracePeriodsOfASkippedContainersProbes(t *testing.T) {
	object := bytes.Replace(sample(), []byte(`"name":"logs"`), []byte(`"name":"logs","startupProbe":{"terminationGracePeriodSeconds":60}`), 1)
	_, pod := admit(t, "shop", object)
	logs := pod.Spec.Containers[1]
	periods := []*int64{logs.StartupProbe.TerminationGracePeriodSeconds, logs.LivenessProbe.TerminationGracePeriodSeconds}
	if !reflect.DeepEqual(periods, []*int64{new(int64(60)), new(int64(20))}) || !slices.Contains(logs.Lifecycle.PreStop.Exec.Command, "-grace=60s") {
		t.Errorf("the container is %v", logs)
	}
}

func TestASecondCallPreparesOnlyWhatWasAdded(t *testing.T) {
	patched, first := admit(t, "shop", sample())
	if _, second := admit(t, "shop", patched); !reflect.DeepEqual(first, second) {
		t.Errorf("a second call changed\n%v\nto\n%v", first, second)
	}
	first.Spec.InitContainers = slices.Insert(first.Spec.InitContainers, 0, core.Container{Name: "mesh-init"})
	first.Spec.Containers = slices.Insert(first.Spec.Containers, 0, core.Container{Name: "mesh"})
	_, pod := admit(t, "shop", must.Get(json.Marshal(first)))
	inits := pod.Spec.InitContainers
	if len(inits) != 3 || inits[0].Name != kube.GateContainer || !IsPrepared(inits[1]) || !IsPrepared(pod.Spec.Containers[0]) || pod.Annotations[kube.MainAnnotation] != "web" {
		t.Errorf("with a sidecar, the pod became %v", pod)
	}
}

func TestSomePodsAreLeftAlone(t *testing.T) {
	for _, test := range []struct{ namespace, from, to string }{
		{"other", "", ""},
		{"shop", `"labels":{`, `"labels":{"lull.example/enrol":"false",`},
		{"shop", `"spec":{`, `"spec":{"os":{"name":"windows"},`},
		{"shop", `"spec":{`, `"spec":{"runtimeClassName":"gvisor",`},
	} {
		object := []byte(strings.Replace(string(sample()), test.from, test.to, 1))
		if patched, _ := admit(t, test.namespace, object); !patching.Equal(patched, object) {
			t.Errorf("%+v became %s", test, patched)
		}
	}
}

func TestGroupsAreNamedAfterWorkloads(t *testing.T) {
	for owner, want := range map[[2]string]string{
		{"ReplicaSet", "api-abc"}: "api", {"ReplicaSet", "bare"}: "bare", {"StatefulSet", "db-2"}: "db-2",
		{"Job", "report-29123456"}: "report", {"Job", "once-2"}: "once-2", {"Job", "backfill-20270109"}: "backfill-20270109",
	} {
		pod := core.Pod{ObjectMeta: meta.ObjectMeta{
			Labels: map[string]string{"pod-template-hash": "abc"}, OwnerReferences: []meta.OwnerReference{{Kind: owner[0], Name: owner[1], Controller: new(true)}},
		}}
		if got := must.Get(enroller.groupOf("shop", &pod)); got != want {
			t.Errorf("a pod of %v is in %q", owner, got)
		}
	}
}

func TestEvictionsWaitForAPause(t *testing.T) {
	eviction := []byte(`{"metadata":{"name":"api-1"}}`)
	if response := review(t, "/evictions", "shop", eviction, false); !response.Allowed || !bytes.Contains(response.Patch, []byte(checkedAnnotation)) {
		t.Errorf("with no pause the answer is %v", response)
	}
	answer, cutOff := httptest.NewRecorder(), func(string, string) (bool, error) { return false, io.EOF }
	Handler(enroller, nil, cutOff).ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/evictions", strings.NewReader(`{"request":{"object":{}}}`)))
	if answer.Code == http.StatusOK {
		t.Errorf("a replica that cannot ask the fleet answers %s, so no other is asked", answer.Body)
	}
	if response := review(t, "/evictions", "shop", eviction, true); response.Allowed || response.Result.Code != http.StatusTooManyRequests {
		t.Errorf("in a pause the answer is %v", response)
	}
}

func FuzzReview(f *testing.F) {
	f.Add(sample())
	f.Add([]byte(`{}`))
	f.Add([]byte(`{"spec":{"initContainers":[{"name":"a"},{"name":"lull-gate"}],"containers":[{"livenessProbe":{}}]}}`))
	f.Fuzz(func(t *testing.T, object []byte) {
		body := slices.Concat([]byte(`{"request":{"namespace":"shop","object":`), object, []byte(`}}`))
		if code := post("/pods", body, false).Code; code != http.StatusOK && code != http.StatusBadRequest {
			t.Errorf("the status is %d", code)
		}
	})
}

func TestAPostStartHookRunsBehindTheHelper(t *testing.T) {
	_, pod := admit(t, "shop", []byte(`{"metadata": {"name": "web"}, "spec": {"containers": [{"name": "web", "lifecycle": {"postStart": {"sleep": {"seconds": 4}}}}]}}`))
	if hook := pod.Spec.Containers[0].Lifecycle.PostStart; hook.Exec == nil || !slices.Equal(hook.Exec.Command, []string{kube.Helper, "start", "sleep", "4"}) {
		t.Errorf("the hook is %v", hook)
	}
}

func TestTheHelperDoesNotUseUpASmallLimitOnDisk(t *testing.T) {
	for limit, want := range map[string]string{"5Mi": "21Mi", "2Gi": "2Gi"} {
		_, pod := admit(t, "shop", []byte(`{"metadata": {"name": "web"}, "spec": {"containers": [{"name": "web", "resources": {"limits": {"ephemeral-storage": "`+limit+`"}}}]}}`))
		if gate := pod.Spec.InitContainers[0].Resources; gate.Limits.StorageEphemeral().String() != want || !gate.Requests.StorageEphemeral().IsZero() {
			t.Errorf("with a limit of %s, the gate has %v", limit, gate)
		}
	}
}
