package kubernetes_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"text/template"
	"time"

	core "k8s.io/api/core/v1"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

const (
	httpProbe = "httpGet: {port: web, path: /healthz}"
	// longPause is over three times any probe's period, the pods' grace and the calls' timeout.
	longPause = 16 * time.Second
)

// A workload is a Deployment of testdata/shop, with a Service. Its fields are YAML.
type workload struct {
	Name                                string
	Replicas                            int
	Env, Labels, Node, Probe, Readiness string
	Command, Memory                     string
	Sidecar                             bool
}

func (c cluster) deploy(namespace string, workloads ...workload) {
	c.Helper()
	var manifests strings.Builder
	err := template.Must(template.ParseFiles("testdata/shop.yaml")).Execute(&manifests, map[string]any{"Namespace": namespace, "Workloads": workloads})
	c.apply(c.check(manifests.String(), err))
}

// start deploys a workload of one pod, and returns that pod once it is ready.
func (c cluster) start(namespace string, w workload) core.Pod {
	c.Helper()
	c.deploy(namespace, w)
	c.kubectl("rollout", "status", "--namespace", namespace, "--timeout", eventTimeout.String(), "deployment/"+w.Name)
	return c.pods(namespace, "app="+w.Name)[0]
}

func (c cluster) remove(workloads ...string) {
	c.Helper()
	c.kubectl(append([]string{"delete", "--namespace=shop", "deployment,service"}, workloads...)...)
	c.awaitRollouts("shop")
}

func (c cluster) ask(pod core.Pod, path string) string {
	c.Helper()
	return c.kubectl("exec", "--namespace", pod.Namespace, pod.Name, "--container=shop", "--", "/shop", "get", path)
}

// expectNoHarm checks that requests are answered now, that none has ever failed, and that no pod has restarted.
func (c cluster) expectNoHarm() {
	c.Helper()
	load := c.pods("shop", "app=load")[0]
	before := c.ask(load, "/answered")
	c.await("a request to be answered", func() bool { return c.ask(load, "/answered") != before })
	log := c.kubectl("logs", "--namespace=shop", load.Name, "--container=shop")
	if strings.Contains(log, "FAILED") {
		c.Errorf("requests have failed:\n%s", log)
	}
	c.expectNoRestarts("shop")
}

func (c cluster) pause() {
	c.Helper()
	c.await("stops to be on", func() bool { return stopsAreOn(c.status()) })
	c.lull("pause")
}

// spareNode returns a node with no pod of the load, whose log is the record, and no coordinator.
func (c cluster) spareNode() string {
	c.Helper()
	taken := slices.Concat(c.pods("shop", "app=load"), c.pods("lull", "lull.example/part=coordinator"))
	for _, host := range c.status().Hosts {
		if !slices.ContainsFunc(taken, func(pod core.Pod) bool { return pod.Spec.NodeName == host.Name }) {
			return host.Name
		}
	}
	c.Fatal("the cluster has no spare node")
	return ""
}

func TestShop(t *testing.T) {
	c := connect(t)
	c.install()
	c.step("a label enrols a namespace", enrolShop)
	c.step("a stack crosses Services", readStack)
	c.step("a snapshot keeps within a pod's memory", takeSnapshots)
	c.step("outsiders are named", nameOutsiders)
	c.step("probes wait out a pause", probeInPause)
	c.step("deletions, rollouts and drains wait out a pause", changeInPause)
	c.step("a pod's own grace and probes still count", keepOwnLimits)
	c.step("a postStart hook joins the fleet", runStartHook)
	c.step("an upgrade keeps the fleet", upgrade)
	c.step("RBAC decides the role", logIn)
	c.step("a pod joins only as itself", guardSocket)
	c.step("a deleted Node leaves the fleet", loseNode)
	c.step("without the webhook", loseWebhook)
	c.step("without the coordinators", loseCoordinators)
	c.step("without the agents", loseAgents)
	c.step("known bugs", showKnownBugs)
	c.step("uninstalling leaves nothing", uninstall)
}

