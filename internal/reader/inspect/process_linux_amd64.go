package inspect

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// Traps is what inspection needs of a process's breakpoints. *trap.Process is one.
type Traps interface {
	Parked() []trap.Hit
	IsParked(trap.Hit) bool
	ReadCopy(hit trap.Hit, page *[pageSize]byte, addr uint64) bool
	Thread(trap.Hit) (trap.Thread, error)
	SetRegisters(trap.Hit, trap.Registers) error
	Keep(text string) (addr uint64, err error)
	Original(pc, sp uint64) (uint64, uint64)
}

// Config says what else knows about a process.
type Config struct {
	// Incarnation goes into each api.Place.
	Incarnation uint64
	// Traps is nil if the process can have no breakpoints.
	Traps Traps
	// Freezer gives the registers of goroutines that run when the process is frozen.
	Freezer *freeze.Freezer
}

// A Process reads one run of one program. After an exec it reports ErrExited, and
// the new program must be opened afresh.
type Process struct {
	config Config
	pid    int
	cache  *Cache
	build  *build
	binary *fileCopy
	file   *os.File // /proc/PID/mem, which stays with this run even if the pid is reused
	relocation

	bound   sync.Map // of *Location, by breakpoint
	closing sync.Once
}

// Open prepares to read a process, which may be running, frozen, or at its exec
// stop. It is quick, as it loads no symbols. It fails with ErrNotGo, ErrStripped
// or a *VersionError if the program cannot be read.
func (c *Cache) Open(pid int, config Config) (_ *Process, err error) {
	p := &Process{config: config, pid: pid, cache: c}
	defer func() {
		if err != nil {
			p.Close()
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) {
			err = ErrExited
		}
	}()
	if p.file, err = os.OpenFile(p.procPath("mem"), os.O_RDWR, 0); err != nil {
		return nil, err
	}
	exe, err := os.Open(p.procPath("exe"))
	if err != nil {
		return nil, err
	}
	if p.build, p.binary, err = c.acquire(exe); err != nil {
		return nil, err
	}
	auxv, err := os.ReadFile(p.procPath("auxv"))
	if err != nil {
		return nil, err
	}
	p.relocation, err = p.build.locate(bytes.NewReader(auxv))
	return p, err
}

func (p *Process) procPath(name string) string { return fmt.Sprintf("/proc/%d/%s", p.pid, name) }

// Close lets go of the process. Calls that are under way may fail.
func (p *Process) Close() {
	p.closing.Do(func() {
		if p.file != nil {
			p.file.Close()
		}
		if p.build != nil {
			p.cache.leave(p.build, p.binary)
		}
	})
}

func (p *Process) symbols() (*symbols, error) { return p.cache.symbolsOf(p.build) }

func (p *Process) newMemory() *memory {
	return &memory{
		file:       p.file,
		exe:        p.build.executable,
		relocation: p.relocation,
		pages:      map[uint64]*[pageSize]byte{},
		deadline:   time.Now().Add(maxReadTime),
	}
}

// CallRecords reads the process's caller context. It fails with
// token.ErrNotWoven for a plain build.
func (p *Process) CallRecords() (*token.Process, error) { return p.callRecords(nil) }

// callRecords reads through mem, or straight from the process if mem is nil.
func (p *Process) callRecords(mem *memory) (*token.Process, error) {
	core := p.toProcess(p.build.callRecords)
	switch {
	case core == 0:
		return nil, token.ErrNotWoven
	case mem == nil:
		return token.Open(p.file, core)
	}
	return token.Open(mem, core)
}

// WriteAt writes the process's memory, for the methods of token.Process that do.
func (p *Process) WriteAt(data []byte, addr int64) (int, error) { return p.file.WriteAt(data, addr) }

// parkedHits returns the hits whose threads wait in the trap stub.
func (p *Process) parkedHits() []trap.Hit {
	if p.config.Traps == nil {
		return nil
	}
	return p.config.Traps.Parked()
}

func (p *Process) isFrozen() bool {
	_, err := p.frozenThreads()
	return err == nil
}

func (p *Process) frozenThreads() ([]freeze.Thread, error) {
	if p.config.Freezer == nil {
		return nil, freeze.ErrNotFrozen
	}
	return p.config.Freezer.Threads(p.pid)
}
