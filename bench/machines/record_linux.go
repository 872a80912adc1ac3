package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const (
	samplePeriod = time.Second
	sectorBytes  = 512
)

// A sample is one line of a machine's file.
type sample struct {
	Role string `json:"role"`
	Time int64  `json:"time"` // nanoseconds since the Unix epoch
	// Totals only grow, and are reported by the second. Levels are reported at their highest.
	Totals map[string]float64 `json:"totals"`
	Levels map[string]float64 `json:"levels"`
}

// A recorder adds up processes' CPU time by kind. A process that ends takes up to a samplePeriod of its time along.
type recorder struct {
	byProcess map[int]float64
	byKind    map[string]float64
}

// record runs until it fails.
func record(role, name string) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	r := recorder{map[int]float64{}, map[string]float64{}}
	for ticks := time.Tick(samplePeriod); err == nil; <-ticks {
		s := sample{role, time.Now().UnixNano(), map[string]float64{}, map[string]float64{}}
		err = errors.Join(s.readCores(), s.readNetwork(), s.readDisks(), r.readProcesses(s), json.NewEncoder(file).Encode(s))
	}
	return err
}

func (s sample) readCores() error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, errStat := fs.Stat()
	memory, err := fs.Meminfo()
	if err = errors.Join(errStat, err); err != nil {
		return err
	}
	cpu := stat.CPUTotal
	s.Totals["cores: busy"] = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	s.Totals["cores: idle"] = cpu.Idle
	s.Totals["cores: idle, waiting for the disk"] = cpu.Iowait
	s.Totals["cores: taken by other machines"] = cpu.Steal
	s.Levels["memory in use, GB"] = float64(*memory.MemTotalBytes-*memory.MemAvailableBytes) / 1e9
	return nil
}

// readNetwork goes by the busiest interface, since a tunnel's traffic passes two.
func (s sample) readNetwork() error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	interfaces, err := fs.NetDev()
	delete(interfaces, "lo")
	for _, line := range interfaces {
		s.Totals["network: MB sent"] = max(s.Totals["network: MB sent"], float64(line.TxBytes)/1e6)
		s.Totals["network: MB received"] = max(s.Totals["network: MB received"], float64(line.RxBytes)/1e6)
	}
	return err
}

// readDisks goes by the busiest device, since a partition's or a loop device's writes pass two.
func (s sample) readDisks() error {
	fs, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := fs.ProcDiskstats()
	for _, disk := range disks {
		s.Totals["disk: MB written"] = max(s.Totals["disk: MB written"], float64(disk.WriteSectors)*sectorBytes/1e6)
		s.Totals["disk: seconds busy"] = max(s.Totals["disk: seconds busy"], float64(disk.IOsTotalTicks)/1000)
	}
	return err
}

func (r recorder) readProcesses(s sample) error {
	processes, err := procfs.AllProcs()
	for _, p := range processes {
		stat, errStat := p.Stat()
		words, errWords := p.CmdLine()
		if errStat != nil || errWords != nil {
			continue // it has ended
		}
		kind := kindOf(words)
		r.byKind[kind] += max(0, stat.CPUTime()-r.byProcess[p.PID])
		r.byProcess[p.PID] = stat.CPUTime()
		if !strings.HasPrefix(kind, "lull") {
			continue
		}
		if status, err := p.NewStatus(); err == nil {
			s.Levels["memory of "+kind+", GB"] += float64(status.RssAnon) / 1e9
		}
	}
	for kind, seconds := range r.byKind {
		s.Totals["cores: busy in "+kind] = seconds
	}
	return err
}

// kindOf sorts a process by its command line. Each of Fernhill's has the flag --records.
func kindOf(words []string) string {
	switch {
	case len(words) == 0:
		return "the kernel's threads"
	case strings.Contains(strings.Join(words, " "), "--records="):
		return "services"
	case filepath.Base(words[0]) != "lull" && filepath.Base(words[0]) != "exe" || len(words) == 1:
		return "other programs"
	case words[1] == "agent-child":
		return "lull agent"
	case words[1] == "coordinator" || words[1] == "reader":
		return "lull " + words[1]
	}
	return "lull's other commands"
}
