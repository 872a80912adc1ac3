package kubernetes_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"text/template"
	"time"

	core "k8s.io/api/core/v1"

	"lull.example/lull/internal/api"
)

var (
	pauseFor = flag.Duration("pause", 5*time.Minute, "how long Fernhill's pause lasts")
	churnFor = flag.Duration("churn", 20*time.Minute, "how long Fernhill's nodes come and go")
	control  = flag.Bool("control", false, "change Fernhill's pods as in the pause, but on a cluster without lull")
)

const (
	// Nodes have one of these labels.
	forCoordinators, forServices = "role=lull", "role=services"
	addedPods                    = 30
	// Each member reports its load about every 4 s, through this function.
	oftenCalled, reportPeriod = "Recorder.Calls", 4 * time.Second
	// Each member calls this once, before it listens.
	firstCalled = "mesh.NewServer"
)

var serviceGroups = strings.Fields("gateway orders checkout contracts freight routing carriers customs tariffs pricing quotes booking tracking")

// A fernhillWorkload is a Deployment in testdata/fernhill.yaml.
type fernhillWorkload struct {
	Name, Group, Program, Where string
	Replicas                    int
	Options                     []string
}

// TestFernhill needs five nodes: three for coordinators, two of which also have the stores, and two for services.
func TestFernhill(t *testing.T) {
	c := connect(t)
	nodes := strings.Fields(c.kubectl("get", "nodes", "--output=name"))
	c.kubectl(slices.Concat([]string{"label", "--overwrite"}, nodes[:3], []string{forCoordinators})...)
	c.kubectl(slices.Concat([]string{"label", "--overwrite"}, nodes[3:], []string{forServices})...)
	c.kubectl("create", "namespace", "fernhill")
	if *control {
		c.step("it starts", startFernhill)
		c.step("its pods change, without lull", changeWithoutLull)
		return
	}
	c.install("--set=nodeSelector." + forCoordinators)
	c.kubectl("label", "namespace", "fernhill", "lull.example/enrol=true")
	c.step("it starts", startFernhill)
	c.Run("the main job, through a long pause", func(t *testing.T) { debugFernhill(cluster{T: t, dir: c.dir, env: c.env}) }) // churn does not need its verdict
	c.step("churn", churnFernhill)
}

func (c cluster) nodes(label string) []string {
	c.Helper()
	return strings.Fields(strings.ReplaceAll(c.kubectl("get", "nodes", "--selector", label, "--output=name"), "node/", ""))
}

// leaderNode returns the node of the leading coordinator.
func (c cluster) leaderNode() string {
	c.Helper()
	pod, _, _ := strings.Cut(c.status().Address, ".")
	return c.kubectl("get", "pod", "--namespace=lull", pod, "--output=jsonpath={.spec.nodeName}")
}

func (c cluster) deployFernhill(workloads []fernhillWorkload) {
	c.Helper()
	var manifests strings.Builder
	err := template.Must(template.ParseFiles("testdata/fernhill.yaml")).Execute(&manifests, workloads)
	c.apply(c.check(manifests.String(), err))
	for _, w := range workloads {
		c.awaitRollouts("fernhill", "deployment/"+w.Name)
	}
}

func startFernhill(c cluster) {
	c.run("sh", "-c", `cd examples/fernhill && "$0/lull" build --debug-main -o "$0/fernhill/" ./cmd/...`, c.dir)
	c.loadImage("fernhill", c.dir+"/fernhill")

	leader := c.nodes(forCoordinators)[0]
	if !*control {
		leader = c.leaderNode()
	}
	steady := slices.DeleteFunc(c.nodes(forCoordinators), func(node string) bool { return node == leader })
	var stores []fernhillWorkload
	single := func(group, name string, options ...string) fernhillWorkload {
		return fernhillWorkload{Name: name, Group: group, Program: group, Replicas: 1, Options: options, Where: "kubernetes.io/hostname: " + steady[len(stores)%len(steady)]}
	}
	for n := range 5 {
		name := fmt.Sprint("metadata-", n+1)
		stores = append(stores, single("metadata", name, "--data=/data/etcd", "--name="+name, "--address="+name+":8000", "--peer="+name+":8001",
			"--cluster=metadata-1=http://metadata-1:8001,metadata-2=http://metadata-2:8001,metadata-3=http://metadata-3:8001,metadata-4=http://metadata-4:8001,metadata-5=http://metadata-5:8001"))
	}
	for n := range 3 {
		name := fmt.Sprint("ledger-", n+1)
		stores = append(stores, single("ledger", name, "--data=/data/raft", "--peer="+name+":8001", "--cluster=ledger-1:8001,ledger-2:8001,ledger-3:8001"))
	}
	stores = append(stores, single("store", "store", "--data=/data/store"))
	c.deployFernhill(stores)
	var services []fernhillWorkload
	for _, group := range serviceGroups {
		services = append(services, fernhillWorkload{Name: group, Group: group, Program: "service", Replicas: 2, Where: strings.Replace(forServices, "=", ": ", 1)})
	}
	c.deployFernhill(services)
	c.deployFernhill([]fernhillWorkload{single("load", "load", "--rate=20")})
	c.await("the load to be steady", func() bool {
		_, err := c.try("", c.dir+"/fernhill/fernhill", "wait", "--timeout=1s", "--records", c.gatherRecords())
		return err == nil
	})
}

