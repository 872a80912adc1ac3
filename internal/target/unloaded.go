package target

import "lull.example/lull/internal/inject/trap"

// Unloaded stands for a process where only its build matters, as in making a plan.
// It has no memory, and the addresses of the binary's file.
type Unloaded struct {
	Entry      uint64 // as the file gives it
	Plugins    []uint64
	FindSource func(SourceQuery) (string, error)
}

// Identity implements Process.
func (u Unloaded) Identity() Identity { return Identity{Entry: u.Entry, Plugins: u.Plugins} }

// ReadAt implements Process.
func (Unloaded) ReadAt([]byte, int64) (int, error) { return 0, ErrNotCaptured }

// Prefetch implements Process.
func (Unloaded) Prefetch([]Range) {}

// Thread implements Process.
func (Unloaded) Thread(trap.Hit) (Thread, error) { return Thread{}, trap.ErrNotParked }

// Parked implements Process.
func (Unloaded) Parked() []Thread { return nil }

// Frozen implements Process.
func (Unloaded) Frozen() ([]Frozen, error) { return nil, ErrRunning }

// Original implements Process.
func (Unloaded) Original(pc, sp uint64) (uint64, uint64) { return pc, sp }

// Source implements Process.
func (u Unloaded) Source(query SourceQuery) (string, error) { return u.FindSource(query) }
