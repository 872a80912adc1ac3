// Package kubernetes_test installs lull on a real cluster, which scripts/kubernetes starts, and uses it as the manual says.
package kubernetes_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

var onCluster = flag.Bool("cluster", false, "run the tests on the cluster that scripts/cluster has started")

// eventTimeout is how long a test waits for something that must happen. It is over kube.AbsenceLimit.
const eventTimeout = 4 * time.Minute

var repository = must.Get(filepath.Abs("../.."))

// A cluster is the running one, as its administrator's laptop sees it.
type cluster struct {
	*testing.T
	dir string   // has the lull command
	env []string // of each command
}

func needCluster(t *testing.T) {
	if !*onCluster {
		t.Skip("it needs a Kubernetes cluster; scripts/kubernetes starts one, and runs it")
	}
}

// connect builds the lull command, and installs nothing.
func connect(t *testing.T) cluster {
	needCluster(t)
	dir := t.TempDir()
	c := cluster{T: t, dir: dir, env: []string{"LULL_HOME=" + dir + "/home", "CGO_ENABLED=0"}}
	c.run("go", "build", "-trimpath", "-o", dir, "./cmd/lull")
	return c
}

// loadLull builds lull's image from a source tree, and gives it to every node.
func (c cluster) loadLull(source, name string) {
	c.Helper()
	archive := filepath.Join(c.dir, strings.ReplaceAll(name, ":", "-")+".tar")
	c.run(source+"/scripts/image", archive, name)
	c.run("scripts/cluster", "load", archive)
}

// install builds lull's image, installs the chart, and logs in.
func (c cluster) install(values ...string) {
	c.loadLull(repository, "lull:dev")
	c.inside(slices.Concat([]string{"helm", "upgrade", "--install", "lull", "deploy/helm/lull", "--namespace=lull", "--create-namespace", "--wait"}, values)...)
	c.lull("login", "--kubernetes")
	c.expectNoRestarts("lull")
}

// step runs a subtest. Each builds on those before it, so the first failure ends the test.
func (c cluster) step(name string, test func(cluster)) {
	passed := c.Run(name, func(t *testing.T) { test(cluster{T: t, dir: c.dir, env: c.env}) })
	if !passed {
		c.Log(c.kubectl("get", "pods", "--all-namespaces", "--output=wide"))
		c.FailNow()
	}
}

func (c cluster) with(env ...string) cluster {
	c.env = slices.Concat(c.env, env)
	return c
}

func (c cluster) command(args ...string) *exec.Cmd {
	command := exec.Command(args[0], args[1:]...)
	command.Dir, command.Env = repository, append(os.Environ(), c.env...)
	return command
}

// try returns a command's output. Its error has what the command complained of.
func (c cluster) try(input string, args ...string) (string, error) {
	command := c.command(args...)
	var complaint bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &complaint
	out, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", strings.Join(args, " "), err, &complaint, out)
	}
	return string(out), err
}

func (c cluster) check(out string, err error) string {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
	return out
}

func (c cluster) run(args ...string) string {
	c.Helper()
	return c.check(c.try("", args...))
}

// onNetwork puts a command on the cluster's network. KUBECONFIG is the administrator's, unless the test has set USER_KUBECONFIG.
func onNetwork(args ...string) []string {
	return slices.Concat([]string{"scripts/cluster", "run", "sh", "-c", `KUBECONFIG=${USER_KUBECONFIG:-$KUBECONFIG} exec "$@"`, "sh"}, args)
}

func (c cluster) inside(args ...string) {
	c.Helper()
	c.run(onNetwork(args...)...)
}

func (c cluster) tryKubectl(input string, args ...string) (string, error) {
	return c.try(input, onNetwork(append([]string{"kubectl"}, args...)...)...)
}

func (c cluster) kubectl(args ...string) string {
	c.Helper()
	return c.check(c.tryKubectl("", args...))
}

func (c cluster) apply(manifests string) {
	c.Helper()
	c.check(c.tryKubectl(manifests, "apply", "--filename=-"))
}

func (c cluster) tryLull(args ...string) (string, error) {
	return c.try("", onNetwork(append([]string{c.dir + "/lull"}, args...)...)...)
}

func (c cluster) lull(args ...string) string {
	c.Helper()
	return c.check(c.tryLull(args...))
}

func decode[T any](c cluster, text string) (value T) {
	c.Helper()
	err := json.Unmarshal([]byte(text), &value)
	if err != nil {
		c.Fatalf("%v in %s", err, text)
	}
	return value
}

