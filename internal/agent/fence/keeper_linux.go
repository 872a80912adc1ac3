package fence

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
)

const (
	// reviewPeriod is how often the host's addresses and ports are read, and its rules are checked.
	// While there are no fences and no service starts, that waits for quietPeriod.
	reviewPeriod, quietPeriod = time.Second, 10 * time.Second
	// atOnce is how many network namespaces get their rules at a time. Each waits some milliseconds for the kernel.
	atOnce = 32
)

// ErrNotPermitted says that the agent may not change the kernel's filter.
var ErrNotPermitted = errors.New("its agent lacks CAP_NET_ADMIN")

var errLoopback = errors.New("its agent is at a loopback address")

// Config is what a Keeper needs of the agent.
type Config struct {
	Home  string         // names the agent's table
	File  string         // has the fences for the next agent of this boot
	Agent netip.AddrPort // where it listens
	// ServesPods says that services have network namespaces of their own, whose addresses other machines see.
	ServesPods bool
	// Services returns the pids of all services, forks included, in order.
	Services func() []int
}

// A Keeper keeps a host's fences in its kernel, and knows how others would fence it. It is safe for concurrent use.
type Keeper struct {
	config      Config
	table       string
	unable      error // fixed: why it touches no filter
	footprint   atomic.Pointer[hostapi.Footprint]
	hasAdmitted atomic.Bool // since the last review

	mu       sync.Mutex
	fences   []hostapi.Fence
	isClosed bool
	ports    portCensus
	own      *network
	networks map[string]*network // the pods', by their names in /proc/PID/ns
}

// A network is a namespace that has services.
type network struct {
	pid       int // of some process in it; zero for the agent's own
	name      string
	addresses []netip.Addr
	installed *ruleset // nil if that is not known
}

// Open takes up the last agent's fences. Their rules have stayed in the kernel.
func Open(config Config) *Keeper {
	k := &Keeper{config: config, table: fmt.Sprintf("%s%.6x", tablePrefix, sha256.Sum256([]byte(config.Home))), networks: map[string]*network{}}
	k.own = &network{name: networkOf(os.Getpid())}
	if config.Agent.Addr().IsLoopback() {
		k.unable = errLoopback
	} else {
		k.unable = Check()
	}
	if k.unable != nil {
		k.footprint.Store(&hostapi.Footprint{Problem: k.unable.Error()})
	}
	_ = members.ReadJSON(config.File, &k.fences) // with none, the coordinator's welcome has them
	return k
}

// Check says why this process could not keep fences, if so. It changes nothing.
func Check() error {
	if !proc.HasCapability(unix.CAP_NET_ADMIN) {
		return ErrNotPermitted
	}
	if _, err := tables(nil); err != nil {
		return fmt.Errorf("its agent cannot use nftables: %w", err)
	}
	return nil
}

// Problem is the footprint's, unless the host is at a loopback address and so has no use for fences.
func (k *Keeper) Problem() string {
	if footprint := k.Footprint(); footprint != nil && !errors.Is(k.unable, errLoopback) {
		return footprint.Problem
	}
	return ""
}

// Footprint is nil until Run has looked.
func (k *Keeper) Footprint() *hostapi.Footprint { return k.footprint.Load() }

func networkOf(pid int) string {
	name, _ := os.Readlink(proc.Path(pid, "ns/net")) // or else it has ended
	return name
}

// Run keeps the footprint and the rules up to date until ctx ends. It puts back rules that something else has flushed.
func (k *Keeper) Run(ctx context.Context) {
	for reviewed := (time.Time{}); k.unable == nil && ctx.Err() == nil; notify.SleepToBeat(ctx, reviewPeriod) {
		k.mu.Lock()
		if k.hasAdmitted.Swap(false) || len(k.fences) > 0 || time.Since(reviewed) > quietPeriod {
			reviewed = time.Now()
			footprint, err := k.review()
			if err != nil {
				footprint = hostapi.Footprint{Problem: err.Error()}
			}
			if last := k.footprint.Swap(&footprint); err != nil && (last == nil || last.Problem != footprint.Problem) {
				slog.Warn("this host can neither be fenced nor fence another, so a lost host would turn stops off", "why", err)
			}
		}
		k.mu.Unlock()
	}
}

