package fleettest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"lull.example/lull/internal/api"
)

// CoordinatorName is the coordinator's name in a Network.
const CoordinatorName = "coordinator"

const startTimeout = time.Minute

// Config describes a fleet.
type Config struct {
	Lull         string // the binary
	Dir          string // for the homes and logs; see TempDir
	Hosts        int    // named h1, h2 and so on
	FleetFile    string // optional: each agent runs its host's services
	Coordinators int    // 1 by default
	FoundThree   bool   // found the fleet as three, and leave the other two to AddCoordinators
	SpareHosts   int    // further hosts, which get no fleet file
	// Proxies sends all traffic between daemons through Fleet.Network.
	Proxies bool
	// GroupByPort runs each daemon with its port as its group id, so that a firewall can tell whose a packet is. It needs root.
	GroupByPort     bool
	CoordinatorArgs []string
	AgentArgs       []string
}

// A Fleet is a coordinator and its agents. Its Client is the administrator's.
// Only one goroutine at a time may start and stop things.
type Fleet struct {
	Client
	Coordinator  *Daemon   // the founder
	Coordinators []*Daemon // all of them
	Hosts        []*Host
	Network      *Network // nil without Config.Proxies

	config  Config
	members []*Process // see Host.Adopt
	added   int        // coordinators
}

// A Daemon is the coordinator, or a host's `lull agent`. Its Client uses its home.
type Daemon struct {
	Client
	*Process
	Name    string
	Address string // at which the others reach it
	args    []string
	user    *syscall.Credential // nil for the caller's
}

// Start starts a fleet, and returns once every host has joined.
func Start(ctx context.Context, config Config) (_ *Fleet, err error) {
	f := &Fleet{config: config}
	defer func() {
		if err != nil {
			f.Close()
			err = fmt.Errorf("%w\n%s", err, f.Logs())
		}
	}()
	if config.Proxies {
		f.Network = NewNetwork()
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := f.found(ctx); err != nil {
		return nil, err
	}
	if config.Coordinators > 1 {
		err = f.AddCoordinators(ctx, config.Coordinators-1)
		if err != nil {
			return nil, err
		}
	}
	for range config.Hosts + config.SpareHosts {
		if _, err := f.AddHost(ctx); err != nil {
			return nil, err
		}
	}
	if len(f.Hosts) > 0 {
		_, err = f.Until(ctx, func(s api.Status) bool { return len(s.Hosts) == len(f.Hosts) })
	}
	return f, err
}

// AddHost starts one more agent, and does not wait for it to join.
func (f *Fleet) AddHost(ctx context.Context) (*Host, error) {
	name := fmt.Sprintf("h%d", len(f.Hosts)+1)
	invite := []string{"invite", "--host"}
	if f.Network != nil {
		address, err := f.Network.Open(name, CoordinatorName)
		if err != nil {
			return nil, err
		}
		invite = append(invite, "--address", address)
	}
	ticket, err := f.Run(ctx, invite...)
	if err != nil {
		return nil, err
	}
	args := append([]string{"agent", "--join", strings.TrimSpace(ticket), "--name", name}, f.config.AgentArgs...)
	if f.config.FleetFile != "" && !f.isSpare(len(f.Hosts)) {
		args = append(args, "--fleet", f.config.FleetFile)
	}
	daemon, err := f.startDaemon(name, args)
	if err != nil {
		return nil, err
	}
	f.Hosts = append(f.Hosts, &Host{Daemon: daemon, fleet: f})
	return f.Hosts[len(f.Hosts)-1], nil
}

func (f *Fleet) isSpare(host int) bool { return f.config.SpareHosts > 0 && host >= f.config.Hosts }

func (f *Fleet) startDaemon(name string, args []string) (*Daemon, error) {
	address, err := FreeAddress()
	if err != nil {
		return nil, err
	}
	d := &Daemon{
		Client: Client{Binary: f.config.Lull, Home: filepath.Join(f.config.Dir, name)},
		Name:   name, Address: address.String(), args: append(args, "--listen", address.String()),
	}
	if f.config.GroupByPort {
		d.user = &syscall.Credential{Gid: uint32(address.Port())}
	}
	if f.Network != nil {
		f.Network.Add(name, address)
		advertised, err := f.Network.Open(CoordinatorName, name) // only the coordinator calls agents
		if err != nil {
			return nil, err
		}
		d.Address, d.args = advertised, append(d.args, "--advertise", advertised)
	}
	if err := d.Restart(); err != nil {
		return nil, err
	}
	return d, nil
}

// Restart kills the daemon if it runs, and starts it again on the same port and home.
func (d *Daemon) Restart() error { return d.RestartWith() }

// RestartWith is Restart with more arguments, for this once.
func (d *Daemon) RestartWith(more ...string) error {
	if d.Process != nil {
		d.Crash()
	}
	cmd := d.Command(context.Background(), slices.Concat(d.args, more)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: d.user}
	process, err := Background(cmd, d.Home+".log")
	if err == nil {
		d.Process = process
	}
	return err
}

// Crash kills the daemon and waits for it. For a host that is the watchdog alone.
func (d *Daemon) Crash() {
	_ = d.Kill() // fails only if it has exited
	d.Wait()
}

// Host returns the host with a name, or nil.
func (f *Fleet) Host(name string) *Host {
	i := slices.IndexFunc(f.Hosts, func(h *Host) bool { return h.Name == name })
	if i < 0 {
		return nil
	}
	return f.Hosts[i]
}

// Logs returns the end of each log in the fleet's folder.
func (f *Fleet) Logs() string {
	const tail = 4000
	var all strings.Builder
	files, _ := filepath.Glob(filepath.Join(f.config.Dir, "*.log"))
	for _, file := range files {
		if text, err := os.ReadFile(file); err == nil && len(text) > 0 {
			fmt.Fprintf(&all, "--- %s\n%s", filepath.Base(file), text[max(0, len(text)-tail):])
		}
	}
	return all.String()
}

// Close stops the services, then the daemons. It leaves no process behind, and
// leaves the folder as it is. It may be called again.
func (f *Fleet) Close() {
	if f.Network != nil {
		f.Network.Reset()
		defer f.Network.Close()
	}
	if f.Coordinator == nil {
		return
	}
	// A paused service cannot act on SIGTERM. These fail if the coordinator is gone.
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	var coordinators []*Process
	for _, d := range f.Coordinators {
		_ = d.Signal(syscall.SIGCONT)
		coordinators = append(coordinators, d.Process)
	}
	if status, err := f.Status(ctx); err == nil {
		_, _ = f.Run(ctx, "clear", "--all")
		if status.State == api.Paused {
			_, _ = f.Run(ctx, "continue", "--force")
		}
	}
	first, spares := slices.Clone(f.members), []*Process{}
	for i, h := range f.Hosts {
		if f.isSpare(i) {
			spares = append(spares, h.Process)
		} else {
			first = append(first, h.Process)
		}
	}
	Stop(first...)
	Stop(spares...) // the exits of many would keep the services from their cores, while their record still counts
	Stop(coordinators...)
	for _, h := range f.Hosts {
		_ = h.PowerOff() // only what a fault left behind
	}
}