// status is empty while no coordinator answers.
func (c cluster) status() api.Status {
	out, err := c.tryLull("status", "--json")
	if err != nil {
		return api.Status{}
	}
	return decode[api.Status](c, out)
}

// stopsAreOn reports whether a coordinator answers, and could stop the fleet.
func stopsAreOn(s api.Status) bool { return s.State != "" && s.Clock.StopsOff == "" }

// whyOutside returns the reason that the status gives for an outsider whose name has a text.
func (c cluster) whyOutside(name string) string {
	for _, o := range c.status().Outside {
		if strings.Contains(o.Name, name) {
			return o.Reason
		}
	}
	return ""
}

func (c cluster) isMember(name string) bool {
	return slices.ContainsFunc(c.status().Processes, func(p api.Process) bool { return p.Name == name })
}

func (c cluster) pods(namespace string, selector ...string) []core.Pod {
	c.Helper()
	return decode[core.PodList](c, c.kubectl("get", "pods", "--namespace", namespace, "--selector", strings.Join(selector, ","), "--output=json")).Items
}

func isReady(pod core.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(c core.PodCondition) bool { return c.Type == core.PodReady && c.Status == core.ConditionTrue })
}

func restarts(pod core.Pod) (count int32) {
	for _, c := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
		count += c.RestartCount
	}
	return count
}

func (c cluster) expectNoRestarts(namespace string) {
	c.Helper()
	for _, pod := range c.pods(namespace) {
		if restarts(pod) > 0 {
			c.Errorf("%s has restarted:\n%s", pod.Name, c.kubectl("events", "--namespace", namespace, "--for=pod/"+pod.Name))
		}
	}
}

// awaitRollouts waits until workloads have only their newest pods, all ready.
func (c cluster) awaitRollouts(namespace string, workloads ...string) {
	c.Helper()
	for _, workload := range workloads {
		if !strings.HasPrefix(workload, "statefulset") {
			c.kubectl("rollout", "status", "--namespace", namespace, "--timeout", eventTimeout.String(), workload)
			continue
		}
		c.await(workload+" to be rolled out", func() bool { // kubectl cannot follow the coordinators, which the controller replaces
			set := decode[apps.StatefulSet](c, c.kubectl("get", "--namespace", namespace, "--output=json", workload))
			want, got := *set.Spec.Replicas, set.Status
			return got.ObservedGeneration == set.Generation && got.Replicas == want && got.UpdatedReplicas == want && got.ReadyReplicas == want
		})
	}
	c.await("deleted pods to end", func() bool {
		return !slices.ContainsFunc(c.pods(namespace), func(pod core.Pod) bool { return pod.DeletionTimestamp != nil })
	})
}

func (c cluster) await(what string, done func() bool) {
	c.Helper()
	for began := time.Now(); !done(); time.Sleep(250 * time.Millisecond) {
		if time.Since(began) > eventTimeout {
			status, err := c.tryLull("status")
			c.Fatalf("gave up waiting for %s\n%s%v", what, status, err)
		}
	}
}

// loadImage gives every node an image of a folder, whose user is not root.
func (c cluster) loadImage(name, dir string, entrypoint ...string) {
	c.Helper()
	archive := filepath.Join(c.dir, name+".tar")
	c.with("IMAGE_USER=65532").run(slices.Concat([]string{"sh", "-c", `scripts/cluster image "$@" >"$0"`, archive, name, dir}, entrypoint)...)
	c.run("scripts/cluster", "load", archive)
}

// startDrain returns a function that waits for the drain's end.
func (c cluster) startDrain(node string) (wait func()) {
	done := make(chan error, 1)
	go func() {
		_, err := c.tryKubectl("", "drain", node, "--ignore-daemonsets", "--delete-emptydir-data", "--timeout=20m")
		done <- err
	}()
	return func() {
		c.Helper()
		c.check("", <-done)
		c.kubectl("uncordon", node)
	}
}

// destroyNode cuts a node's power, and deletes its Node as a cloud's controller would.
func (c cluster) destroyNode(node string) {
	c.Helper()
	c.run("scripts/cluster", "destroy-node", strings.TrimPrefix(node, "node"))
	c.kubectl("delete", "node", node)
}

func (c cluster) addNode() string {
	c.Helper()
	return "node" + strings.TrimSpace(c.run("scripts/cluster", "add-node"))
}