func enrolShop(c cluster) {
	c.run(c.dir+"/lull", "build", "-o", c.dir+"/shop/", "./e2e/kubernetes/testdata/shop")
	c.with("GOARCH=386").run("go", "build", "-trimpath", "-o", c.dir+"/shop/shop32", "./e2e/kubernetes/testdata/shop")
	c.loadImage("shop", c.dir+"/shop", "/shop")
	for _, namespace := range []string{"shop", "other"} {
		c.kubectl("create", "namespace", namespace)
		c.kubectl("label", "namespace", namespace, "pod-security.kubernetes.io/enforce=restricted")
	}
	c.start("shop", workload{Name: "early"})
	c.kubectl("label", "namespace", "shop", "lull.example/enrol=true")
	call := func(variable, service string) string {
		return fmt.Sprintf("{name: %s, value: 'http://%s/order'}", variable, service)
	}
	c.deploy("shop",
		workload{Name: "pricing", Replicas: 2, Probe: "grpc: {port: 8081}"},
		workload{Name: "api", Replicas: 2, Env: call("NEXT", "pricing"), Probe: httpProbe, Sidecar: true},
		workload{Name: "front", Replicas: 2, Env: call("NEXT", "api"), Probe: "httpGet: {port: 8443, scheme: HTTPS, path: /healthz}"},
		workload{Name: "by-tcp", Probe: "tcpSocket: {port: web}"},
		workload{Name: "by-exec", Probe: "exec: {command: [/shop, check]}"},
		workload{Name: "unready", Probe: httpProbe, Readiness: "httpGet: {port: web, path: /missing}"},
	)
	c.awaitRollouts("shop", "deployment/pricing", "deployment/api", "deployment/front", "deployment/by-tcp", "deployment/by-exec")
	c.start("shop", workload{Name: "load", Env: call("LOAD", "front"), Node: c.pods("lull", "lull.example/part=coordinator")[0].Spec.NodeName})
	want := []string{"api", "api-proxy", "by-exec", "by-tcp", "front", "load", "pricing", "unready"}
	c.await(fmt.Sprint("the groups ", want), func() bool {
		var groups []string
		for _, p := range c.status().Processes {
			groups = append(groups, p.Group)
		}
		slices.Sort(groups)
		return slices.Equal(slices.Compact(groups), want)
	})
	c.expectNoHarm()
}

func readStack(c cluster) {
	for _, finding := range decode[api.Diagnosis](c, c.lull("doctor", "--json")).Findings {
		if finding.Level != api.Fine {
			c.Errorf("doctor finds fault: %+v", finding)
		}
	}
	c.lull("break", "pricing", "main.price")
	c.lull("wait", "--timeout", eventTimeout.String())
	var groups []string
	for _, frame := range decode[api.Stack](c, c.lull("stack", "--json")).Frames {
		if frame.Group != "" {
			groups = append(groups, frame.Group)
		}
	}
	if got := slices.Compact(groups); !slices.Equal(got, []string{"pricing", "api", "front", "load"}) {
		c.Errorf("the stack crosses %v", got)
	}
	if got := c.lull("print", "item"); !strings.Contains(got, `"/order"`) {
		c.Errorf("item is %s", got)
	}
	c.lull("clear", "--all")
	c.lull("continue")
	c.expectNoHarm()
}

// A fork of the heavy service would come to take as much memory again, and the kernel would kill the service.
func takeSnapshots(c cluster) {
	snapshot := func(group, location, expression, want string) api.Breakpoint {
		c.Helper()
		b := decode[api.Breakpoint](c, c.lull("break", "--json", group, location, "--snapshot"))
		c.await("a snapshot of "+group, func() bool { return len(c.hits(b.ID)) > 0 })
		if got := c.lull("print", expression, "--hit", fmt.Sprint(c.hits(b.ID)[0].ID)); strings.TrimSpace(got) != want {
			c.Errorf("%s is %s, want %s", expression, got, want)
		}
		return b
	}
	if b := snapshot("pricing", "main.price", "item", `"/order"`); b.Pause {
		c.Errorf("a service with memory to spare was not forked: %+v", b)
	}
	pod := c.start("shop", workload{Name: "heavy", Memory: "128Mi", Env: "{name: HEAVY, value: '1'}", Probe: httpProbe})
	c.await("the pod to join", func() bool { return c.isMember(pod.Name) })
	if !snapshot("heavy", "main.restock", "stock[70<<20]", "7").Pause {
		c.Error("a service with no memory to spare was forked")
	}
	c.lull("snapshot", "--group", "heavy")
	c.lull("clear", "--all")
	c.expectNoHarm()
	c.remove("heavy")
}

func nameOutsiders(c cluster) {
	c.start("shop", workload{Name: "aloof", Labels: `lull.example/enrol: "false"`})
	c.await("both outsiders to be named", func() bool {
		return strings.Contains(c.whyOutside("shop/aloof"), "opted out") && strings.Contains(c.whyOutside("shop/early"), "before its namespace was enrolled")
	})
	c.start("shop", workload{Name: "narrow", Command: "[/shop32]"})
	c.await("the 32-bit program to be named", func() bool { return strings.Contains(c.whyOutside("shop/narrow"), "top of its log") })
	if log := c.kubectl("logs", "--namespace=shop", "deployment/narrow"); !strings.Contains(log, "runs outside the fleet") {
		c.Errorf("its log is %q", log)
	}
	c.remove("aloof", "early", "narrow")
	c.await("nobody to be named", func() bool { return len(c.status().Outside) == 0 })
}

