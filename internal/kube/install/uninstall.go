package install

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"time"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/kube"
)

const (
	// stepTimeout bounds each step, since a part of lull or a node may be down for good.
	stepTimeout = 45 * time.Second
	// hostRoot is where a cleaning pod sees the node's folders.
	hostRoot = "/host"
)

// Uninstall does what must come before Helm deletes the chart's objects. Enrolled pods run on.
// It refuses if they would keep their breakpoints. Any later step that fails is logged, and does not keep lull installed.
func (c Cluster) Uninstall(ctx context.Context, fleet *rpc.Client, image string) error {
	if fleet != nil {
		err := c.disarmPods(ctx, func(ctx context.Context) error { return disarm(ctx, fleet) })
		if err != nil {
			return err
		}
	}
	step := func(what string, do func(context.Context) error) {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		err := do(ctx)
		if err != nil {
			slog.Warn("cannot "+what, "error", err)
		}
	}
	step("stop enrolling pods", func(ctx context.Context) error {
		return c.Client.AdmissionregistrationV1().MutatingWebhookConfigurations().Delete(ctx, "lull", meta.DeleteOptions{})
	})
	if fleet != nil {
		step("free the clock", func(ctx context.Context) error { return awaitFreeClock(ctx, fleet) })
		step("start the pods that have waited", c.awaitGates)
	}
	// Agents go first, since one with no services waits for a coordinator to hear that it leaves.
	step("stop the agents", func(ctx context.Context) error {
		err := c.Client.AppsV1().DaemonSets(c.Namespace).Delete(ctx, "lull-agent", meta.DeleteOptions{})
		return errors.Join(err, c.awaitPods(ctx, "agent"))
	})
	step("stop the coordinators", func(ctx context.Context) error {
		err := c.Client.AppsV1().StatefulSets(c.Namespace).DeleteCollection(ctx, meta.DeleteOptions{}, meta.ListOptions{LabelSelector: kube.PartLabel + "=coordinator"})
		return errors.Join(err, c.awaitPods(ctx, "coordinator"))
	})
	step("clean the nodes", func(ctx context.Context) error { return c.cleanNodes(ctx, image) })
	step("delete the cleaning pods", func(ctx context.Context) error {
		return c.Client.CoreV1().Pods(c.Namespace).DeleteCollection(ctx, *meta.NewDeleteOptions(0), meta.ListOptions{LabelSelector: kube.PartLabel + "=clean"})
	})
	return nil
}

// disarmPods fails if disarm does while an enrolled pod runs.
func (c Cluster) disarmPods(ctx context.Context, disarm func(context.Context) error) error {
	bounded, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	failure := retry(bounded, "clear the breakpoints", func() error { return disarm(bounded) })
	if failure == nil {
		return nil
	}
	pods, err := c.Client.CoreV1().Pods(meta.NamespaceAll).List(ctx, meta.ListOptions{})
	if err != nil {
		return errors.Join(failure, err)
	}
	for _, pod := range pods.Items {
		if pod.Annotations[kube.ProofAnnotation] != "" && pod.Status.Phase == core.PodRunning && pod.DeletionTimestamp == nil {
			return fmt.Errorf("%w. Pods such as %s/%s would keep them. Bring lull's pods back, or take the label %s from each namespace and restart its workloads",
				failure, pod.Namespace, pod.Name, kube.EnrolLabel)
		}
	}
	return nil
}

// disarm clears the breakpoints and ends any pause. An agent that stops leaves its services armed.
func disarm(ctx context.Context, fleet *rpc.Client) error {
	all, err := api.GetBreakpoints.Call(ctx, fleet, api.None{})
	if err != nil {
		return err
	}
	for _, b := range all.Breakpoints {
		_, clearErr := api.Clear.Call(ctx, fleet, api.ClearRequest{ID: b.ID})
		err = errors.Join(err, clearErr)
	}
	status, statusErr := api.GetStatus.Call(ctx, fleet, api.None{})
	if status.State == api.Paused {
		_, statusErr = api.Continue.Call(ctx, fleet, api.ContinueRequest{Force: true})
	}
	for _, fence := range status.Fences { // their rules would outlast the agents
		_, forgetErr := api.Forget.Call(ctx, fleet, api.NameRequest{Name: fence.Host})
		if rpc.CodeOf(forgetErr) != rpc.NotFound { // several may have had that name
			err = errors.Join(err, forgetErr)
		}
	}
	for _, host := range status.Hosts {
		if host.Silent {
			err = errors.Join(err, fmt.Errorf("the agent of %s does not answer", host.Name))
		}
	}
	return errors.Join(err, statusErr)
}

