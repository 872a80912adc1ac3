package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/kube"
)

// A graceTask ends a deleted pod once its own grace period has passed in fleet time. The webhook lengthened that period,
// since kubelet counts real time. Without this task, a program that ignores SIGTERM would live for all of the longer one.
type graceTask struct {
	*controller
	lastRound time.Time
	// spent is the fleet time since each deletion was first seen. A new replica starts afresh, which only lengthens a grace.
	spent map[types.UID]time.Duration
}

func (t *graceTask) round(ctx context.Context) (err error) {
	nodes := t.cache.nodesByName()
	for _, pod := range t.overdue(list[core.Pod](t.cache.pods), t.status.Load(), time.Now()) {
		if nodes[pod.Spec.NodeName] == nil {
			continue
		}
		for _, c := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
			_, id, _ := strings.Cut(c.ContainerID, "://")
			if c.State.Running != nil && id != "" {
				err = errors.Join(err, t.endContainer(ctx, pod.Status.HostIP, id))
			}
		}
	}
	return err
}

func (t *graceTask) endContainer(ctx context.Context, nodeIP, id string) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+net.JoinHostPort(nodeIP, kube.NodePort)+"/end/"+url.PathEscape(id), nil)
	if err != nil {
		return err
	}
	request.Header.Set(kube.WarrantHeader, t.Enroller.Key.Warrant(id))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the node at %s answered %s", nodeIP, response.Status)
	}
	return nil
}

// overdue returns the pods whose own grace period is over. With no status, the fleet runs, since a pause ends with its coordinator.
func (t *graceTask) overdue(pods []*core.Pod, status *api.Status, now time.Time) (overdue []*core.Pod) {
	elapsed := now.Sub(t.lastRound)
	if status != nil && !status.Clock.Learning {
		elapsed = time.Duration(float64(elapsed) * status.Clock.Rate)
	}
	held := status != nil && isHeld(status)
	before := t.spent
	t.spent, t.lastRound = map[types.UID]time.Duration{}, now
	for _, pod := range pods {
		grace, isLengthened := ownGrace(pod)
		if !isLengthened {
			continue
		}
		spent, known := before[pod.UID]
		if known && !held {
			spent += elapsed
		}
		t.spent[pod.UID] = spent
		if spent >= grace+kube.Linger && !held {
			overdue = append(overdue, pod)
		}
	}
	return overdue
}

// ownGrace returns the grace period that a pod asked for, if it is being deleted with the lengthened one.
func ownGrace(pod *core.Pod) (grace time.Duration, isLengthened bool) {
	seconds, err := strconv.ParseInt(pod.Annotations[kube.GraceAnnotation], 10, 32)
	given, usual := pod.DeletionGracePeriodSeconds, pod.Spec.TerminationGracePeriodSeconds
	return time.Duration(seconds) * time.Second, err == nil && given != nil && usual != nil && *given == *usual && *given > seconds
}