// readiness returns when each pod last became ready or unready.
func (c cluster) readiness() map[string]string {
	changes := map[string]string{}
	for _, pod := range c.pods("shop") {
		for _, condition := range pod.Status.Conditions {
			if condition.Type == core.PodReady {
				changes[pod.Name] = fmt.Sprint(condition.Status, " since ", condition.LastTransitionTime)
			}
		}
	}
	return changes
}

func probeInPause(c cluster) {
	before := fmt.Sprint(c.readiness())
	c.pause()
	time.Sleep(longPause)
	if c.status().State != api.Paused {
		c.Fatal("the pause has ended")
	}
	c.kubectl("delete", "pod", "--namespace=lull", "--selector=lull.example/part=agent", "--field-selector=spec.nodeName="+c.pods("shop", "app=by-exec")[0].Spec.NodeName)
	c.awaitRollouts("lull", "daemonset/lull-agent")
	_, _ = c.tryLull("continue") // the agent's absence may have ended the pause
	c.expectNoHarm()
	if after := fmt.Sprint(c.readiness()); after != before {
		c.Errorf("readiness has changed from\n%s\nto\n%s", before, after)
	}
}

func changeInPause(c cluster) {
	spare := c.spareNode()
	c.pause()
	began := time.Now()
	old := c.readiness()
	c.kubectl("scale", "--namespace=shop", "deployment/pricing", "--replicas=4")
	c.kubectl("rollout", "restart", "--namespace=shop", "deployment/api")
	doomed := slices.DeleteFunc(c.pods("shop", "app=front"), func(pod core.Pod) bool { return pod.Spec.NodeName != spare })
	doomed = append(doomed, c.pods("shop", "app=front")...) // with the drained one, if there is one, so that one pod is left
	c.kubectl("delete", "pod", "--namespace=shop", "--wait=false", doomed[0].Name)
	drained := c.startDrain(spare)
	time.Sleep(longPause - time.Since(began))

	for _, pod := range c.pods("shop") {
		_, isOld := old[pod.Name]
		if isRunning := pod.Status.Phase == core.PodRunning; isRunning != isOld {
			c.Errorf("%s is %s in the pause", pod.Name, pod.Status.Phase)
		}
	}
	for name := range old {
		if !c.isMember(name) {
			c.Errorf("%s has ended in the pause", name)
		}
	}
	c.lull("continue")
	drained()
	c.awaitRollouts("shop", "deployment/pricing", "deployment/api", "deployment/front", "deployment/by-tcp", "deployment/by-exec")
	c.expectNoHarm()
}

func keepOwnLimits(c cluster) {
	pod := c.start("shop", workload{Name: "stubborn", Env: "{name: STUBBORN, value: '1'}", Probe: httpProbe})
	c.ask(pod, "/sicken")
	c.await("the liveness probe to restart the pod", func() bool { return restarts(c.pods("shop", "app=stubborn")[0]) > 0 })
	c.remove("stubborn") // which gives up long before the lengthened grace ends
}

func runStartHook(c cluster) {
	c.startBare("shop", "hooked", 1, "lifecycle: {postStart: {exec: {command: [sh, -c, 'cat /proc/self/maps >/dev/shm/maps']}}}")
	if maps := c.kubectl("exec", "--namespace=shop", "hooked", "--", "cat", "/dev/shm/maps"); !strings.Contains(maps, "clock") {
		c.Errorf("the hook had no fleet's clock:\n%s", maps)
	}
	c.kubectl("delete", "pod", "--namespace=shop", "hooked")
}

func upgrade(c cluster) {
	id := decode[api.Breakpoint](c, c.lull("break", "--json", "pricing", "main.listen", "--capture")).ID
	c.inside("helm", "upgrade", "lull", "deploy/helm/lull", "--namespace=lull", "--set=coordinatorOptions={--hold-limit=14m},longestPause=30m", "--wait")
	c.awaitRollouts("lull", "statefulset/lull-a", "statefulset/lull-b", "statefulset/lull-c", "deployment/lull-control")
	c.awaitCoordinators()
	c.lull("clear", fmt.Sprint(id))
	c.expectNoHarm()
}

