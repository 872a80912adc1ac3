package webhook

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	core "k8s.io/api/core/v1"

	"lull.example/lull/internal/kube"
)

func isSidecar(c core.Container) bool {
	return c.RestartPolicy != nil && *c.RestartPolicy == core.ContainerRestartPolicyAlways
}

func countSidecars(pod *core.Pod) (count int) {
	for _, c := range pod.Spec.InitContainers {
		if isSidecar(c) {
			count++
		}
	}
	return count
}

// StopReason is the reason of the event that kubelet records as it begins to stop a container, before the container's hook.
const StopReason = "Killing"

// BeginsStop reports whether an event with StopReason is about the present run of a running container.
func BeginsStop(e *core.Event, pod *core.Pod, c core.ContainerStatus) bool {
	return e.InvolvedObject.UID == pod.UID && strings.HasSuffix(e.InvolvedObject.FieldPath, "{"+c.Name+"}") &&
		e.LastTimestamp.After(c.State.Running.StartedAt.Time)
}

// TimeToStop returns the most fleet time that a pod takes to stop, if hooks use up a grace period of so many seconds.
func TimeToStop(pod *core.Pod, grace int64) time.Duration {
	return kube.Linger + time.Duration(grace)*time.Second + kube.TimeToEnd(0, countSidecars(pod))
}

// lengthened returns the seconds that kubelet is given for a grace period.
func (e Enroller) lengthened(pod *core.Pod, grace int64) *int64 {
	return new(grace + int64((TimeToStop(pod, 0) + e.LongestPause + kube.RescueTime).Seconds()))
}

func (e Enroller) lengthenGrace(pod *core.Pod) {
	grace := *cmp.Or(pod.Spec.TerminationGracePeriodSeconds, new(int64(core.DefaultTerminationGracePeriodSeconds)))
	pod.Annotations[kube.GraceAnnotation] = strconv.FormatInt(grace, 10)
	if grace > 0 { // zero asks for no grace at all
		pod.Spec.TerminationGracePeriodSeconds = e.lengthened(pod, grace)
	}
}

// rewritePreStop has the helper wait out a pause, run the container's own hook, and start the count of its grace period.
func (e Enroller) rewritePreStop(pod *core.Pod, c *core.Container, helper string, turn int) {
	grace, _ := strconv.ParseInt(pod.Annotations[kube.GraceAnnotation], 10, 64) // lengthenGrace wrote it
	if IsSkipped(pod, c.Name) && grace > 0 {
		grace = keepProbesGrace(c, grace)
	}
	command := []string{helper, "stop", "-container=" + c.Name, fmt.Sprintf("-grace=%ds", grace), fmt.Sprint("-turn=", turn)}
	c.Lifecycle = cmp.Or(c.Lifecycle, &core.Lifecycle{})
	c.Lifecycle.PreStop = e.behind(command, pod, c, cmp.Or(c.Lifecycle.PreStop, &core.LifecycleHandler{}))
}

// CountsGrace reports whether a container has the hook of rewritePreStop.
func CountsGrace(pod *core.Pod, container string) bool {
	return slices.ContainsFunc(slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers), func(c core.Container) bool {
		return c.Lifecycle != nil && c.Lifecycle.PreStop != nil && c.Lifecycle.PreStop.Exec != nil &&
			slices.Contains(c.Lifecycle.PreStop.Exec.Command, "-container="+container)
	})
}

// behind returns a hook in which a command of the helper's runs the container's own.
func (e Enroller) behind(command []string, pod *core.Pod, c *core.Container, hook *core.LifecycleHandler) *core.LifecycleHandler {
	if hook.Exec != nil && !IsSkipped(pod, c.Name) {
		group := kube.HookGroup(pod.Annotations)
		command = append(command, "-group="+group, "-permit="+e.Key.Permit(group, group))
	}
	if hook.Sleep != nil {
		command = append(command, "sleep", fmt.Sprint(hook.Sleep.Seconds))
	} else {
		command = append(command, describe(c, core.ProbeHandler{Exec: hook.Exec, HTTPGet: hook.HTTPGet})...)
	}
	return &core.LifecycleHandler{Exec: &core.ExecAction{Command: command}}
}

// keepProbesGrace has kubelet count the usual periods after a skipped container's failed probe.
// It returns the longest, since that container's hook does not know why it runs.
func keepProbesGrace(c *core.Container, podGrace int64) (longest int64) {
	longest = podGrace
	for _, probe := range []*core.Probe{c.StartupProbe, c.LivenessProbe} {
		if probe != nil {
			probe.TerminationGracePeriodSeconds = cmp.Or(probe.TerminationGracePeriodSeconds, &podGrace)
			longest = max(longest, *probe.TerminationGracePeriodSeconds)
		}
	}
	return longest
}
