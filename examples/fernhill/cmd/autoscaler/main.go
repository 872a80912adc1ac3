// Autoscaler adds members to Fernhill's busy groups, and removes them again.
// Its arguments are the command that starts a member. In the name of that program, {group} stands for the member's group.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/launcher"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/mesh"
)

var (
	prefix = flag.String("launcher", "", "`words` to put before each member's command; {group} and {name} are filled in")
	busy   = flag.Int("busy", 2000, "the calls a second for each member above which a group grows")
	limit  = flag.Int("limit", 30, "the most members to add")
)

// standby is the group that always gets one member from the autoscaler.
const standby = "pricing"

// An extra is a member that the autoscaler started.
type extra struct {
	*launcher.Process
	group string
	slot  int // its port, counted from the autoscaler's own
}

type autoscaler struct {
	*member.Member
	extras  []extra
	started int
}

func main() { member.Main(catalog.Autoscaler, run) }

func run(ctx context.Context, m *member.Member) error {
	if flag.NArg() == 0 {
		return errors.New("give the command that starts a member as arguments")
	}
	etcd, err := m.Etcd()
	if err != nil {
		return err
	}
	a := &autoscaler{Member: m}
	defer a.stopAll()
	var loads map[string][]int
	for {
		if err := a.adjust(loads); err != nil {
			return err
		}
		// Wait until the members' reports show the effect.
		if !member.Sleep(ctx, max(5*time.Second, 3*m.Lease)) {
			return nil
		}
		if loads, err = mesh.Loads(ctx, etcd); err != nil && ctx.Err() == nil {
			log.Printf("read the groups' loads: %v", err)
		}
	}
}

// adjust grows or shrinks each group by at most one member.
func (a *autoscaler) adjust(loads map[string][]int) error {
	a.extras = slices.DeleteFunc(a.extras, extra.Exited)
	for _, group := range catalog.Groups {
		own := slices.DeleteFunc(slices.Clone(a.extras), func(e extra) bool { return e.group != group.Name })
		least, members, total := 0, len(loads[group.Name]), 0
		if group.Name == standby {
			least = 1
		}
		for _, rate := range loads[group.Name] {
			total += rate
		}
		switch {
		case len(a.extras) < *limit && (len(own) < least || total > members**busy):
			if err := a.grow(group.Name); err != nil {
				return err
			}
		case len(own) > least && total < (members-1)**busy/2:
			launcher.Stop(own[len(own)-1].Process)
		}
	}
	return nil
}

func (a *autoscaler) grow(group string) error {
	slot := 0
	for slices.ContainsFunc(a.extras, func(e extra) bool { return e.slot == slot }) {
		slot++
	}
	host, port, err := net.SplitHostPort(a.Address)
	if err != nil {
		return err
	}
	if first, _ := strconv.Atoi(port); first != 0 {
		port = strconv.Itoa(first + slot)
	}
	a.started++
	name := fmt.Sprintf("%s-auto%d", group, a.started)
	command := slices.Concat(flag.Args(), []string{"--group=" + group, "--name=" + name, "--address=" + net.JoinHostPort(host, port)})
	command[0] = strings.ReplaceAll(command[0], "{group}", group)
	process, err := launcher.Start(launcher.Prefix(*prefix).Command(group, name, command))
	if err != nil {
		return fmt.Errorf("start %s: %w", name, err)
	}
	a.extras = append(a.extras, extra{process, group, slot})
	return nil
}

func (a *autoscaler) stopAll() {
	var processes []*launcher.Process
	for _, e := range a.extras {
		processes = append(processes, e.Process)
	}
	launcher.Stop(processes...)
}
