// Package plan lays a Fernhill of a given size out over hosts, as a fleet file.
package plan

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"lull.example/fernhill/internal/builds"
	"lull.example/fernhill/internal/catalog"
)

const (
	// MinSize and FullSize are the sizes for a laptop and for full load.
	MinSize, FullSize = 25, 600
	maxSize           = 20_000

	minRate, fullRate = 200, 20_000
	ratePerGenerator  = 1000
	metadataMembers   = 5
	ledgerMembers     = 3
	statefulMembers   = metadataMembers + ledgerMembers + 1
	// From this many hosts on, each stateful member has a host to itself.
	dedicateFrom = 2 * statefulMembers
)

// A Host is a place to run processes. Hosts that are one machine share an address.
type Host struct{ Name, Address string }

// Options say what to plan. The folders must be absolute, and the same on every host.
type Options struct {
	Size               int // processes in all
	Hosts              []Host
	Bin, Data, Records string
	Launcher           string // the autoscaler's launcher.Prefix
	Rate               int    // front-door requests a second; 0 follows from Size
	Workers            int    // if not 0, saturate with this many closed loops
	Postgres           bool
	Symptoms           bool // adds the customers, beyond Size
	Queue              bool // adds the Deliver route's three processes, beyond Size

	RealSize bool           // gives the API and pricing members heaps, and each group its own program
	Heaps    map[string]int // in MB, for each member of these groups, in place of the usual mix
}

type planner struct {
	Options
	addresses addresses
	metadata  []string // etcd's client addresses
	fleet     Fleet
	witnessed map[string]bool // hosts that have a process which samples its clock often
}

// New plans a fleet.
func New(o Options) (Fleet, error) {
	if o.Size < MinSize || o.Size > maxSize {
		return Fleet{}, fmt.Errorf("the size must be from %d to %d processes, not %d", MinSize, maxSize, o.Size)
	}
	if len(o.Hosts) == 0 || o.Rate < 0 || o.Workers < 0 {
		return Fleet{}, errors.New("give at least one host, and no rate or number of workers below 0")
	}
	for group, heap := range o.Heaps {
		if _, ok := catalog.Find(group); !ok || heap <= 0 {
			return Fleet{}, fmt.Errorf("%s=%d is not an API or pricing group and a heap above 0", group, heap)
		}
	}
	if o.Rate == 0 {
		o.Rate = min(fullRate, minRate+(o.Size-MinSize)*(fullRate-minRate)/(FullSize-MinSize))
	}
	p := &planner{Options: o, witnessed: map[string]bool{}}
	defer p.addresses.release()

	p.planMetadata()
	p.planLedger()
	p.planStore()
	p.planSurveyors()
	p.planLoad()
	const autoscalerAndStandby = 2
	services := max(catalog.Required, o.Size-len(p.fleet.Services)-autoscalerAndStandby)
	groups := min(services, len(catalog.Groups))
	p.planServices(services, groups)
	if o.Symptoms {
		p.add(p.host(0), "customers", catalog.Customers, 0, "")
	}
	if o.Queue {
		p.planQueue()
	}
	p.planAutoscaler(groups)
	return p.fleet, p.addresses.err
}

// planServices adds the API and pricing members.
func (p *planner) planServices(services, groups int) {
	planned := 0
	for i, members := range apportion(services, catalog.Groups[:groups]) {
		group := catalog.Groups[i].Name
		for n := range members {
			host := p.nextHost()
			s := p.add(host, "service", group, n, p.addresses.any(host), flag("groups", groups))
			heap := p.Heaps[group]
			if p.RealSize {
				s.Command[0] = filepath.Join(p.Bin, builds.Program(group))
				heap = cmp.Or(heap, heapOf(planned, services))
			}
			if heap > 0 {
				s.Command = append(s.Command, flag("heap", heap))
				delete(s.Env, "GOGC")
			}
			planned++
		}
	}
}

func (p *planner) planMetadata() {
	var peers, cluster []string
	for n := range metadataMembers {
		p.metadata = append(p.metadata, p.addresses.fixed(p.host(n)))
		peers = append(peers, p.addresses.fixed(p.host(n)))
		cluster = append(cluster, name(catalog.Metadata, n)+"=http://"+peers[n])
	}
	for n := range metadataMembers {
		p.add(p.host(n), "metadata", catalog.Metadata, n, p.metadata[n],
			p.data(catalog.Metadata, n), flag("peer", peers[n]), flag("cluster", strings.Join(cluster, ",")))
	}
}

func (p *planner) planLedger() {
	var peers []string
	for n := range ledgerMembers {
		peers = append(peers, p.addresses.fixed(p.host(metadataMembers+n)))
	}
	for n := range ledgerMembers {
		host := p.host(metadataMembers + n)
		p.add(host, "ledger", catalog.Ledger, n, p.addresses.any(host),
			p.data(catalog.Ledger, n), flag("peer", peers[n]), flag("cluster", strings.Join(peers, ",")))
	}
}

