package kubernetes_test

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"lull.example/lull/internal/base/knownbug"
)

// barePod is on the first node, and ignores SIGTERM, as a container's first process does by default.
func barePod(namespace, name string, grace int, more string) string {
	return fmt.Sprintf(`{apiVersion: v1, kind: Pod, metadata: {namespace: %s, name: %s, labels: {app: %[2]s}}, spec: {
  nodeName: node1, terminationGracePeriodSeconds: %d, securityContext: {runAsNonRoot: true, runAsUser: 1, seccompProfile: {type: RuntimeDefault}},
  containers: [{name: main, image: busybox, imagePullPolicy: Never, command: [sleep, "9999"],
    securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}, %s}]}}`, namespace, name, grace, more)
}

func (c cluster) startBare(namespace, name string, grace int, more string) {
	c.Helper()
	c.apply(barePod(namespace, name, grace, more))
	c.await(name+" to be ready", func() bool { return isReady(c.pods(namespace, "app="+name)[0]) })
}

// unlessSoon returns a complaint if something that needs a few seconds has not happened in 20.
func unlessSoon(complaint string, done func() bool) error {
	for began := time.Now(); !done(); time.Sleep(250 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			return errors.New(complaint)
		}
	}
	return nil
}

func showKnownBugs(c cluster) {
	const probe = "livenessProbe: {exec: {command: [test, '!', -e, /dev/shm/sick]}, periodSeconds: 1, failureThreshold: 1}"
	hasRestarted := func(name string) func() bool {
		return func() bool { return restarts(c.pods("shop", "app="+name)[0]) > 0 }
	}
	sicken := func(name string) {
		c.kubectl("exec", "--namespace=shop", name, "--", "touch", "/dev/shm/sick")
		c.await("kubelet to stop "+name, func() bool {
			return strings.Contains(c.kubectl("events", "--namespace=shop", "--for=pod/"+name), "Killing")
		})
	}

	c.startBare("shop", "hung", 2, probe)
	_, err := c.tryKubectl(barePod("shop", "hung", 2, probe), "apply", "--filename=-")
	knownbug.Expect(c, "second-apply-of-pod-refused", err)

	c.placeAgents(false)
	sicken("hung")
	knownbug.Expect(c, "hung-container-stays-without-agent", unlessSoon("it outlives its grace period of 2 s", hasRestarted("hung")))
	c.placeAgents(true)
	c.await("the new agent to end the container", hasRestarted("hung"))
	c.kubectl("delete", "pod", "--namespace=shop", "hung")

	c.startBare("shop", "tidy", 1, "lifecycle: {preStop: {exec: {command: [sh, -c, 'sleep 4; echo tidied >/proc/1/fd/1']}}}")
	c.kubectl("delete", "pod", "--namespace=shop", "tidy", "--grace-period=30", "--wait=false")
	knownbug.Expect(c, "longer-grace-period-cut-short", unlessSoon("a hook of 4 s was cut short, though the deletion gave it 30", func() bool {
		return strings.Contains(c.kubectl("logs", "--namespace=shop", "tidy"), "tidied")
	}))
	c.awaitRollouts("shop")

	c.inside("helm", "upgrade", "lull", "deploy/helm/lull", "--namespace=lull", "--reuse-values", "--set=longestPause=1s", "--wait")
	c.awaitRollouts("lull", "deployment/lull-control")
	c.startBare("shop", "saving", 10, probe)
	c.await("stops to be on", func() bool { return stopsAreOn(c.status()) })
	sicken("saving")
	c.pause()
	time.Sleep(longPause)
	var killed error
	if unlessSoon("it waits", hasRestarted("saving")) == nil {
		killed = errors.New("a container that had 10 s to stop was killed in the pause")
	}
	knownbug.Expect(c, "second-pause-kills-deleted-pod", killed)
	c.lull("continue")
	c.kubectl("delete", "pod", "--namespace=shop", "saving")

	c.startBare("other", "forced", 45, "")
	c.kubectl("delete", "pod", "--namespace=other", "forced", "--force")
	c.kubectl("delete", "pod", "--namespace=lull", "--selector=lull.example/part=agent", "--field-selector=spec.nodeName=node1")
	time.Sleep(longPause / 2) // for the new plugin to register
	c.apply(barePod("other", "bystander", 1, ""))
	hasStarted := func() bool { return isReady(c.pods("other", "app=bystander")[0]) }
	knownbug.ExpectSometimes(c, "new-agent-blocks-node", unlessSoon("a pod that is not enrolled waits for the end of a forced one", hasStarted))
	c.await("the node to go on", hasStarted)
	c.awaitRollouts("lull", "daemonset/lull-agent")
	c.await("stops to be on", func() bool { return stopsAreOn(c.status()) })
}
