package store

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"lull.example/fernhill/internal/message"
	"lull.example/fernhill/internal/record"
)

func TestBolt(t *testing.T) {
	testStore(t, func(rec *record.Recorder) (Store, error) { return OpenBolt(t.TempDir(), rec) })
}

func TestPostgres(t *testing.T) {
	debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if _, err := exec.LookPath("initdb"); err != nil && len(debian) == 0 {
		t.Skip("PostgreSQL is not installed")
	}
	dir, err := os.MkdirTemp("", "postgres")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port.Close()
	fernhill := filepath.Join(dir, "fernhill")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", fernhill, "../../cmd/fernhill").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	server := exec.Command(fernhill, "postgres", "--data", filepath.Join(dir, "data"), "--address", port.Addr().String())
	server.Stderr = t.Output()
	if err := errors.Join(os.Chmod(dir, 0o755), server.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if err := errors.Join(server.Process.Signal(syscall.SIGINT), server.Wait()); err != nil {
			t.Error(err)
		}
	}()
	testStore(t, func(rec *record.Recorder) (Store, error) {
		return OpenPostgres(t.Context(), "postgres://fernhill@"+port.Addr().String()+"/postgres", rec)
	})
}

// testStore overruns one lock, and then commits under the same lock in time.
func testStore(t *testing.T, open func(*record.Recorder) (Store, error)) {
	records := t.TempDir()
	rec, err := record.Open(records, "store-1", "store", "h1", time.Second)
	if err != nil {
		t.Fatal(err)
	}
	s, err := open(rec)
	if err != nil {
		t.Fatal(err)
	}
	book := func(order uint64, work time.Duration) error {
		tx, err := s.Lock(t.Context(), message.Slot{Number: 7})
		if err != nil {
			return err
		}
		time.Sleep(work)
		_, err = s.Commit(t.Context(), message.Commit{Transaction: tx, Write: message.Write{Customer: "c", Order: order}})
		return err
	}
	if err := book(1, 2*LockLimit); !errors.Is(err, ErrAborted) {
		t.Errorf("an overrun gave %v", err)
	}
	rec.Flush()
	processes, err := record.ReadAll(records)
	if err != nil || !slices.ContainsFunc(processes[0].Entries, func(e record.Entry) bool { return e.Incident != nil && e.Incident.Kind == record.Abort }) {
		t.Errorf("the record has no abort (error: %v)", err)
	}
	for _, order := range []uint64{2, 10, 11} {
		if err := book(order, 0); err != nil {
			t.Fatal(err)
		}
	}
	orders, err := s.List(t.Context(), message.Span{Customer: "c", From: 1, To: 10})
	if slices.Sort(orders); err != nil || !slices.Equal(orders, []uint64{2, 10}) {
		t.Errorf("listed %v (error: %v), want 2 and 10", orders, err)
	}
}
