package webhook

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"lull.example/lull/internal/kube"
)

const (
	helperVolume = "lull-pod"
	notesVolume  = "lull-notes"
	// gateUser is any user but root, for a pod that names none.
	gateUser = 65532
)

// An Enroller makes the changes to a pod that the node's plugin cannot.
type Enroller struct {
	Key   kube.Key
	Image string // lull's own
	// LongestPause is added to each pod's grace period, which kubelet counts in real time.
	LongestPause time.Duration
	// OwnerOfJob returns the controller of a Job, or nil.
	OwnerOfJob func(namespace, job string) (*meta.OwnerReference, error)
}

// WhyNot returns why a pod of an enrolled namespace is left as it is, or "".
func WhyNot(pod *core.Pod) string {
	switch {
	case pod.Labels[kube.EnrolLabel] == "false":
		return "it has opted out, with the label " + kube.EnrolLabel + "=false"
	case pod.Annotations[core.MirrorPodAnnotationKey] != "":
		return "it is a static pod"
	case pod.Spec.OS != nil && pod.Spec.OS.Name != core.Linux, pod.Spec.NodeSelector[core.LabelOSStable] == string(core.Windows):
		return "it does not run on Linux"
	case pod.Spec.RuntimeClassName != nil && pod.Labels[kube.EnrolLabel] != "true":
		return "its runtime class " + *pod.Spec.RuntimeClassName + " may have a kernel of its own; if it uses the node's, label the pod " + kube.EnrolLabel + "=true"
	}
	return ""
}

// IsSkipped reports whether a pod's annotation leaves one of its containers out.
func IsSkipped(pod *core.Pod, container string) bool {
	return slices.Contains(strings.Fields(strings.ReplaceAll(pod.Annotations[kube.SkipAnnotation], ",", " ")), container)
}

// IsPrepared reports whether Enrol has changed a container.
func IsPrepared(c core.Container) bool {
	return slices.ContainsFunc(c.VolumeMounts, func(m core.VolumeMount) bool { return m.MountPath == kube.HelperDir })
}

// Enrol prepares a pod. A second call changes only the containers that other webhooks have added since the first.
func (e Enroller) Enrol(namespace string, pod *core.Pod) error {
	if WhyNot(pod) != "" || len(pod.Spec.Containers) == 0 { // the API server refuses the latter
		return nil
	}
	group, err := e.groupOf(namespace, pod)
	if err != nil {
		return err
	}
	spec := &pod.Spec
	annotate := func(name, value string) {
		meta.SetMetaDataAnnotation(&pod.ObjectMeta, name, cmp.Or(pod.Annotations[name], value))
	}
	annotate(kube.GroupAnnotation, group)
	annotate(kube.MainAnnotation, cmp.Or(pod.Annotations["kubectl.kubernetes.io/default-container"], spec.Containers[0].Name))
	pod.Annotations[kube.ProofAnnotation] = e.Key.Proof(namespace, pod.Annotations[kube.GroupAnnotation])

	at := slices.IndexFunc(spec.InitContainers, func(c core.Container) bool { return c.Name == kube.GateContainer })
	gate := e.gate(pod)
	const evictable = "cluster-autoscaler.kubernetes.io/safe-to-evict-local-volumes" // or a volume would pin the pod's node
	for _, volume := range []string{helperVolume, notesVolume} {
		if !slices.ContainsFunc(spec.Volumes, func(v core.Volume) bool { return v.Name == volume }) {
			spec.Volumes = append(spec.Volumes, core.Volume{Name: volume, VolumeSource: core.VolumeSource{EmptyDir: &core.EmptyDirVolumeSource{}}})
			pod.Annotations[evictable] = strings.TrimPrefix(pod.Annotations[evictable]+","+volume, ",")
		}
	}
	if at < 0 {
		e.lengthenGrace(pod)
	} else { // another webhook may have put its container in front
		gate = spec.InitContainers[at]
		spec.InitContainers = slices.Delete(spec.InitContainers, at, at+1)
	}
	turn := countSidecars(pod) // the first sidecar stops last
	for i := range spec.InitContainers {
		if c := &spec.InitContainers[i]; isSidecar(*c) {
			e.prepare(pod, c, turn)
			turn--
		} else if !IsPrepared(*c) && !IsSkipped(pod, c.Name) { // it may have no probes or hooks
			c.VolumeMounts = append(c.VolumeMounts, core.VolumeMount{Name: helperVolume, MountPath: kube.HelperDir, ReadOnly: true})
		}
	}
	for i := range spec.Containers {
		e.prepare(pod, &spec.Containers[i], 0)
	}
	spec.InitContainers = slices.Insert(spec.InitContainers, 0, gate)
	return nil
}

