// Package webhook is the API server's part in enrolment. It prepares new pods, and holds evictions back in a pause.
// It gives out no ticket: a pod's proof is worth nothing outside the enrolled namespace that it names.
package webhook

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"gomodules.xyz/jsonpatch/v2"
	admission "k8s.io/api/admission/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// maxReview is over twice the largest object that the API server takes.
const maxReview = 8 << 20

const checkedAnnotation = "lull.example/checked"

// Handler serves the webhooks. Anyone in the cluster can call it, so it asks isEnrolled about each pod's namespace.
func Handler(enroller Enroller, isEnrolled func(namespace string) bool, mustWait func(namespace, pod string) (bool, error)) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /ready", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("POST /pods", reviewer(func(request *admission.AdmissionRequest, response *admission.AdmissionResponse) (err error) {
		if isEnrolled(request.Namespace) {
			response.PatchType = new(admission.PatchTypeJSONPatch)
			response.Patch, err = enroller.patch(request.Namespace, request.Object.Raw)
		}
		return err
	}))
	// A drain tries again after this answer, as it does for a disruption budget.
	mux.Handle("POST /evictions", reviewer(func(request *admission.AdmissionRequest, response *admission.AdmissionResponse) error {
		waits, err := mustWait(request.Namespace, request.Name)
		if waits {
			response.Allowed = false
			response.Result = &meta.Status{Code: http.StatusTooManyRequests, Reason: meta.StatusReasonTooManyRequests, Message: "lull has paused the fleet; see `lull status`"}
			return nil
		}
		if err == nil {
			response.PatchType = new(admission.PatchTypeJSONPatch)
			response.Patch, err = markChecked(request.Object.Raw)
		}
		return err
	}))
	return mux
}

// markChecked annotates an eviction. Until that is done, the chart has the API server ask one replica after another.
func markChecked(eviction []byte) ([]byte, error) {
	var object meta.PartialObjectMetadata
	err := json.Unmarshal(eviction, &object)
	if err != nil {
		return nil, fmt.Errorf("that is not an eviction: %w", err)
	}
	meta.SetMetaDataAnnotation(&object.ObjectMeta, checkedAnnotation, "true")
	return json.Marshal([]jsonpatch.Operation{jsonpatch.NewOperation("add", "/metadata/annotations", object.Annotations)})
}

// patch compares two encodings of the typed pod, so it leaves alone the fields that a newer Kubernetes has.
func (e Enroller) patch(namespace string, object []byte) ([]byte, error) {
	var pod core.Pod
	err := json.Unmarshal(object, &pod)
	if err != nil {
		return nil, fmt.Errorf("that is not a pod: %w", err)
	}
	enrolled := pod.DeepCopy()
	err = e.Enrol(namespace, enrolled)
	if err != nil {
		return nil, err
	}
	changes := []jsonpatch.Operation{}
	// The gate goes in by itself. A comparison would move each other init container's known fields down by one.
	if len(pod.Spec.InitContainers) > 0 && len(enrolled.Spec.InitContainers) > 0 && pod.Spec.InitContainers[0].Name != enrolled.Spec.InitContainers[0].Name {
		changes = moveGateFirst(&pod, enrolled.Spec.InitContainers[0])
	}
	before, beforeErr := json.Marshal(&pod)
	after, afterErr := json.Marshal(enrolled)
	rest, err := jsonpatch.CreatePatch(before, after)
	if err = errors.Join(beforeErr, afterErr, err); err != nil {
		return nil, err
	}
	return json.Marshal(append(changes, rest...))
}

// moveGateFirst makes gate a pod's first init container, and returns the operations that do the same.
func moveGateFirst(pod *core.Pod, gate core.Container) (changes []jsonpatch.Operation) {
	containers := []core.Container{gate}
	for i, c := range pod.Spec.InitContainers {
		if c.Name == gate.Name {
			changes = append(changes, jsonpatch.NewOperation("remove", fmt.Sprint("/spec/initContainers/", i), nil))
		} else {
			containers = append(containers, c)
		}
	}
	pod.Spec.InitContainers = containers
	return append(changes, jsonpatch.NewOperation("add", "/spec/initContainers/0", gate))
}

// A reviewer changes a response that allows the request as it is.
type reviewer func(*admission.AdmissionRequest, *admission.AdmissionResponse) error

func (review reviewer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var asked admission.AdmissionReview
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxReview)).Decode(&asked)
	if err != nil || asked.Request == nil {
		http.Error(w, fmt.Sprintf("the request is not an AdmissionReview of at most %d bytes", maxReview), http.StatusBadRequest)
		return
	}
	response := &admission.AdmissionResponse{UID: asked.Request.UID, Allowed: true}
	err = review(asked.Request, response)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(admission.AdmissionReview{TypeMeta: asked.TypeMeta, Response: response}) // the caller may have gone
}