func (p *planner) planStore() {
	host := p.host(statefulMembers - 1)
	backend := p.data(catalog.Store, 0)
	if p.Postgres {
		address := p.addresses.fixed(Host{Address: loopback})
		if !isLoopback(host.Address) {
			address = loopback + ":" + strconv.Itoa(firstPort-1)
		}
		backend = flag("postgres", "postgres://fernhill@"+address+"/postgres?sslmode=disable")
		p.fleet.Services = append(p.fleet.Services, Service{
			Group: "postgres", Name: "postgres-1", Host: host.Name,
			Command: []string{filepath.Join(p.Bin, "fernhill"), "postgres", p.data("postgres", 0), flag("address", address)},
		})
	}
	p.add(host, "store", catalog.Store, 0, p.addresses.any(host), backend)
}

// planSurveyors puts one on each machine, if there are several.
func (p *planner) planSurveyors() {
	var machines []Host
	for _, host := range p.Hosts {
		if !slices.ContainsFunc(machines, func(m Host) bool { return m.Address == host.Address }) {
			machines = append(machines, host)
		}
	}
	if len(machines) == 1 {
		return
	}
	reference := ""
	for n, host := range machines {
		address := p.addresses.fixed(host)
		p.add(host, "surveyor", catalog.Surveyor, n, address, flag("reference", reference))
		reference = cmp.Or(reference, address)
	}
}

func (p *planner) planQueue() {
	queue := flag("queue", p.addresses.fixed(p.host(0)))
	for n, group := range []string{catalog.Queue, catalog.Deliveries, catalog.Notifier} {
		p.add(p.host(n), "deliveries", group, 0, p.addresses.any(p.host(n)), queue)
	}
}

func (p *planner) planLoad() {
	generators := (p.Rate + ratePerGenerator - 1) / ratePerGenerator
	for n := range generators {
		p.add(p.nextHost(), "load", catalog.Load, n, "",
			flag("rate", float64(p.Rate)/float64(generators)), flag("workers", (p.Workers+generators-1)/generators), flag("deliver", p.Queue))
	}
}

// planAutoscaler comes last, because its members take the ports after its own.
func (p *planner) planAutoscaler(groups int) {
	host := p.nextHost()
	args := []string{flag("launcher", p.Launcher)}
	if p.Workers > 0 {
		args = append(args, flag("limit", 1)) // keep the fleet the same while its throughput is measured
	}
	command := []string{filepath.Join(p.Bin, "service")}
	if p.RealSize {
		command = []string{filepath.Join(p.Bin, builds.Program("{group}")), flag("heap", usualHeap)}
	}
	args = slices.Concat(args, []string{"--"}, command, []string{flag("groups", groups)}, p.shared(host))
	s := p.add(host, "autoscaler", catalog.Autoscaler, 0, p.addresses.any(host), args...)
	if p.RealSize {
		delete(s.Env, "GOGC") // its members inherit that
	}
}

// add adds the nth member of a group, which the caller may change until the next is added.
func (p *planner) add(host Host, program, group string, n int, address string, args ...string) *Service {
	s := Service{Group: group, Name: name(group, n), Host: host.Name}
	s.Command = append([]string{filepath.Join(p.Bin, program), flag("group", group), flag("name", s.Name)}, p.shared(host)...)
	if address != "" {
		s.Command = append(s.Command, flag("address", address))
	}
	// Many processes share each host, so each keeps to a few threads.
	s.Env = map[string]string{"GOMAXPROCS": "4", "GOGC": "400"}
	if program == "service" {
		s.Env["GOMAXPROCS"] = "2"
		// If all sampled their clocks every millisecond, that would be most of the fleet's work.
		if p.witnessed[host.Name] && (group != "pricing" || n > 0) {
			s.Command = append(s.Command, flag("sample", "5ms"))
		}
	}
	p.witnessed[host.Name] = true
	s.Command = append(s.Command, args...)
	p.fleet.Services = append(p.fleet.Services, s)
	return &p.fleet.Services[len(p.fleet.Services)-1]
}

// shared returns the flags that every process on a host has.
func (p *planner) shared(host Host) []string {
	endpoints := p.metadata
	if p.Size > FullSize { // fewer connections for each etcd member
		first := len(p.fleet.Services) % metadataMembers
		endpoints = []string{p.metadata[first], p.metadata[(first+1)%metadataMembers]}
	}
	const processesPerLeaseSecond = 200
	return []string{
		flag("host", host.Name), flag("records", p.Records), flag("metadata", strings.Join(endpoints, ",")),
		flag("lease", fmt.Sprintf("%ds", max(2, p.Size/processesPerLeaseSecond))),
	}
}

func (p *planner) data(group string, n int) string {
	return flag("data", filepath.Join(p.Data, name(group, n)))
}

func (p *planner) host(i int) Host { return p.Hosts[i%len(p.Hosts)] }

// nextHost deals the stateless processes out in turn.
func (p *planner) nextHost() Host {
	hosts := p.Hosts
	if len(hosts) >= dedicateFrom {
		hosts = hosts[statefulMembers:]
	}
	return hosts[len(p.fleet.Services)%len(hosts)]
}

// apportion shares processes among groups by weight, with at least one for each.
func apportion(processes int, groups []catalog.Group) []int {
	members := slices.Repeat([]int{1}, len(groups))
	for range processes - len(groups) {
		neediest := 0
		for i, g := range groups {
			if g.Weight*members[neediest] > groups[neediest].Weight*members[i] {
				neediest = i
			}
		}
		members[neediest]++
	}
	return members
}

func name(group string, n int) string    { return fmt.Sprintf("%s-%d", group, n+1) }
func flag(name string, value any) string { return fmt.Sprintf("--%s=%v", name, value) }
