// Package members is what an agent knows of each process on its host, and the files
// by which the next agent takes them over.
package members

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/agent/hotline"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A Record is what the next agent needs in order to adopt a process.
type Record struct {
	api.Process
	ID proc.ID `json:"id"`
	// Began orders the programs that one process has run, of which only the last lives.
	Began int64 `json:"began"`
	// Unguarded is as for trap.Process. Such a member takes only breakpoints that are forced.
	Unguarded string `json:"unguarded,omitempty"`
	// OthersUnarmed is how many more of its group StartedUnarmed stands for. They have ended.
	OthersUnarmed int `json:"others_unarmed,omitempty"`
	// StartedUnarmed says that it started with no agent, and that none has counted that yet.
	StartedUnarmed bool     `json:"started_unarmed,omitempty"`
	Libraries      []string `json:"libraries,omitempty"` // that it started with
}

// A Member is one program in one process.
type Member struct {
	Record
	Traps  *trap.Process                   // nil if it cannot have breakpoints
	Local  *target.Local                   // nil if it cannot be read; Note then says why
	Copier func() (*copier.Process, error) // nil if Local is
	// RecordedBuild is what an earlier agent knew it to run, which outlives the process.
	RecordedBuild target.BuildID

	Starting      atomic.Bool // still at its exec stop
	Awaited       atomic.Bool // and running code may be waiting for it, as for a command
	ListedIn      uint64      // the serial of an inventory that has it
	Exited        atomic.Bool
	CannotStop    atomic.Bool            // no breakpoint that stops is meant for it
	Sandboxed     atomic.Pointer[string] // what its seccomp filters keep on real time
	Unstopped     atomic.Pointer[string] // why the latest pause could not stop it
	PluginProblem atomic.Pointer[string] // why one cannot be read
	Unwatch       func()                 // stops waiting for its exit
	Ring          ringProgress
	Bursts        hotline.Eraser
	// Asking and Listing keep its logpoints' passes in the ring's order, on the way to a reader and to the log.
	Asking, Listing Turns

	arming     sync.Mutex   // held for a whole change of breakpoints, which may wait for plans
	IsWatched  atomic.Bool  // another look at its libraries is due
	Replanning atomic.Bool  // another attempt at its plans is due
	mu         sync.Mutex   // taken after arming
	sites      map[int]Site // by breakpoint
	replaced   map[int]Site // the last that each had before, for hits that are read late
	until      until
	stepped    []stepEnd

	checkpointWaits atomic.Uint32 // see CheckpointPark
}

// Table lists the host's processes. One that has exited stays until its last hit is safe.
type Table struct {
	mu   sync.Mutex
	list atomic.Pointer[[]*Member] // replaced, never edited, so that a scan takes no lock

	surroundings sync.Map // see SurroundingsOf
}

func (t *Table) All() []*Member {
	if list := t.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (t *Table) Living() []*Member {
	return slices.DeleteFunc(slices.Clone(t.All()), func(m *Member) bool { return m.Exited.Load() })
}

// CanStop reports whether a breakpoint in some member may stop the fleet.
func (t *Table) CanStop() bool {
	return t.Find(func(m *Member) bool { return !m.CannotStop.Load() }) != nil
}

// LivingPids returns the set of the living members' pids.
func (t *Table) LivingPids() map[int]bool {
	pids := map[int]bool{}
	for _, m := range t.Living() {
		pids[m.PID] = true
	}
	return pids
}

// Find returns the living member that matches, or nil.
func (t *Table) Find(match func(*Member) bool) *Member {
	for _, m := range t.All() {
		if !m.Exited.Load() && match(m) {
			return m
		}
	}
	return nil
}

func (t *Table) WithID(id proc.ID) *Member {
	return t.Find(func(m *Member) bool { return m.ID == id })
}

// Edit replaces the list. Edits take turns, and may take the locks of the pause and of the clock.
func (t *Table) Edit(edit func([]*Member) []*Member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := t.All()
	after := edit(slices.Clone(before))
	t.noteEnded(before, after)
	t.list.Store(&after)
}

func IsSevered(m *Member) bool { return m.Severed }

// PrepareCopier lets a member be copied. The first image, or a breakpoint, then finds its runtime's tables.
func (m *Member) PrepareCopier() {
	m.Copier = sync.OnceValues(func() (*copier.Process, error) { return copier.Open(m.PID, m.Local) })
}

func (m *Member) CopyHit(hit trap.Hit, options copier.Options) (*image.Image, error) {
	p, err := m.Copier()
	if err != nil {
		return nil, err
	}
	return p.Hit(hit, options)
}

func (m *Member) CopyCaller(link token.Link, options copier.Options) (*image.Image, error) {
	p, err := m.Copier()
	if err != nil {
		return nil, err
	}
	return p.Link(link, options)
}

// GapOf returns the gap that an error of CopyCaller stands for, or "" if it is a failure.
func GapOf(err error) api.Gap {
	switch {
	case errors.Is(err, token.ErrReturned):
		return api.GapReturned
	case errors.Is(err, copier.ErrMoved):
		return api.GapTooLate
	case errors.Is(err, token.ErrShared), errors.Is(err, token.ErrNotWoven):
		return api.GapUntraced
	}
	return ""
}

// MayCall reports whether a member can turn up as a caller in another's stack.
func (m *Member) MayCall() bool {
	if m.Local == nil {
		return true
	}
	_, err := m.Local.CallRecords(m.Local)
	return !errors.Is(err, token.ErrNotWoven)
}

// Describe returns a member as the status shows it.
func (m *Member) Describe() api.Process {
	p := m.Process
	if m.Local != nil { // its plugins change it
		p.Build = string(m.Local.Identity().Build)
	}
	if problem := m.PluginProblem.Load(); problem != nil {
		p.Warning = *problem
	}
	if warning := m.Sandboxed.Load(); warning != nil {
		p.Warning = *warning
	}
	if why := m.Unstopped.Load(); why != nil {
		p.Unstopped, p.Warning = true, *why
	}
	return p
}
