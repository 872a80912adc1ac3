package kubernetes_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	core "k8s.io/api/core/v1"

	"lull.example/lull/internal/api"
)

var previous = flag.String("previous", "", "the source of the last release, from which TestUpgrade upgrades")

// TestRendered installs lull as a GitOps tool does, on a cluster that has a default storage class.
func TestRendered(t *testing.T) {
	c := connect(t)
	c.loadLull(repository, "lull:dev")
	c.apply(`{apiVersion: storage.k8s.io/v1, kind: StorageClass, provisioner: kubernetes.io/no-provisioner, volumeBindingMode: WaitForFirstConsumer,
  metadata: {name: folders, annotations: {storageclass.kubernetes.io/is-default-class: "true"}}}`)
	for _, node := range []string{"node1", "node2", "node3"} {
		c.apply(fmt.Sprintf(`{apiVersion: v1, kind: PersistentVolume, metadata: {name: %s}, spec: {storageClassName: folders,
  capacity: {storage: 64Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /var/lib/volume, type: DirectoryOrCreate},
  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [%[1]s]}]}]}}}}`, node))
	}
	c.kubectl("create", "namespace", "lull")
	rendering := func(c cluster, options ...string) string {
		return c.run(onNetwork(append([]string{"helm", "template", "lull", "deploy/helm/lull", "--namespace=lull"}, options...)...)...)
	}
	var work keptWork
	c.step("a rendering gives a fleet", func(c cluster) {
		c.apply(rendering(c))
		c.awaitLull()
		c.lull("login", "--kubernetes")
		c.awaitCoordinators()
		c.expectNoRestarts("lull")
		for _, pod := range c.pods("lull", "lull.example/part=coordinator") {
			if pod.Spec.Volumes[0].PersistentVolumeClaim == nil {
				c.Errorf("%s has no claim: %+v", pod.Name, pod.Spec.Volumes)
			}
		}
		c.enrolPair()
		work = c.leaveWork()
	})
	c.step("a second rendering changes nothing", func(c cluster) {
		state := func() string {
			return c.kubectl("get", "--namespace=lull", "secrets,mutatingwebhookconfigurations,pods,statefulsets,deployments,daemonsets",
				"--output=custom-columns=:.metadata.name,:.metadata.uid,:.metadata.generation,:.data")
		}
		before := state()
		c.apply(rendering(c))
		c.restartPair()
		if after := state(); after != before {
			c.Errorf("lull's objects have changed from\n%s\nto\n%s", before, after)
		}
		c.expectWork(work)
	})
	c.step("each coordinator comes back", func(c cluster) { c.replaceEachCoordinator(work, "/var/lib/volume") })
	c.step("the manual's commands remove it", func(c cluster) {
		c.apply(rendering(c, "--set=uninstallHook=true", "--show-only=templates/uninstall.yaml"))
		c.kubectl("wait", "--namespace=lull", "--for=condition=Complete", "--timeout", eventTimeout.String(), "job/lull-uninstall")
		c.check(c.tryKubectl(rendering(c, "--set=uninstallHook=true"), "delete", "--ignore-not-found", "--filename=-"))
		c.await("lull's pods to end", func() bool { return len(c.pods("lull")) == 0 })
		c.expectNoRestarts("shop")
	})
}

// TestUpgrade follows the changelog from the last release's chart and image, on a cluster with no storage class.
func TestUpgrade(t *testing.T) {
	c := connect(t)
	if *previous == "" {
		t.Fatal("it needs -previous")
	}
	old := c
	old.dir = t.TempDir()
	c.run("go", "build", "-C", *previous, "-trimpath", "-o", old.dir, "./cmd/lull")
	c.loadLull(*previous, "lull:old")
	c.loadLull(repository, "lull:dev")
	var work keptWork
	var ada, bob []string
	old.step("the last release stores some work", func(c cluster) {
		c.inside("helm", "install", "lull", *previous+"/deploy/helm/lull", "--namespace=lull", "--create-namespace", "--set=image=lull:old", "--wait")
		c.lull("login", "--kubernetes")
		c.awaitCoordinators()
		c.enrolPair()
		work = c.leaveWork()
		c.kubectl("create", "clusterrole", "exec", "--verb=create", "--resource=pods/exec")
		c.kubectl("create", "clusterrolebinding", "ada-exec", "--clusterrole=exec", "--serviceaccount=default:ada")
		c.kubectl("create", "rolebinding", "bob-exec", "--namespace=shop", "--clusterrole=exec", "--serviceaccount=default:bob")
		c.kubectl("create", "clusterrolebinding", "engineers", "--clusterrole=lull-debug", "--serviceaccount=default:ada", "--serviceaccount=default:bob")
		ada, bob = c.addUser("ada"), c.addUser("bob")
		c.with(ada...).lull("login", "--kubernetes")
		c.with(bob...).lull("login", "--kubernetes")
	})
	c.step("the upgrade keeps it, and the logins of those who may exec everywhere", func(c cluster) {
		c.inside("helm", "upgrade", "lull", "deploy/helm/lull", "--namespace=lull", "--set=image=lull:dev", "--wait")
		c.awaitLull()
		c.awaitCoordinators()
		c.expectWork(work)
		c.restartPair()
		c.await("a narrower user's login to end", func() bool {
			_, err := c.with(bob...).tryLull("status")
			return err != nil && strings.Contains(err.Error(), "revoked")
		})
		if user := decode[api.User](c, c.with(bob...).lull("login", "--kubernetes", "--json")); user.Groups == "" || !user.Groups.Allow("pricing") {
			c.Errorf("want the groups of shop, and got %+v", user)
		}
		c.with(ada...).expectWork(work)
	})
	c.step("each coordinator comes back", func(c cluster) { c.replaceEachCoordinator(work, "/var/lib/lull/coordinators") })
}

