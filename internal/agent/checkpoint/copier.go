package checkpoint

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/target"
)

// A Copier makes images from which a goroutine can be stepped on. It is safe for concurrent use.
type Copier struct {
	Ctx     context.Context // ends at shutdown
	Members *members.Table
	Uplink  *uplink.Link

	mu       sync.Mutex
	programs map[target.BuildID]*loading
}

// A loading is a build's code, once a reader has sent its outline.
type loading struct {
	done chan struct{}
	*interp.Program
	constants constants
	file      io.Closer
	err       error
}

// program waits until a member's code can be run.
func (c *Copier) program(ctx context.Context, m *members.Member) (*loading, error) {
	l := c.load(m)
	select {
	case <-l.done:
		return l, l.err
	case <-ctx.Done():
		return nil, errUnprepared
	}
}

func (c *Copier) load(m *members.Member) *loading {
	c.mu.Lock()
	defer c.mu.Unlock()
	build := m.Local.Identity().Build
	if l := c.programs[build]; l != nil {
		return l
	}
	c.forgetUnused()
	l := &loading{done: make(chan struct{})}
	c.programs[build] = l
	go func() {
		defer close(l.done)
		if l.err = c.open(l, m); l.err != nil { // the next use tries again
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.programs, build)
		}
	}()
	return l
}

// forgetUnused drops the builds that nothing runs. It needs the lock.
func (c *Copier) forgetUnused() {
	running := map[target.BuildID]*loading{}
	for _, m := range c.Members.Living() {
		if m.Local != nil && c.programs[m.Local.Identity().Build] != nil {
			running[m.Local.Identity().Build] = c.programs[m.Local.Identity().Build]
		}
	}
	for build, l := range c.programs {
		if running[build] == nil {
			go func() {
				if <-l.done; l.file != nil {
					_ = l.file.Close() // it was only read
				}
			}()
		}
	}
	c.programs = running
}

func (c *Copier) open(l *loading, m *members.Member) error {
	const limit = time.Minute // for a reader that has yet to load the build
	ctx, cancel := context.WithTimeout(c.Ctx, limit)
	defer cancel()
	outline, err := uplink.Call(ctx, c.Uplink, hostapi.GetOutline, m.Describe())
	if err != nil {
		return err
	}
	file, err := m.Local.OpenBinary()
	if err != nil {
		return err
	}
	if l.Program, err = interp.OpenOutline(outline, file); err != nil {
		_ = file.Close() // it was only read
		return err
	}
	l.file, l.constants.isConstant = file, l.IsConstant
	return nil
}

// A stretch is a goroutine's way on from where it waits, as a copy runs it.
type stretch struct {
	*recorder
	member   *members.Member
	program  *interp.Program
	identity target.Identity
	at       trap.Registers
	// isCutShort says that a run's time was over before it had ended.
	isCutShort bool
}

func (c *Copier) stretchFrom(ctx context.Context, m *members.Member, memory io.ReaderAt, at trap.Registers) (*stretch, error) {
	program, err := c.program(ctx, m)
	if err != nil {
		return nil, err
	}
	return &stretch{newRecorder(memory, constantsAt{&program.constants, m.Local.Bias()}), m, program.Program, m.Local.IdentityNow(), at, false}, nil
}

// run reads what a reader will, as it begins a copy and runs that. It returns how many passes the goroutine makes.
func (s *stretch) run(until func() time.Time) (_ *interp.Copy, passes uint32, _ error) {
	run, err := s.program.NewCopy(interp.Process{Memory: s.recorder, Identity: s.identity, Function: func(uint64) string { return "" }})
	if err != nil {
		return nil, 0, err
	}
	run.PID = s.member.PID
	if records, err := s.member.Local.CallRecords(s.recorder); err == nil {
		chain, _ := records.Trace(s.at.G()) // a reader meets any error too
		if !chain.Unproven {
			run.Request = chain.Inbound
		}
		records.MethodOf(chain.Request)
		if followers, has := s.program.Followers(records, s.identity.Entry); has {
			for _, g := range chain.Goroutines {
				_, _ = followers.Follower(g.Addr)
			}
		}
	}
	if err := run.Resume(s.at); err != nil {
		return nil, 0, err
	}
	return run, run.RunAhead(func() bool {
		s.isCutShort = time.Now().After(until())
		return s.isCutShort
	}), nil
}

