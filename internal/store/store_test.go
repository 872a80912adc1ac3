package store

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

const numbers = Log[int]("numbers")

func open(t *testing.T, path string) *DB {
	t.Helper()
	db, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func readAll(t *testing.T, db *DB) (all []int) {
	t.Helper()
	if err := db.View(func(tx *Tx) error {
		return numbers.Scan(tx, 0, func(_ uint64, n int) bool {
			all = append(all, n)
			return true
		})
	}); err != nil {
		t.Fatal(err)
	}
	return all
}

func TestConcurrentWritesEachHappenOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	db := open(t, path)
	var writers sync.WaitGroup
	var want []int
	for n := range 200 {
		want = append(want, n)
		writers.Go(func() {
			if err := db.Update(func(tx *Tx) error { _, err := numbers.Append(tx, n); return err }); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if err := db.Close(); err != nil {
		t.Fatal(err)
	}
	if got := slices.Sorted(slices.Values(readAll(t, open(t, path)))); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestLogKeepsItsNewest(t *testing.T) {
	db := open(t, filepath.Join(t.TempDir(), "db"))
	for n := range 10 {
		if err := db.Update(func(tx *Tx) error { _, err := numbers.AppendKeeping(tx, n, 3); return err }); err != nil {
			t.Fatal(err)
		}
	}
	if got := readAll(t, db); !slices.Equal(got, []int{7, 8, 9}) {
		t.Errorf("got %v", got)
	}
}

func TestOpenRefuses(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	db := open(t, path)
	if _, err := Open(path); !errors.Is(err, ErrInUse) {
		t.Errorf("a second Open gave %v", err)
	}
	if err := errors.Join(formatTable.Save(db, "version", format+1), db.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(path); err == nil || !strings.Contains(err.Error(), "upgrade lull") {
		t.Errorf("a newer format gave %v", err)
	}
}
