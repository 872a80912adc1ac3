package plan

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/fernhill/internal/catalog"
)

func machines(n int) []Host {
	var hosts []Host
	for i := range n {
		name := fmt.Sprint("node", i)
		hosts = append(hosts, Host{name, name})
	}
	return hosts
}

// flagValue returns the first value of a flag in a service's command.
func flagValue(s Service, name string) string {
	for _, word := range s.Command {
		if value, ok := strings.CutPrefix(word, "--"+name+"="); ok {
			return value
		}
	}
	return ""
}

func TestSizes(t *testing.T) {
	for _, c := range []struct{ size, machines, groups, rate int }{
		{25, 1, catalog.Required, 200},
		{600, 30, 40, 20_000},
		{10_000, 1000, 40, 20_000},
	} {
		fleet, err := New(Options{Size: c.size, Hosts: machines(c.machines)})
		if err != nil {
			t.Fatal(err)
		}
		groups, taken, rate := map[string]bool{}, map[string]bool{}, 0.0
		for _, s := range fleet.Services {
			if _, ok := catalog.Find(s.Group); ok {
				groups[s.Group] = true
			}
			if share, err := strconv.ParseFloat(flagValue(s, "rate"), 64); err == nil {
				rate += share
			}
			for _, unique := range []string{s.Name, flagValue(s, "address"), flagValue(s, "peer")} {
				if unique != "" && taken[unique] {
					t.Fatalf("size %d uses %s twice", c.size, unique)
				}
				taken[unique] = true
				if host, port, err := net.SplitHostPort(unique); err == nil {
					if number, _ := strconv.Atoi(port); host != s.Host || number == 0 || number >= 16384 {
						t.Fatalf("%s on %s has the address %s", s.Name, s.Host, unique)
					}
				}
			}
		}
		// The autoscaler starts the last process.
		if len(fleet.Services)+1 != c.size || len(groups) != c.groups || int(rate) != c.rate {
			t.Errorf("size %d gave %d processes, %d groups and %v requests a second", c.size, len(fleet.Services)+1, len(groups), rate)
		}
	}
}

func TestARealSizedFleetHasTheMixOfHeapsAndAProgramForEachGroup(t *testing.T) {
	for _, c := range []struct{ size, huge, large, programs int }{{25, 1, 1, catalog.Required}, {60, 1, 4, 40}, {600, 5, 57, 40}} {
		fleet, err := New(Options{Size: c.size, Hosts: machines(3), RealSize: true})
		if err != nil {
			t.Fatal(err)
		}
		var heaps []int
		count, programs := map[int]int{}, map[string]bool{}
		for _, s := range fleet.Services {
			if _, ok := catalog.Find(s.Group); ok {
				heap, _ := strconv.Atoi(flagValue(s, "heap"))
				heaps, programs[s.Command[0]] = append(heaps, heap), true
				count[heap]++
			}
		}
		slices.Sort(heaps)
		if heaps[len(heaps)/2] != usualHeap || count[hugeHeap] != c.huge || count[largeHeap] != c.large || len(programs) != c.programs {
			t.Errorf("size %d has %d programs, and these heaps: %v", c.size, len(programs), count)
		}
	}
}

func TestBadInputIsRefused(t *testing.T) {
	for _, text := range []string{"", "0", "-3", "a,a", "a,,b", "=b", "a="} {
		if hosts, err := ParseHosts(text); err == nil {
			t.Errorf("%q gave %v", text, hosts)
		}
	}
	for _, o := range []Options{{Size: 24, Hosts: machines(1)}, {Size: 25}, {Size: 25, Hosts: machines(1), Heaps: map[string]int{"store": 100}}, {Size: 10_000, Hosts: machines(1)}} {
		if _, err := New(o); err == nil {
			t.Errorf("%+v was planned", o)
		}
	}
}