// gatherRecords copies the nodes' records into one folder.
func (c cluster) gatherRecords() (dir string) {
	c.Helper()
	dir = c.dir + "/records"
	for _, node := range c.nodes("role") {
		c.run("sh", "-c", `mkdir -p "$0" && scripts/cluster node "$1" sh -c 'mkdir -p /var/lib/fernhill; tar -C /var/lib/fernhill -c .' | tar -x -C "$0"`, dir, strings.TrimPrefix(node, "node"))
	}
	return dir
}

func debugFernhill(c cluster) {
	since := time.Now()
	defer c.logVerdict("before the breakpoint", since)
	c.lull("break", "pricing", "pricing.go:20")
	c.lull("wait", "--timeout", eventTimeout.String())
	paused := time.Now()
	changed := c.changePods()

	stack := decode[api.Stack](c, c.lull("stack", "--json"))
	for _, group := range []string{"pricing", "contracts", "gateway", "load"} {
		if !slices.ContainsFunc(stack.Frames, func(f api.Frame) bool { return f.Group == group }) {
			c.Errorf("the stack has no frame of %s", group)
		}
	}
	frame := slices.IndexFunc(stack.Frames, func(f api.Frame) bool { return strings.HasSuffix(f.Function, ".applyContract") })
	if unit := c.lull("print", "order.Unit", fmt.Sprint("--frame=", frame)); !strings.Contains(unit, `"`) {
		c.Errorf("order.Unit is %s", unit)
	}
	time.Sleep(*pauseFor - time.Since(paused))
	if c.status().State != api.Paused {
		c.Fatalf("the pause has ended:\n%s", c.lull("status"))
	}
	c.lull("clear", "--all")
	c.lull("next")
	c.lull("continue")
	changed()
	c.expectRepayment()
	c.expectCleanVerdict(since)
}

// changeWithoutLull is the control. It shows what Fernhill notices of Kubernetes and the machine alone.
func changeWithoutLull(c cluster) {
	since := time.Now()
	changed := c.changePods()
	changed()
	c.expectCleanVerdict(since)
}

// changePods starts to add pods, delete one, roll a workload out and drain a node. It returns a function that waits for all of that.
func (c cluster) changePods() (wait func()) {
	c.kubectl("scale", "--namespace=fernhill", "deployment/tariffs", fmt.Sprint("--replicas=", 2+addedPods))
	c.kubectl("delete", "pod", "--namespace=fernhill", "--wait=false", c.pods("fernhill", "app=routing")[0].Name)
	c.kubectl("rollout", "restart", "--namespace=fernhill", "deployment/quotes")
	drained := c.startDrain(c.nodes(forServices)[0])
	return func() {
		drained()
		c.awaitRollouts("fernhill", "deployment/tariffs", "deployment/routing", "deployment/quotes", "deployment/gateway")
		c.expectNoRestarts("fernhill")
	}
}

func (c cluster) expectCleanVerdict(since time.Time) {
	c.Helper()
	verdict, err := c.try("", c.dir+"/fernhill/fernhill", "check", "--records", c.gatherRecords(), fmt.Sprint("--since=", since.UnixNano()))
	c.Log(c.check(verdict, err))
}

// logVerdict shows what Fernhill noticed before the test disturbed it.
func (c cluster) logVerdict(when string, until time.Time) {
	out, _ := c.try("", c.dir+"/fernhill/fernhill", "check", "--records", c.dir+"/records", fmt.Sprint("--until=", until.UnixNano())) // the text has the verdict
	c.Logf("%s:\n%s", when, out)
}

// expectRepayment watches the lag of a long pause shrink. The checker's verdict covers that time too.
func (c cluster) expectRepayment() {
	c.Helper()
	const repaid = 10 // seconds
	first, began := c.status().Clock, time.Now()
	for _, part := range []float64{repaid / 2, repaid} { // at 4%, the whole takes longer than one wait may
		c.await("some lag to be repaid", func() bool {
			now := c.status().Clock
			return now.CatchingUp && now.LagSeconds < first.LagSeconds-part
		})
	}
	c.Logf("%d s of %.0f s of lag were repaid in %.1f s", repaid, first.LagSeconds, time.Since(began).Seconds())
}

// A churnRecord is what a user saw, about once a second.
type churnRecord struct {
	samples, withStops int
	firstSeen          map[string]time.Time // of each member
	lasted             map[string]bool      // for long enough that its node cannot have taken its first hit along
}

func (r *churnRecord) sample(s api.Status) {
	r.samples++
	if stopsAreOn(s) {
		r.withStops++
	}
	for _, p := range s.Processes {
		isHeard := slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Name == p.Host && !h.Silent })
		if r.firstSeen[p.Name].IsZero() {
			r.firstSeen[p.Name] = time.Now()
		}
		r.lasted[p.Name] = r.lasted[p.Name] || isHeard && time.Since(r.firstSeen[p.Name]) > 10*time.Second
	}
}