// addUser makes a service account, and returns the environment of its laptop.
func (c cluster) addUser(name string) []string {
	c.Helper()
	c.kubectl("create", "serviceaccount", name)
	home := c.dir + "/" + name
	must.Succeed(c, os.WriteFile(home+".yaml", []byte(c.kubectl("config", "view", "--flatten")), 0o600))
	env := []string{"USER_KUBECONFIG=" + home + ".yaml", "LULL_HOME=" + home}
	c.with(env...).kubectl("config", "set-credentials", "admin", "--token", strings.TrimSpace(c.kubectl("create", "token", name)))
	return env
}

func logIn(c cluster) {
	ada := c.with(c.addUser("ada")...)
	refused := func(want string, _ string, err error) {
		c.Helper()
		if err == nil || !strings.Contains(err.Error(), want) {
			c.Fatalf("want a refusal with %q, and got %v", want, err)
		}
	}
	out, err := ada.tryLull("login", "--kubernetes")
	refused("lull-look", out, err)

	c.kubectl("create", "role", "exec", "--namespace=shop", "--verb=create", "--resource=pods/exec")
	c.kubectl("create", "rolebinding", "ada-exec", "--namespace=shop", "--role=exec", "--serviceaccount=default:ada")
	for _, role := range []api.Role{api.RoleLook, api.RoleDebug} {
		c.kubectl("create", "clusterrolebinding", "ada-"+string(role), "--clusterrole=lull-"+string(role), "--serviceaccount=default:ada")
		if user := decode[api.User](c, ada.lull("login", "--kubernetes", "--json")); user.Role != role || user.Groups == "" || !user.Groups.Allow("pricing") {
			c.Fatalf("want the role %s and the groups of shop, and got %+v", role, user)
		}
	}
	for _, claim := range []string{`user: admin, groups: []`, `user: "system:serviceaccount:default:ada", groups: ["system:masters"]`} {
		out, err = ada.tryKubectl(`{apiVersion: lull.example/v1, kind: Ticket, metadata: {name: other}, spec: {`+claim+`, publicKey: "`+strings.Repeat("A", 43)+`="}}`, "create", "--validate=false", "--filename=-")
		refused("must name its own maker", out, err)
	}
	c.kubectl("delete", "clusterrolebinding", "ada-debug") // she can still reach the coordinator
	c.await("the ticket to end", func() bool {
		out, err = ada.tryLull("status")
		return err != nil
	})
	refused("revoked", out, err)
	c.kubectl("delete", "clusterrolebinding", "ada-look")
}

func guardSocket(c cluster) {
	out, err := c.tryKubectl("", "exec", "--namespace=shop", "deployment/by-tcp", "--", "/.lull/lull", "run", "--socket=/.lull/agent/agent.sock", "--group=pricing", "--", "/shop", "check")
	if err == nil || !strings.Contains(err.Error(), "only the containers that lull enrolled") {
		c.Errorf("a pod has joined another's group: %s%v", out, err)
	}
	files := c.kubectl("exec", "--namespace=shop", "deployment/api", "--container=proxy", "--", "sh", "-c", "ls /.lull/agent; test -w /.lull/agent/clock && echo writable; true")
	if files != "agent.sock\nclock\n" {
		c.Errorf("a pod sees this of the agent:\n%s", files)
	}
}

func loseNode(c cluster) {
	node := c.addNode()
	pod := c.start("shop", workload{Name: "doomed", Node: node})
	c.await("the pod to join", func() bool { return c.isMember(pod.Name) })
	c.destroyNode(node)
	deleted := time.Now()
	c.await("the host to leave", func() bool {
		s := c.status()
		return stopsAreOn(s) && !slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Name == node })
	})
	c.Logf("stops were on %.1f s after the Node's deletion", time.Since(deleted).Seconds())
	c.kubectl("delete", "--namespace=shop", "--force", "deployment/doomed", "pod/"+pod.Name)
	c.pause()
	c.lull("continue")
	c.expectNoHarm()
}

// expectOthersUntouched starts a pod in a namespace that is not enrolled.
func (c cluster) expectOthersUntouched(name string) {
	c.Helper()
	pod := c.start("other", workload{Name: name, Probe: httpProbe})
	if len(pod.Spec.InitContainers) > 0 || pod.Spec.Containers[0].LivenessProbe.HTTPGet == nil || c.isMember(pod.Name) {
		c.Errorf("lull has touched %s", pod.Name)
	}
	c.kubectl("delete", "--namespace=other", "deployment", name)
}

func (c cluster) scaleOwn(replicas string, workloads ...string) {
	c.Helper()
	c.kubectl(append([]string{"scale", "--namespace=lull", "--replicas=" + replicas}, workloads...)...)
	c.awaitRollouts("lull", workloads...)
}