// awaitFreeClock waits, since agents that stopped under the horizon would leave the clock slow for some seconds.
func awaitFreeClock(ctx context.Context, fleet *rpc.Client) error {
	return retry(ctx, "see the clock run freely", func() error {
		status, err := api.GetStatus.Call(ctx, fleet, api.None{})
		if err == nil && (status.Clock.Engaged || status.Clock.Rate < 1) {
			return errors.New("the horizon has yet to be lifted")
		}
		return err
	})
}

// awaitGates waits until no pod waits for its turn, since one whose agent had gone would wait for kube.AbsenceLimit.
func (c Cluster) awaitGates(ctx context.Context) error {
	return retry(ctx, "see the last gate open", func() error {
		pods, err := c.Client.CoreV1().Pods(meta.NamespaceAll).List(ctx, meta.ListOptions{FieldSelector: "status.phase=Pending"})
		if err != nil {
			return err
		}
		for _, pod := range pods.Items {
			if slices.ContainsFunc(pod.Status.InitContainerStatuses, func(c core.ContainerStatus) bool { return c.Name == kube.GateContainer && c.State.Terminated == nil }) {
				return fmt.Errorf("%s/%s waits", pod.Namespace, pod.Name)
			}
		}
		return nil
	})
}

// awaitPods waits until all pods of a part have ended.
func (c Cluster) awaitPods(ctx context.Context, part string) error {
	return retry(ctx, "see the end of the "+part+" pods", func() error {
		pods, err := c.Client.CoreV1().Pods(c.Namespace).List(ctx, meta.ListOptions{LabelSelector: kube.PartLabel + "=" + part})
		if err != nil {
			return err
		}
		for _, pod := range pods.Items {
			if pod.Status.Phase != core.PodSucceeded {
				return fmt.Errorf("%s is %s on %s", pod.Name, pod.Status.Phase, pod.Spec.NodeName)
			}
		}
		return nil
	})
}

// cleanNodes runs CleanNode on each node that may have had an agent, and takes the coordinators' labels away.
func (c Cluster) cleanNodes(ctx context.Context, image string) error {
	nodes, err := c.Client.CoreV1().Nodes().List(ctx, meta.ListOptions{LabelSelector: core.LabelArchStable + "=amd64," + core.LabelOSStable + "=linux"})
	if err != nil {
		return err
	}
	for _, node := range nodes.Items {
		for label := range node.Labels {
			if strings.HasPrefix(label, kube.HomeLabel) {
				err = errors.Join(err, c.moveLabel(ctx, label, ""))
			}
		}
		isReady := func(c core.NodeCondition) bool { return c.Type == core.NodeReady && c.Status == core.ConditionTrue }
		if !slices.ContainsFunc(node.Status.Conditions, isReady) {
			err = errors.Join(err, fmt.Errorf("%s is not ready, and keeps %s", node.Name, kube.StateDir))
			continue
		}
		_, createErr := c.Client.CoreV1().Pods(c.Namespace).Create(ctx, cleaningPod(node.Name, image), meta.CreateOptions{})
		if !apierrors.IsAlreadyExists(createErr) {
			err = errors.Join(err, createErr)
		}
	}
	return errors.Join(err, c.awaitPods(ctx, "clean"))
}

func cleaningPod(node, image string) *core.Pod {
	container := core.Container{Name: "clean", Image: image, ImagePullPolicy: core.PullIfNotPresent, Command: []string{"lull-kube", "clean-node"}}
	spec := core.PodSpec{NodeName: node, RestartPolicy: core.RestartPolicyOnFailure, HostNetwork: true, Tolerations: []core.Toleration{{Operator: core.TolerationOpExists}}}
	for name, dir := range map[string]string{"state": filepath.Dir(kube.StateDir), "shared": filepath.Dir(kube.SharedDir)} {
		spec.Volumes = append(spec.Volumes, core.Volume{Name: name, VolumeSource: core.VolumeSource{HostPath: &core.HostPathVolumeSource{Path: dir}}})
		container.VolumeMounts = append(container.VolumeMounts, core.VolumeMount{Name: name, MountPath: hostRoot + dir})
	}
	spec.Containers = []core.Container{container}
	return &core.Pod{ObjectMeta: meta.ObjectMeta{GenerateName: "lull-clean-", Labels: map[string]string{kube.PartLabel: "clean"}}, Spec: spec}
}
