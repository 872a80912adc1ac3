package control

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	core "k8s.io/api/core/v1"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/webhook"
)

// boundDeletions tells each node how much fleet time its deleted pods' containers have at most. A container's hook does that
// more exactly, but an ephemeral container has no hook, and one that is out of memory cannot run it. See the package kube/grace.
// The count starts only once kubelet has begun the stop, since kubelet may get to a pod long after its deletion.
func (c *controller) boundDeletions(ctx context.Context) error {
	deleted := slices.DeleteFunc(list[core.Pod](c.cache.pods), func(pod *core.Pod) bool {
		return pod.DeletionGracePeriodSeconds == nil || *pod.DeletionGracePeriodSeconds == 0 || pod.Annotations[kube.GraceAnnotation] == ""
	})
	stops := list[core.Event](c.cache.stops)
	return askEach(deleted, func(pod *core.Pod) error {
		_, err := c.bound(ctx, pod, func(container core.ContainerStatus) bool {
			if c.cache.isBeingDeleted(pod.Namespace) && !webhook.CountsGrace(pod, container.Name) { // such a namespace takes no events
				return true
			}
			return slices.ContainsFunc(stops, func(e *core.Event) bool { return webhook.BeginsStop(e, pod, container) })
		})
		return err
	})
}

// bound does that for one pod, and returns the fleet time that its node still gives it.
func (c *controller) bound(ctx context.Context, pod *core.Pod, isStopping func(core.ContainerStatus) bool) (longest time.Duration, _ error) {
	needs, isLengthened := timeToStop(pod)
	own, _ := strconv.ParseInt(pod.Annotations[kube.GraceAnnotation], 10, 64)
	if !isLengthened && *pod.DeletionGracePeriodSeconds > own { // a shorter one may be a second deletion's, which kubelet ignores
		needs = kube.KubeletCounts
	}
	for _, container := range statusesOf(pod) {
		id := idOf(container)
		if container.State.Running == nil || id == "" || needs != kube.KubeletCounts && !isStopping(container) {
			continue
		}
		answer, err := askNode(ctx, http.MethodPost, pod.Status.HostIP, "/end/"+url.PathEscape(id)+"/"+needs.String(), c.Enroller.Key.Warrant(id, needs))
		if err != nil {
			return needs, err
		}
		left, _ := time.ParseDuration(answer) // there is none for a container that has ended
		longest = max(longest, left)
	}
	return longest, nil
}

// timeToStop returns the most fleet time that a pod may take to stop, if it is being deleted with the lengthened grace period.
func timeToStop(pod *core.Pod) (needs time.Duration, isLengthened bool) {
	seconds, err := strconv.ParseInt(pod.Annotations[kube.GraceAnnotation], 10, 32)
	given, usual := pod.DeletionGracePeriodSeconds, pod.Spec.TerminationGracePeriodSeconds
	return webhook.TimeToStop(pod, seconds), err == nil && given != nil && usual != nil && *given == *usual && *given > seconds
}

// spareDeletedPods ends a pause in which kubelet would otherwise kill a deleted pod, since pauses have used up what the webhook
// added to its grace period. The stop is kept as a snapshot. Its breakpoint is disabled, or it might stop the fleet again at once.
func (c *controller) spareDeletedPods(ctx context.Context) (err error) {
	status := c.status.Load()
	if status == nil || status.State != api.Paused {
		return nil
	}
	pod := findEndangered(status, list[core.Pod](c.cache.pods), time.Now(), func(pod *core.Pod) time.Duration {
		isStopping := func(core.ContainerStatus) bool { return true } // its event may have expired by now
		left, _ := c.bound(ctx, pod, isStopping)                      // with no answer, it may need its whole period
		return left
	})
	if pod == nil {
		return nil
	}
	slog.Info("ending the pause, since kubelet is about to kill a deleted pod", "namespace", pod.Namespace, "pod", pod.Name)
	if status.Hit != nil && status.Hit.Breakpoint != 0 {
		_, err = api.Change.Call(ctx, c.Fleet, api.ChangeRequest{ID: status.Hit.Breakpoint, Disabled: new(true)})
	}
	keeping, cancel := context.WithTimeout(ctx, kube.RescueTime/2)
	defer cancel()
	_, keepErr := api.Continue.Call(keeping, c.Fleet, api.ContinueRequest{Stop: status.Stop, Force: true, Keep: true})
	if keepErr != nil { // the pod's data matters more than the snapshot
		_, continueErr := api.Continue.Call(ctx, c.Fleet, api.ContinueRequest{Stop: status.Stop, Force: true})
		return errors.Join(err, keepErr, continueErr)
	}
	return err
}

// findEndangered returns a deleted pod with a member, which needs nearly all the real time that kubelet still gives it.
func findEndangered(status *api.Status, pods []*core.Pod, now time.Time, timeLeft func(*core.Pod) time.Duration) *core.Pod {
	members := membersOf(status)
	for _, pod := range pods {
		needs, isLengthened := timeToStop(pod)
		if !isLengthened || pod.DeletionTimestamp.Sub(now) > needs+kube.RescueTime {
			continue
		}
		isMember := func(c core.Container) bool { return members.has(pod, c.Name) }
		if slices.ContainsFunc(slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers), isMember) && pod.DeletionTimestamp.Sub(now) <= timeLeft(pod)+kube.RescueTime {
			return pod
		}
	}
	return nil
}
