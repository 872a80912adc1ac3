package clock

import (
	"encoding/binary"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock/internal/native"
)

func newPage(t testing.TB) *Page {
	p := must.Get(OpenPage(filepath.Join(t.TempDir(), "clock")))
	t.Cleanup(func() { p.Close() })
	return p
}

// self is the test's own address space as a Process.
type self struct{ *os.File }

func (self) MapAnonymous(_ uint64, size, prot int) (uint64, error) {
	// Some kernels let no process write its own read-only memory.
	addr, err := unix.MmapPtr(-1, 0, nil, uintptr(size), prot|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	return uint64(uintptr(addr)), err
}

func (self) MapShared(f *os.File, offset int64, size, prot int, _ uint64) (uint64, error) {
	addr, err := unix.MmapPtr(int(f.Fd()), offset, nil, uintptr(size), prot, unix.MAP_SHARED)
	return uint64(uintptr(addr)), err
}

func (self) Auxv(key uint64) (uint64, bool) {
	for _, pair := range must.Get(unix.Auxv()) {
		if uint64(pair[0]) == key {
			return uint64(pair[1]), true
		}
	}
	return 0, false
}

func (self) Pid() int { return os.Getpid() }

func (self) Forbidden() uint64 { return 0 }

// WriteAt spares the vDSO, since tests call the stub by address, and install it many times.
func (s self) WriteAt(data []byte, addr int64) (int, error) {
	base, _ := s.Auxv(atSysinfoEhdr)
	if uint64(addr)-base < must.Get(kernelVDSO()).size+1 {
		return len(data), nil
	}
	return s.File.WriteAt(data, addr)
}

// installHere puts the stub in this process, with the given real clock unless that is 0.
func installHere(p *Page, realClock uint64) Stub {
	memory := self{must.Get(os.OpenFile("/proc/self/mem", os.O_RDWR, 0))}
	defer memory.Close()
	stub := must.Get(p.Install(memory))
	if realClock != 0 {
		at := stub.Start + uint64(unsafe.Offsetof(stubData{}.realClockGettime))
		must.Get(memory.WriteAt(binary.LittleEndian.AppendUint64(nil, realClock), int64(at)))
	}
	return stub
}

func (s Stub) call(routine *byte, first int64, second unsafe.Pointer) int64 {
	return native.Call(s.Start+offsetOf(routine), first, second)
}

func (s Stub) read(id int64) int64 {
	var t unix.Timespec
	if s.call(linked.clockGettime, id, unsafe.Pointer(&t)) != 0 || t.Nsec < 0 || t.Nsec >= second {
		panic(t)
	}
	return t.Nano()
}

// A stretch is a segment that does not know where it begins.
type stretch struct {
	Length time.Duration
	Rate   float64
}

// planOf follows the stretches, the last for ever, and allows holds for holdFor.
func planOf(holdFor time.Duration, stretches ...stretch) Planner {
	return func(real, fleet int64) Curve {
		c := Curve{HoldUntil: real + int64(holdFor)}
		for _, s := range stretches {
			c.Segments = append(c.Segments, Segment{real, fleet, s.Rate})
			real += int64(s.Length)
			fleet = c.At(real)
		}
		return c
	}
}

// model is the clock done naively: it adds up what the curve gains while not held.
type model struct {
	curve       Curve
	real, fleet int64
	held        bool
}

func (m *model) advance(real int64) {
	from := m.real
	if m.held {
		from = min(real, m.curve.HoldUntil)
	}
	m.fleet += m.curve.At(real) - m.curve.At(from)
	m.real, m.held = real, m.held && real < m.curve.HoldUntil
}

func TestStubAgreesWithGoAndWithNaiveModel(t *testing.T) {
	p := newPage(t)
	p.real = func() int64 { return native.Real }
	stub := installHere(p, native.FakeClock())
	moving := rapid.OneOf(rapid.Just(1.0), rapid.Float64Range(0.001, maxRate))
	length := rapid.Map(rapid.Int64Range(0, 5e6), func(n int64) time.Duration { return time.Duration(n) })
	stretches := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) stretch {
		return stretch{length.Draw(t, "length"), rapid.OneOf(rapid.Just(0.0), moving).Draw(t, "rate")}
	}), 0, MaxSegments-1)
	ids := rapid.Int64Range(0, clockCount-1).Filter(func(id int64) bool { return fleetClocks>>id&1 != 0 })

	rapid.Check(t, func(t *rapid.T) {
		native.Real, native.Step = rapid.Int64Range(1, 2*second).Draw(t, "boot"), 0
		m := model{real: native.Real, fleet: rapid.Int64Range(0, 4e18).Draw(t, "fleet")}
		m.curve.Segments = []Segment{{m.real, m.fleet, 1}}
		p.Set(m.fleet)
		last := m.fleet
		plan := func(t *rapid.T) Planner {
			inner := planOf(length.Draw(t, "hold"), append(stretches.Draw(t, "curve"), stretch{Rate: moving.Draw(t, "end")})...)
			return func(real, fleet int64) Curve {
				m.curve, m.fleet = inner(real, fleet), fleet
				return m.curve
			}
		}
		// The fake clock's deadlines are in the kernel's past, so a blocked stub spins through them.
		whileTicking := func(t *rapid.T, call func() int64) int64 {
			native.Step = rapid.Int64Range(1e5, 1e6).Draw(t, "step")
			value := call()
			native.Step = 0
			if m.advance(native.Real); m.held || m.curve.RateAt(m.real) == 0 {
				t.Fatal("the stub returned while the clock stood still")
			}
			return value
		}
		t.Repeat(map[string]func(*rapid.T){
			"wait": func(t *rapid.T) {
				if native.Real < 3*second {
					native.Real += rapid.OneOf(rapid.Int64Range(0, 5e6), rapid.Int64Range(second, 2*second)).Draw(t, "wait")
					m.advance(native.Real)
				}
			},
			"update": func(t *rapid.T) {
				if err := p.Update(plan(t)); err != nil {
					t.Fatal(err)
				}
				m.advance(m.real)
			},
			"release": func(t *rapid.T) {
				if m.held = false; !must.Get(p.Release(p.Mark(), plan(t))) {
					t.Fatal("nobody held the clock since the mark")
				}
			},
			"hold": func(t *rapid.T) {
				mark, want := p.Mark(), m.real < m.curve.HoldUntil
				var got bool
				if rapid.Bool().Draw(t, "in the stub") {
					got = native.Call(stub.Hold, 0, nil) != 0
				} else {
					got = p.Hold()
				}
				if m.held = want; got != want || (p.Mark() != mark) != want {
					t.Fatalf("hold = %v, want %v; mark went from %d to %d", got, want, mark, p.Mark())
				}
			},
			"clock_gettime": func(t *rapid.T) {
				id := ids.Draw(t, "id")
				got := whileTicking(t, func() int64 { return stub.read(id) })
				if fleet, _ := p.Now(); got != fleet+p.slot(p.mem.control).offsets[id] {
					t.Fatalf("clock %d = %d at fleet time %d", id, got, fleet)
				}
			},
			"gettimeofday": func(t *rapid.T) {
				tv := new(unix.Timeval)
				escaped = tv
				whileTicking(t, func() int64 { return stub.call(linked.gettimeofday, int64(uintptr(unsafe.Pointer(tv))), nil) })
				if fleet, _ := p.Now(); tv.Nano() != fleet/1000*1000 {
					t.Fatalf("gettimeofday = %v at fleet time %d", *tv, fleet)
				}
			},
			"time": func(t *rapid.T) {
				got := whileTicking(t, func() int64 { return stub.call(linked.time, 0, nil) })
				if fleet, _ := p.Now(); got != fleet/second {
					t.Fatalf("time = %d at fleet time %d", got, fleet)
				}
			},
			"": func(t *rapid.T) {
				fleet, isHeld := p.Now()
				if fleet < last || math.Abs(float64(fleet-m.fleet)) > 2*MaxSegments || isHeld != m.held {
					t.Fatalf("Now = %d, %v after %d; the model has %d, %v", fleet, isHeld, last, m.fleet, m.held)
				}
				last = fleet
				if real, until := native.Call(stub.Real, 0, nil), native.Call(stub.HoldUntil, 0, nil); real != m.real || until != m.curve.HoldUntil {
					t.Fatalf("the stub has real time %d and HoldUntil %d; want %d and %d", real, until, m.real, m.curve.HoldUntil)
				}
			},
		})
	})
}