// review finds the footprint, and brings the rules up to date.
func (k *Keeper) review() (f hostapi.Footprint, err error) {
	portsErr := k.ports.update(k.config.Services, k.config.Agent.Port())
	f.Fence.Spared = k.ports.others[:min(len(k.ports.others), mostSpared)]
	f.Fence.Addresses, err = addresses()
	live, strays := map[string]bool{}, 0
	for _, pid := range k.ports.services {
		name, err := k.noteNetwork(pid)
		if live[name] = true; err != nil {
			strays++
		}
	}
	maps.DeleteFunc(k.networks, func(name string, n *network) bool { return !live[name] && networkOf(n.pid) != name })
	for _, n := range k.networks {
		f.Fence.Pods = append(f.Fence.Pods, n.addresses...)
	}
	slices.SortFunc(f.Fence.Pods, netip.Addr.Compare)
	if strays > 0 {
		err = fmt.Errorf("%d of its services are in network namespaces that its agent cannot fence", strays)
	}
	return f, cmp.Or(k.installAll(true), err, portsErr)
}

// noteNetwork returns the name of a service's namespace. A container of a plain host is refused, since its addresses are translated.
func (k *Keeper) noteNetwork(pid int) (name string, err error) {
	switch name = networkOf(pid); {
	case name == "" || name == k.own.name:
	case k.networks[name] != nil:
		k.networks[name].pid = pid
	case !k.config.ServesPods:
		err = errors.ErrUnsupported
	default:
		n := &network{pid: pid, name: name}
		err = proc.EnterNetwork(pid, func() (err error) {
			n.addresses, err = addresses()
			return err
		})
		if errors.Is(err, fs.ErrNotExist) {
			return name, nil
		} else if err == nil {
			k.networks[name] = n
		}
	}
	return name, err
}

// Admit gives a new service's network namespace the rules, before that service runs.
func (k *Keeper) Admit(pid int) {
	if k.hasAdmitted.Store(true); k.unable != nil || !k.config.ServesPods {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, err := k.noteNetwork(pid); err == nil && len(k.fences) > 0 {
		_ = k.installAll(false) // the next review tries again, and reports any trouble
	}
}

// Set answers hostapi.SetFences.
func (k *Keeper) Set(_ context.Context, fences []hostapi.Fence) (api.None, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.isClosed || len(fences) == 0 && (len(k.fences) == 0 || k.unable != nil) {
		return api.None{}, nil
	} else if k.unable != nil {
		return api.None{}, k.unable
	}
	k.fences = fences
	filed := members.WriteJSON(k.config.File, fences)
	_, err := k.review()
	return api.None{}, cmp.Or(err, filed)
}

// Close takes the fences down for good.
func (k *Keeper) Close() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.isClosed = true; len(k.fences) > 0 && k.unable == nil {
		k.fences = nil
		if err := errors.Join(k.installAll(false), os.Remove(k.config.File)); err != nil {
			slog.Warn("cannot take the fences down; `lull unfence` does", "error", err)
		}
	}
}

// installAll brings each namespace's table up to date. With isChecked, it first looks whether the table is still there.
func (k *Keeper) installAll(isChecked bool) error {
	var work errgroup.Group
	work.SetLimit(atOnce)
	for _, n := range append(slices.Collect(maps.Values(k.networks)), k.own) {
		var wanted ruleset
		if len(k.fences) > 0 {
			wanted.fences = k.fences
			if n == k.own {
				wanted.spared, wanted.forwards = k.ports.others, k.config.ServesPods
			}
		}
		if isSame := n.installed != nil && reflect.DeepEqual(*n.installed, wanted); !isSame || isChecked && len(k.fences) > 0 {
			work.Go(func() error { return k.installIn(n, wanted, isSame) })
		}
	}
	return work.Wait()
}

func (k *Keeper) installIn(n *network, wanted ruleset, isSame bool) (err error) {
	var file *os.File
	if n != k.own {
		if file, err = proc.OpenNetwork(n.pid); err != nil || networkOf(n.pid) != n.name {
			n.installed = nil // its process has ended, and the next one there gets the rules
			return nil        //nolint:nilerr // as above
		}
		defer func() { _ = file.Close() }()
	}
	names, err := tables(file)
	if isThere := slices.Contains(names, k.table); err == nil && (len(wanted.fences) > 0 && (!isSame || !isThere) || len(wanted.fences) == 0 && isThere) {
		err = install(file, k.table, wanted)
	}
	if n.installed = &wanted; err != nil {
		n.installed = nil
		return fmt.Errorf("its agent cannot change its nftables rules: %w", err)
	}
	return nil
}
