package store

import (
	"errors"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	bolt "go.etcd.io/bbolt"

	"lull.example/lull/internal/base/must"
)

const numbers = Log[int]("numbers")

func mustOpen(t *testing.T, path string) *DB {
	t.Helper()
	db := must.Get(Open(path, Migration{}))
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func readAll(db *DB) (all []int) {
	return must.Get(Read(db, func(tx *Tx) []int {
		for _, n := range numbers.After(tx, 0) {
			all = append(all, n)
		}
		return all
	}))
}

func TestConcurrentWritesEachHappenOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	db := mustOpen(t, path)
	var writers sync.WaitGroup
	var want []int
	for n := range 200 {
		want = append(want, n)
		writers.Go(func() {
			if err := db.Update(func(tx *Tx) { numbers.Append(tx, n) }); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	must.Succeed(t, db.Close())
	if got := slices.Sorted(slices.Values(readAll(mustOpen(t, path)))); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestPostsDoNotWaitAndStayInOrder(t *testing.T) {
	db := mustOpen(t, filepath.Join(t.TempDir(), "db"))
	slow := make(chan struct{})
	for n := range 5 {
		db.Post(func(tx *Tx) { <-slow; numbers.Append(tx, n) }, func(error) {})
	}
	close(slow)
	if db.Settle(); !slices.Equal(readAll(db), []int{0, 1, 2, 3, 4}) {
		t.Errorf("got %v", readAll(db))
	}
}

// writeBare writes a file as another release would.
func writeBare(t *testing.T, path string, entries ...[3]string) {
	file := must.Get(bolt.Open(path, 0o600, nil))
	must.Succeed(t, errors.Join(file.Update(func(tx *bolt.Tx) (err error) {
		for _, e := range entries {
			err = errors.Join(err, must.Get(tx.CreateBucketIfNotExists([]byte(e[0]))).Put([]byte(e[1]), []byte(e[2])))
		}
		return err
	}), file.Close()))
}

func TestOpenRefuses(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "db")
	mustOpen(t, path)
	if _, err := Open(path, Migration{}); !errors.Is(err, ErrInUse) {
		t.Errorf("a second Open gave %v", err)
	}
	writeBare(t, path+"-newer", [3]string{"format", "version", strconv.Itoa(Format + 1)})
	if _, err := Open(path+"-newer", Migration{}); err == nil || !strings.Contains(err.Error(), "upgrade lull") {
		t.Errorf("a newer format gave %v", err)
	}
}

func TestLogStaysWithinItsBudget(t *testing.T) {
	db := mustOpen(t, filepath.Join(t.TempDir(), "db"))
	const budget = 6 // bytes of JSON, which is digits
	for _, want := range [][]int{{11}, {11, 2222}, {2222, 3}, {4444444}, {55555}, {666}, {666, 777}} {
		must.Succeed(t, db.Update(func(tx *Tx) { numbers.AppendWithin(tx, want[len(want)-1], budget) }))
		if got := readAll(db); !slices.Equal(got, want) {
			t.Fatalf("the log is %v, want %v", got, want)
		}
	}
}

func TestMigrationIsAllOrNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	writeBare(t, path, [3]string{"format", "version", "1"}, [3]string{"kept", "k", "[1]"}, [3]string{"old", "k", "7"})
	failure := errors.New("cut short")
	migration := Migration{Replaces: func(table string) bool { return table == "old" }, Run: func(old *Tx, db *DB) error {
		return errors.Join(db.Update(func(tx *Tx) { numbers.Append(tx, Table[int]("old").At(old, "k")) }), failure)
	}}
	if _, err := Open(path, migration); !errors.Is(err, failure) {
		t.Fatalf("got %v", err)
	}
	failure = nil
	for range 2 {
		db := must.Get(Open(path, migration))
		kept, old := must.Get(Table[[]byte]("kept").Load(db, "k")), must.Get(Table[int]("old").Load(db, "k"))
		if string(kept) != "[1]" || old != 0 || !slices.Equal(readAll(db), []int{7}) || db.Problem() != "" {
			t.Errorf("got %s, %d, %v and %q", kept, old, readAll(db), db.Problem())
		}
		must.Succeed(t, db.Close())
	}
}

// Earlier releases refuse a file by the number in its summary.
func TestOpeningAFileRaisesItsFormat(t *testing.T) {
	t.Parallel()
	for older := byte(firstSealedFormat); older < Format; older++ {
		path := filepath.Join(t.TempDir(), "db")
		summary, _ := seal(formatTable, []byte(summaryKey), []byte{older, 0, 0, 0, 0, 0, 0, 0, 0})
		writeBare(t, path, [3]string{formatTable, versionKey, "3"}, [3]string{formatTable, summaryKey, string(summary)})
		db := mustOpen(t, path)
		if got := must.Get(db.readFormat()); got != Format || db.Problem() != "" {
			t.Errorf("a file of format %d has format %d once it is open, and the problem %q", older, got, db.Problem())
		}
	}
}