func (c cluster) awaitLull() {
	c.Helper()
	c.awaitRollouts("lull", "statefulset/lull-a", "statefulset/lull-b", "statefulset/lull-c", "deployment/lull-control", "deployment/lull-reader", "daemonset/lull-agent")
}

func (c cluster) awaitCoordinators() {
	c.Helper()
	c.await("three coordinators to be ready", func() bool {
		s := c.status()
		return stopsAreOn(s) && len(s.Coordinators) == 3 && !slices.ContainsFunc(s.Coordinators, func(c api.Coordinator) bool { return !c.Ready })
	})
}

// enrolPair starts the smallest fleet that has a stack to read: the load, and the service that it calls.
func (c cluster) enrolPair() {
	c.Helper()
	c.run(c.dir+"/lull", "build", "-o", c.dir+"/shop/", "./e2e/kubernetes/testdata/shop")
	c.loadImage("shop", c.dir+"/shop", "/shop")
	c.kubectl("create", "namespace", "shop")
	c.kubectl("label", "namespace", "shop", "lull.example/enrol=true")
	c.start("shop", workload{Name: "pricing"})
	c.start("shop", workload{Name: "load", Env: "{name: LOAD, value: 'http://pricing/order'}"})
	c.awaitPair()
}

// restartPair shows that the webhooks answer, since only they make a new pod a member.
func (c cluster) restartPair() {
	c.Helper()
	c.kubectl("rollout", "restart", "--namespace=shop", "deployment")
	c.awaitRollouts("shop", "deployment/pricing", "deployment/load")
	c.awaitPair()
}

func (c cluster) awaitPair() {
	c.Helper()
	for _, pod := range c.pods("shop") {
		c.await(pod.Name+" to join", func() bool { return c.isMember(pod.Name) })
	}
}

// keptWork is what a user leaves in the fleet.
type keptWork struct {
	breakpoint int // a capture at a service's start
	snapshot   string
}

func (c cluster) leaveWork() keptWork {
	c.Helper()
	c.expectStop()
	b := decode[api.Breakpoint](c, c.lull("break", "--json", "pricing", "main.price", "--snapshot"))
	var hits []api.Hit
	c.await("a snapshot to be stored", func() bool { // a busy host lets some passes go first
		hits = slices.DeleteFunc(c.hits(b.ID), func(h api.Hit) bool { return !h.Kept || h.Storing })
		return len(hits) > 0
	})
	b = decode[api.Breakpoint](c, c.lull("break", "--json", "pricing", "main.listen", "--capture"))
	return keptWork{b.ID, fmt.Sprint(hits[0].ID)}
}

func (c cluster) expectWork(work keptWork) {
	c.Helper()
	if got := c.lull("print", "item", "--hit", work.snapshot); strings.TrimSpace(got) != `"/order"` {
		c.Errorf("the snapshot's item is %s", got)
	}
	breakpoints := decode[api.BreakpointList](c, c.lull("breakpoints", "--json")).Breakpoints
	if !slices.ContainsFunc(breakpoints, func(b api.Breakpoint) bool { return b.ID == work.breakpoint }) {
		c.Errorf("breakpoint %d is not among %+v", work.breakpoint, breakpoints)
	}
	c.expectStop()
}

// expectStop stops the pair at a breakpoint, and reads a stack that crosses it.
func (c cluster) expectStop() {
	c.Helper()
	c.await("stops to be on", func() bool { return stopsAreOn(c.status()) })
	id := decode[api.Breakpoint](c, c.lull("break", "--json", "pricing", "main.price")).ID
	c.lull("wait", "--timeout", eventTimeout.String())
	frames := decode[api.Stack](c, c.lull("stack", "--json")).Frames
	if frames[0].Group != "pricing" || !slices.ContainsFunc(frames, func(f api.Frame) bool { return f.Group == "load" }) {
		c.Errorf("the stack does not lead from pricing to load: %+v", frames)
	}
	c.lull("clear", fmt.Sprint(id))
	c.lull("continue")
}

// replaceEachCoordinator deletes each one's pod in turn. In a second round it empties their disks too, which are a folder of their nodes.
func (c cluster) replaceEachCoordinator(work keptWork, disk string) {
	c.Helper()
	for _, emptied := range []bool{false, true} {
		for _, pod := range c.pods("lull", "lull.example/part=coordinator") {
			c.replaceCoordinator(pod, disk, emptied)
		}
		c.expectWork(work)
	}
	c.expectNoRestarts("shop")
}

func (c cluster) replaceCoordinator(pod core.Pod, disk string, emptied bool) {
	c.Helper()
	set := "statefulset/" + strings.TrimSuffix(pod.Name, "-0")
	if emptied {
		c.scaleOwn("0", set)
		c.run("scripts/cluster", "node", strings.TrimPrefix(pod.Spec.NodeName, "node"), "find", disk, "-mindepth", "1", "-delete")
		c.scaleOwn("1", set)
	} else {
		c.kubectl("delete", "pod", "--namespace=lull", pod.Name)
		c.awaitRollouts("lull", set)
	}
	c.awaitCoordinators()
}
