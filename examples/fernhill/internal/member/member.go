// Package member is what every Fernhill process has in common: its flags, its
// record, its connection to the metadata cluster, and the way that it stops.
package member

import (
	"context"
	"errors"
	"flag"
	"log"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"

	"lull.example/fernhill/internal/cache"
	"lull.example/fernhill/internal/record"
)

// Drain is how long a process goes on serving after it is asked to stop.
const Drain = 300 * time.Millisecond

// A Member is the running process.
type Member struct {
	Name, Group, Host string
	Address           string        // where others reach it; port 0 means any
	Lease             time.Duration // how long its registration outlives it
	Record            *record.Recorder

	metadata string
	cache    *cache.Cache // nil unless it is real-sized
}

// Main parses the command line and calls run, whose context ends when the
// process is asked to stop.
func Main(group string, run func(context.Context, *Member) error) {
	m := &Member{}
	flag.StringVar(&m.Group, "group", group, "this process's group")
	flag.StringVar(&m.Name, "name", group, "this process's name, unique in the fleet")
	flag.StringVar(&m.Host, "host", "local", "the name of the host that it runs on")
	flag.StringVar(&m.Address, "address", "127.0.0.1:0", "the `host:port` at which others reach it")
	flag.StringVar(&m.metadata, "metadata", "", "the etcd members' client `addresses`, with commas")
	flag.DurationVar(&m.Lease, "lease", 2*time.Second, "the life of its etcd lease")
	records := flag.String("records", "records", "the `folder` for its record")
	period := flag.Duration("sample", time.Millisecond, "real time between samples of the clock")
	flag.Parse()
	log.SetFlags(0)
	log.SetPrefix(m.Name + ": ")
	reserveDescriptors()

	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM, os.Interrupt)
	var err error
	if m.Record, err = record.Open(*records, m.Name, m.Group, m.Host, *period); err != nil {
		log.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		<-signals
		m.Record.Add(record.Entry{Phase: record.Stopping})
		m.Record.Flush()
		stop()
	}()
	err = run(ctx, m)
	m.Record.Flush()
	if err != nil && ctx.Err() == nil {
		log.Fatal(err)
	}
}

// reserveDescriptors grows the kernel's table of open files at once. Each growth blocks for 20 to 60 ms, and longer on
// a busy machine. An etcd member would meet the first when it is 4 s old, in a fleet that already counts as steady.
func reserveDescriptors() {
	const highest = 4095
	fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest)
	if err == nil { // or else the limit on open files is lower
		_ = unix.Close(fd)
	}
}

// FillCache gives the member a real service's heap and goroutines. Call it before the member serves.
func (m *Member) FillCache(ctx context.Context, bytes int64) {
	m.Record.Add(record.Entry{Phase: record.Filling})
	m.cache = cache.New(bytes)
	m.cache.Follow(ctx)
	m.Record.Add(record.Entry{Phase: record.Filled})
}

// Served counts a call, and updates the cache if there is one.
func (m *Member) Served() {
	m.Record.Served()
	if m.cache != nil {
		m.cache.Update()
	}
}

// Etcd returns a new client of the metadata cluster.
func (m *Member) Etcd() (*clientv3.Client, error) {
	if m.metadata == "" {
		return nil, errors.New("--metadata is missing: start the fleet from the file that `fernhill plan` writes")
	}
	return clientv3.New(clientv3.Config{Endpoints: strings.Split(m.metadata, ","), Logger: zap.NewNop()})
}

// Listen opens the member's port, and puts the port's number in Address.
func (m *Member) Listen() (net.Listener, error) {
	listener, err := net.Listen("tcp", Bind(m.Address))
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(m.Address)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	m.Address = net.JoinHostPort(host, port)
	return listener, nil
}

// Bind returns where to listen in order to be reached at address. A host's name
// may resolve differently on the host itself, so a name means every interface.
func Bind(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || net.ParseIP(host) != nil {
		return address
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