func churnFernhill(c cluster) {
	c.kubectl("scale", "--namespace=fernhill", "deployment/tariffs", "--replicas=2")
	c.awaitRollouts("fernhill", "deployment/tariffs")
	often := decode[api.Breakpoint](c, c.lull("break", "--json", "store", oftenCalled, "--capture")).ID
	first := decode[api.Breakpoint](c, c.lull("break", "--json", "*", firstCalled, "--log", "starting")).ID
	before := c.status().Processes

	record := churnRecord{firstSeen: map[string]time.Time{}, lasted: map[string]bool{}}
	began := time.Now()
	var sampling sync.WaitGroup
	sampling.Go(func() {
		for next := began; time.Since(began) < *churnFor && c.Context().Err() == nil; time.Sleep(time.Until(next)) {
			status := c.status()
			for ; !next.After(time.Now()); next = next.Add(time.Second) { // a slow answer counts for each second that it took
				if next.Add(2 * time.Second).Before(time.Now()) {
					record.sample(api.Status{})
				} else {
					record.sample(status)
				}
			}
		}
	})
	minutes := int(churnFor.Minutes())
	for minute := range minutes {
		time.Sleep(time.Until(began.Add(time.Duration(minute) * time.Minute)))
		services := c.nodes(forServices)
		c.replaceNode(services[minute%len(services)], forServices)
		if minute%2 == 1 {
			c.kubectl("rollout", "restart", "--namespace=fernhill", "deployment/"+serviceGroups[minute/2%len(serviceGroups)])
		}
		if minute == minutes/2 {
			c.replaceNode(c.coordinatorNodeWithoutStores(), forCoordinators)
		}
	}
	sampling.Wait()

	share := float64(record.withStops) / float64(record.samples)
	c.Logf("stops were available in %d of %d seconds", record.withStops, record.samples)
	if share < 0.8 {
		c.Errorf("stops were available for only %.0f%% of the time", 100*share)
	}
	for _, group := range serviceGroups {
		c.awaitRollouts("fernhill", "deployment/"+group)
	}
	c.await("all of lull to be back", func() bool {
		return stopsAreOn(c.status()) && !slices.ContainsFunc(c.pods("lull"), func(pod core.Pod) bool { return !isReady(pod) })
	})
	if outside := c.status().Outside; len(outside) > 0 {
		c.Errorf("some are outside the fleet: %v", outside)
	}
	c.expectSteadyCaptures(often)
	for _, p := range before {
		delete(record.lasted, p.Name)
	}
	c.expectArmedFromTheStart(first, record.lasted)
	c.pause()
	c.lull("continue")
}

func (c cluster) replaceNode(node, label string) {
	c.Helper()
	c.destroyNode(node)
	c.kubectl("label", "node", c.addNode(), label)
}

// coordinatorNodeWithoutStores returns the node that had the leader at the start.
func (c cluster) coordinatorNodeWithoutStores() string {
	c.Helper()
	pods := c.pods("fernhill")
	return slices.DeleteFunc(c.nodes(forCoordinators), func(node string) bool {
		return slices.ContainsFunc(pods, func(pod core.Pod) bool { return pod.Spec.NodeName == node })
	})[0]
}

func (c cluster) hits(breakpoint int) []api.Hit {
	c.Helper()
	return decode[api.HitList](c, c.lull("hits", "--json", fmt.Sprint("--breakpoint=", breakpoint))).Hits
}

// expectSteadyCaptures checks that no stretch of the churn lacks a capture, and that the last can be read.
func (c cluster) expectSteadyCaptures(breakpoint int) {
	c.Helper()
	hits := c.hits(breakpoint)
	if len(hits) == 0 {
		c.Fatal("there is no capture")
	}
	slices.SortFunc(hits, func(a, b api.Hit) int { return a.Time.Compare(b.Time) })
	var longest time.Duration
	for i := 1; i < len(hits); i++ {
		longest = max(longest, hits[i].Time.Sub(hits[i-1].Time))
	}
	last := hits[len(hits)-1]
	span := last.Time.Sub(hits[0].Time)
	c.Logf("%d captures in %v, at most %v apart", len(hits), span, longest)
	if longest > 3*reportPeriod || span < *churnFor*9/10 {
		c.Error("some captures are missing")
	}
	c.lull("stack", "--hit", last.ID)
}

func (c cluster) expectArmedFromTheStart(breakpoint int, members map[string]bool) {
	c.Helper()
	hits, count := c.hits(breakpoint), 0
	for name, lasted := range members {
		if !lasted {
			continue
		}
		count++
		if !slices.ContainsFunc(hits, func(h api.Hit) bool { return h.Process == name }) {
			c.Errorf("%s started unarmed", name)
		}
	}
	c.Logf("%d members joined and lasted", count)
	if count == 0 {
		c.Error("no member joined")
	}
}