func loseWebhook(c cluster) {
	c.scaleOwn("0", "deployment/lull-control")
	c.expectOthersUntouched("no-webhook")
	c.start("shop", workload{Name: "unseen", Probe: httpProbe})
	c.expectNoHarm()
	c.scaleOwn("3", "deployment/lull-control")
	c.await("the pod to be named", func() bool { return strings.Contains(c.whyOutside("shop/unseen"), "webhook was away") })
	c.remove("unseen")
}

func loseCoordinators(c cluster) {
	coordinators := strings.Fields(c.kubectl("get", "--namespace=lull", "statefulsets", "--output=name"))
	id := decode[api.Breakpoint](c, c.lull("break", "--json", "*", "main.listen", "--capture")).ID
	node := c.pods("shop", "app=load")[0].Spec.NodeName
	c.pause()
	c.scaleOwn("0", coordinators...)
	c.expectOthersUntouched("no-coordinator")
	pod := c.start("shop", workload{Name: "orphan", Probe: httpProbe, Node: node})
	c.expectNoHarm()
	c.scaleOwn("1", coordinators...)
	c.await("the new pod to be a member", func() bool { return c.isMember(pod.Name) && stopsAreOn(c.status()) })
	c.await("the hit of its first lines", func() bool {
		return slices.ContainsFunc(c.hits(id), func(h api.Hit) bool { return h.Process == pod.Name })
	})
	c.lull("clear", fmt.Sprint(id))
	c.remove("orphan")
}

// placeAgents runs the agents on every node, or on none.
func (c cluster) placeAgents(everywhere bool) {
	selector := map[bool]string{true: "null", false: `"true"`}[everywhere]
	c.kubectl("patch", "--namespace=lull", "daemonset/lull-agent", "--patch", `{"spec":{"template":{"spec":{"nodeSelector":{"nowhere":`+selector+`}}}}}`)
	c.awaitRollouts("lull", "daemonset/lull-agent")
}

func loseAgents(c cluster) {
	c.placeAgents(false)
	c.deploy("shop", workload{Name: "patient", Probe: httpProbe})
	c.expectOthersUntouched("no-agent")
	c.expectNoHarm()
	c.await("the waiting pod to be named", func() bool { return strings.Contains(c.whyOutside("shop/patient"), "waits to start") })
	c.awaitRollouts("shop", "deployment/patient") // once its gate has given up
	c.deploy("shop", workload{Name: "punctual", Probe: httpProbe})
	c.placeAgents(true)
	pod := c.start("shop", workload{Name: "punctual", Probe: httpProbe})
	c.await("the later pod to be a member, and the earlier one to be named", func() bool {
		return c.isMember(pod.Name) && stopsAreOn(c.status()) && strings.Contains(c.whyOutside("shop/patient"), "while lull was away")
	})
	if !c.isMember(c.pods("shop", "app=patient")[0].Name) {
		knownbug.Expect(c, "pod-starts-outside-without-agent", errors.New("the pod that waited two minutes runs outside the fleet"))
	}
	c.expectNoHarm()
	c.remove("patient", "punctual")
}

func uninstall(c cluster) {
	hosts := c.status().Hosts
	c.lull("break", "pricing", "main.price")
	c.lull("wait", "--timeout", eventTimeout.String())
	c.inside("helm", "uninstall", "lull", "--namespace=lull", "--wait")
	c.await("lull's pods to end", func() bool { return len(c.pods("lull")) == 0 })
	const kinds = "all,secrets,configmaps,serviceaccounts,roles,rolebindings,pdb,pvc,clusterroles,clusterrolebindings,crds," +
		"mutatingwebhookconfigurations,validatingadmissionpolicies,validatingadmissionpolicybindings"
	left := c.kubectl("get", "--namespace=lull", kinds, "--output=name") + c.kubectl("get", "nodes", "--show-labels")
	for _, host := range hosts {
		left += c.run("scripts/cluster", "node", strings.TrimPrefix(host.Name, "node"), "ls", "/var/lib", "/dev/shm")
	}
	for line := range strings.Lines(left) {
		if strings.Contains(line, "lull") {
			c.Errorf("left behind: %s", line)
		}
	}
	time.Sleep(longPause / 2) // for each probe to run twice more
	c.expectNoHarm()
	if slices.ContainsFunc(c.pods("shop", "app!=unready"), func(pod core.Pod) bool { return !isReady(pod) }) {
		c.Error("a pod is no longer ready")
	}
	c.kubectl("delete", "namespace", "shop", "other", "--wait=false")
}
