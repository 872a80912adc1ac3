package freeze

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

// TestMain lets the test binary play the processes that the tests freeze. Each
// shows that it is running by adding to a counter in a shared file.
func TestMain(m *testing.M) {
	if call := os.Getenv("FREEZE_BLOCK"); call != "" {
		block(call)
	}
	role := os.Getenv("FREEZE_ROLE")
	if role == "" {
		os.Exit(m.Run())
	}
	counter := mapCounter(os.Getenv("FREEZE_COUNTER"))
	switch role {
	case "serve": // a thousand small requests a second
		for range 4 {
			go func() {
				for range time.Tick(4 * time.Millisecond) {
					for range 2000 {
						counter.Add(1)
					}
				}
			}()
		}
	case "threads": // each thread starts the next, and ends
		var relay func()
		relay = func() {
			runtime.LockOSThread()
			counter.Add(1)
			go relay()
		}
		for range 4 {
			go relay()
		}
	case "exec":
		counter.Add(1)
		go func() { panic(syscall.Exec(os.Args[0], os.Args, os.Environ())) }()
	case "vfork": // one thread waits in the kernel until its child ends
		runtime.GOMAXPROCS(4)
		go func() {
			for range time.Tick(time.Millisecond) {
				counter.Add(1)
			}
		}()
		go vforkAndOpen()
	case "wave":
		playWave(counter)
	case "launcher":
		playLauncher(counter)
	case "relocker":
		playRelocker(counter)
	case "glancer":
		playGlancer(counter)
	case "freezer":
		pid, _ := strconv.Atoi(os.Args[1])
		if err := New().Freeze(context.Background(), pid); err != nil {
			panic(err)
		}
		counter.Add(1)
	}
	time.Sleep(5 * time.Minute)
}

// vforkAndOpen blocks until the child, which has its own memory, has opened the
// FIFO named by the first argument.
func vforkAndOpen() {
	fifo := must.Get(unix.BytePtrFromString(os.Args[1]))
	const flags = unix.CLONE_VFORK | uintptr(unix.SIGCHLD)
	if pid, _, _ := syscall.RawSyscall(unix.SYS_CLONE, flags, 0, 0); pid == 0 {
		_, _, _ = syscall.RawSyscall(unix.SYS_OPEN, uintptr(unsafe.Pointer(fifo)), unix.O_RDONLY, 0)
		_, _, _ = syscall.RawSyscall(unix.SYS_EXIT_GROUP, 0, 0, 0)
	}
}

func mapCounter(path string) *atomic.Int64 {
	f := must.Get(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600))
	defer func() { _ = f.Close() }()
	must.Get(0, f.Truncate(8))
	return (*atomic.Int64)(unsafe.Pointer(&must.Get(unix.Mmap(int(f.Fd()), 0, 8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))[0]))
}

type subject struct {
	pid     int
	counter *atomic.Int64
}

// start runs the test binary in a role, and returns once it has counted.
func start(t testing.TB, role string, args ...string) subject {
	return startWith(t, (*exec.Cmd).Start, role, args...)
}

func startWith(t testing.TB, begin func(*exec.Cmd) error, role string, args ...string) subject {
	path := filepath.Join(t.TempDir(), "counter")
	cmd := exec.Command(os.Args[0], args...)
	cmd.Env = append(os.Environ(), "FREEZE_ROLE="+role, "FREEZE_COUNTER="+path)
	s := subject{counter: mapCounter(path), pid: run(t, cmd, begin)}
	s.awaitProgress(t)
	return s
}

// run starts a command, and kills it when the test ends.
func run(t testing.TB, cmd *exec.Cmd, begin func(*exec.Cmd) error) int {
	cmd.Stderr = os.Stderr
	must.Get(0, begin(cmd))
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	return cmd.Process.Pid
}

// shell runs a script, and returns its pid and a reader of its lines.
func shell(t testing.TB, script string, args ...string) (int, func() string) {
	cmd := exec.Command("sh", append([]string{"-c", script, "sh"}, args...)...)
	lines := bufio.NewScanner(must.Get(cmd.StdoutPipe()))
	return run(t, cmd, (*exec.Cmd).Start), func() string {
		lines.Scan()
		return lines.Text()
	}
}

func (s subject) awaitProgress(t testing.TB) {
	t.Helper()
	from := s.counter.Load()
	must.Happen(t, fmt.Sprint("process ", s.pid, " runs"), func() bool { return s.counter.Load() > from })
}

// states counts a process's threads by their state letters.
func states(pid int) map[byte]int {
	counts := map[byte]int{}
	tids, _ := proc.Threads(pid)
	for _, tid := range tids {
		if stat, err := proc.ReadStat(tid); err == nil {
			counts[stat.State]++
		}
	}
	return counts
}

// freezer returns a Freezer that is closed before the subjects started earlier
// are waited for.
func freezer(t testing.TB) *Freezer {
	f := New()
	t.Cleanup(f.Close)
	return f
}

// onDoomedThread runs f on a thread that ends when f returns.
func onDoomedThread(f func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			f()
			return
		}
		defer runtime.UnlockOSThread() // Go never ends the main thread
		onDoomedThread(f)
	}()
	<-done
}