// escaped keeps a value off the stack, which may move.
var escaped any

func TestSlowClockNeverRepeatsAValue(t *testing.T) {
	p := newPage(t)
	stub := installHere(p, 0)
	for _, rate := range []float64{0.0001, 0.01, 0.99 * slowRate / unitRate} {
		if err := p.Update(planOf(0, stretch{Rate: rate})); err != nil {
			t.Fatal(err)
		}
		for i, last := 0, int64(0); i < 2000; i++ {
			now := stub.read(unix.CLOCK_REALTIME)
			if now <= last {
				t.Fatalf("at rate %v, read %d after %d", rate, now, last)
			}
			last = now
		}
	}
}

func TestOtherClocksAreTheKernels(t *testing.T) {
	p := newPage(t)
	p.Set(0)
	stub := installHere(p, 0)
	for _, id := range []int64{unix.CLOCK_PROCESS_CPUTIME_ID, unix.CLOCK_MONOTONIC, unix.CLOCK_BOOTTIME} {
		before := kernelTime(uintptr(id))
		got := stub.read(id)
		if after := kernelTime(uintptr(id)); got < before-1e6 || got > after+1e6 {
			t.Errorf("clock %d = %d, and the kernel's went from %d to %d", id, got, before, after)
		}
	}
	for _, id := range []int64{10, clockCount, 1000} {
		if got := stub.call(linked.clockGettime, id, unsafe.Pointer(new(unix.Timespec))); int32(got) != -int32(unix.EINVAL) {
			t.Errorf("clock %d gave %d, want EINVAL", id, got)
		}
	}
}

func TestStubRingsTheBell(t *testing.T) {
	p := newPage(t)
	stub := installHere(p, 0)
	for range 200 {
		seen, rung := p.Bell(), make(chan struct{})
		go func() {
			for p.WaitBell(seen, time.Hour) == seen {
			}
			close(rung)
		}()
		time.Sleep(time.Duration(seen%3) * 50 * time.Microsecond)
		native.Call(stub.Ring, 0, nil)
		select {
		case <-rung:
		case <-time.After(30 * time.Second):
			t.Fatal("the listener was not woken")
		}
	}
}