// gate returns an init container that passes the "restricted" level. It has the first container's resources,
// which meets a quota's rules and changes neither the pod's size nor its quality of service.
func (e Enroller) gate(pod *core.Pod) core.Container {
	field := func(name, path string) core.EnvVar {
		return core.EnvVar{Name: name, ValueFrom: &core.EnvVarSource{FieldRef: &core.ObjectFieldSelector{FieldPath: path}}}
	}
	usual := func(all core.ResourceList) core.ResourceList {
		some := core.ResourceList{}
		for _, name := range []core.ResourceName{core.ResourceCPU, core.ResourceMemory, core.ResourceEphemeralStorage} {
			if amount, found := all[name]; found {
				some[name] = amount
			}
		}
		return some
	}
	user := int64(gateUser)
	if own := pod.Spec.SecurityContext; own != nil && own.RunAsUser != nil && *own.RunAsUser != 0 {
		user = *own.RunAsUser
	}
	first := pod.Spec.Containers[0].Resources
	return core.Container{
		Name: kube.GateContainer, Image: e.Image, ImagePullPolicy: core.PullIfNotPresent,
		Command:      []string{"/bin/lull-pod", "gate"},
		Env:          []core.EnvVar{field("POD_IP", "status.podIP"), field("NODE_IP", "status.hostIP")},
		VolumeMounts: []core.VolumeMount{{Name: helperVolume, MountPath: kube.HelperDir}},
		Resources:    withRoomForHelper(pod, core.ResourceRequirements{Limits: usual(first.Limits), Requests: usual(first.Requests)}),
		SecurityContext: &core.SecurityContext{
			RunAsUser: &user, RunAsNonRoot: new(true), ReadOnlyRootFilesystem: new(true), AllowPrivilegeEscalation: new(false),
			Capabilities:   &core.Capabilities{Drop: []core.Capability{"ALL"}},
			SeccompProfile: &core.SeccompProfile{Type: core.SeccompProfileTypeRuntimeDefault},
		},
	}
}

// withRoomForHelper raises a small limit on a pod's disk, since kubelet counts the helper's volume against the larger of the gate's
// limit and the containers' sum. A large one stays, since a LimitRange may allow no more.
func withRoomForHelper(pod *core.Pod, gate core.ResourceRequirements) core.ResourceRequirements {
	const small, helperRoom = 100 << 20, 16 << 20
	var limit int64
	for _, c := range pod.Spec.Containers {
		limit += c.Resources.Limits.StorageEphemeral().Value()
	}
	if 0 < limit && limit < small {
		gate.Limits[core.ResourceEphemeralStorage] = *resource.NewQuantity(limit+helperRoom, resource.BinarySI)
		gate.Requests[core.ResourceEphemeralStorage] = *gate.Requests.StorageEphemeral() // or the limit would be its default
	}
	return gate
}

// prepare gives the helper to a container that lasts. A skipped one needs its hook too, since it has the pod's lengthened grace period.
func (e Enroller) prepare(pod *core.Pod, c *core.Container, turn int) {
	if slices.ContainsFunc(c.VolumeMounts, func(m core.VolumeMount) bool { return m.Name == helperVolume }) {
		return
	}
	dir := kube.SkippedHelperDir
	if !IsSkipped(pod, c.Name) {
		dir = kube.HelperDir
		e.rewriteProbes(pod, c)
		if c.Lifecycle != nil && c.Lifecycle.PostStart != nil {
			c.Lifecycle.PostStart = e.behind([]string{kube.Helper, "start"}, pod, c, c.Lifecycle.PostStart)
		}
	}
	c.VolumeMounts = append(c.VolumeMounts, core.VolumeMount{Name: helperVolume, MountPath: dir, ReadOnly: true}, core.VolumeMount{Name: notesVolume, MountPath: kube.NotesDir})
	e.rewritePreStop(pod, c, path.Join(dir, path.Base(kube.Helper)), turn)
}

// groupOf names the Deployment, CronJob or other workload that made a pod, or else the pod.
func (e Enroller) groupOf(namespace string, pod *core.Pod) (string, error) {
	owner := meta.GetControllerOf(pod)
	switch {
	case pod.Annotations[kube.GroupAnnotation] != "":
		return pod.Annotations[kube.GroupAnnotation], nil
	case owner == nil:
		return cmp.Or(pod.Name, strings.TrimRight(pod.GenerateName, "-")), nil
	case owner.Kind == "ReplicaSet":
		return strings.TrimSuffix(owner.Name, "-"+cmp.Or(pod.Labels["pod-template-hash"], pod.Labels["rollouts-pod-template-hash"])), nil
	case owner.Kind == "Job":
		maker, err := e.OwnerOfJob(namespace, owner.Name)
		if maker != nil && maker.Kind == "CronJob" {
			return maker.Name, nil
		}
		return owner.Name, err
	}
	return owner.Name, nil
}