// stack returns the part of the goroutine's stack that is in use, and what the frames that it is about to make may leave unwritten.
func (s *stretch) stack() image.Range {
	const below, above = 16 << 10, 256 << 10
	var bounds [2 * wordSize]byte
	_ = s.Read(bounds[:], s.at.G()) // with none, the run has failed
	low, high := binary.LittleEndian.Uint64(bounds[:]), binary.LittleEndian.Uint64(bounds[wordSize:])
	low, high = max(low, s.at.SP()-below), min(high, s.at.SP()+above)
	return image.Range{Addr: low, Size: max(high, low) - low}
}

// Ranges returns what a private step will read of a process that stands still, such as a fork, from a thread there to its next call.
// It waits for the member's code while ctx lasts, and then runs for no longer than limit.
func (c *Copier) Ranges(ctx context.Context, m *members.Member, memory io.ReaderAt, at trap.Registers, limit time.Duration) ([]image.Range, error) {
	s, err := c.stretchFrom(ctx, m, memory, at)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(limit)
	_, _, err = s.run(func() time.Time { return deadline })
	return s.ranges([]image.Range{s.stack()}), err
}

func deadlineOf(ctx context.Context) func() time.Time {
	deadline, has := ctx.Deadline()
	if !has {
		deadline = time.Now().Add(time.Second)
	}
	return func() time.Time { return deadline }
}

// Copy makes an image of a thread that is parked in a running process: what a private step will read, and what its variables reach.
// Its runs end at the deadline of ctx. The image is good only if the thread is still parked afterwards. Passes counts those that a copy can make.
func (c *Copier) Copy(ctx context.Context, m *members.Member, thread target.Thread) (_ *image.Image, passes uint32, _ error) {
	return c.copyUntil(ctx, m, thread, deadlineOf(ctx))
}

// mostRuns bounds the attempts at a stretch whose memory other goroutines keep changing.
const mostRuns = 3

// longStretch is the fewest instructions for which part of a stretch is kept. Steps would be stranded in a shorter part,
// while with no checkpoint they can go on through the snapshot's callers.
const longStretch = 100_000

func (c *Copier) copyUntil(ctx context.Context, m *members.Member, thread target.Thread, until func() time.Time) (_ *image.Image, passes uint32, _ error) {
	types, err := m.Copier()
	if err != nil {
		return nil, 0, err
	}
	typed := sync.OnceValues(func() (*image.Image, error) { return types.Thread(thread, copier.Options{}) })
	go typed() //nolint:errcheck // it is asked again below
	s, err := c.stretchFrom(ctx, m, m.Local, thread.Registers)
	if err != nil {
		return nil, 0, err
	}
	var memory image.Memory
	for runs := 1; runs <= mostRuns; runs++ {
		began := time.Now()
		run, made, err := s.run(until)
		if err != nil {
			return nil, 0, err
		}
		if runs == 1 && s.isCutShort && run.Ticks < longStretch {
			return nil, 0, errTooLate
		}
		if runs > 1 && !s.hasFetched { // so it has run on the last copy alone
			passes = made
			break
		}
		took := time.Since(began)
		reached, err := typed()
		if err != nil {
			return nil, 0, err
		}
		memory, passes = s.copyUsed(run, append(slices.Clip(reached.Memory.Ranges), s.stack())), made
		if s.refresh(&memory, run) || runs > 1 && time.Until(until()) < took || time.Until(until()) <= 0 {
			break
		}
	}
	copied, _ := typed() // which has not failed
	copied.Memory, copied.Clock = memory, s.identity.Clock
	return copied, passes, nil
}

// copyUsed copies what has been asked for and some more, until no word that a run has used changes under the copy.
func (s *stretch) copyUsed(run *interp.Copy, more []image.Range) (memory image.Memory) {
	const attempts = 3
	ranges := s.ranges(more)
	for range attempts {
		memory = copyAtOnce(s.member.PID, s.member.Local, ranges)
		if !slices.ContainsFunc(memory.Changed, run.HasUsed) {
			break
		}
	}
	return memory
}
