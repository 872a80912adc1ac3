package fleettest

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Cores are some of the machine's CPUs, by number.
type Cores []int

// AllowedCores returns those that the caller may use.
func AllowedCores() (Cores, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores Cores
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// IdleSeconds adds up the time for which the cores have been idle.
func (c Cores) IdleSeconds() (idle float64, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := fs.Stat()
	for _, core := range c {
		idle += stat.CPU[int64(core)].Idle
	}
	return idle, err
}

// Pin moves every thread of the processes that still exist to the cores.
func (c Cores) Pin(pids []int) error {
	var set unix.CPUSet
	for _, core := range c {
		set.Set(core)
	}
	for _, pid := range pids {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			tid, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(tid, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin process %d: %w", pid, err)
			}
		}
	}
	return nil
}

// Residents returns the processes that run in the client's home.
func (c Client) Residents() []int { return residents(c.Home) }
