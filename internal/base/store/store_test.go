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

func TestLogStaysWithinItsBudget(t *testing.T) {
	db := open(t, filepath.Join(t.TempDir(), "db"))
	const budget = 6 // bytes of JSON, which is digits
	for _, step := range []struct {
		add       int
		trimFirst bool
		want      []int
	}{
		{add: 11, want: []int{11}},
		{add: 2222, want: []int{11, 2222}},
		{add: 3, want: []int{2222, 3}},
		{add: 4444444, want: []int{4444444}},
		{add: 55555, want: []int{55555}},
		{add: 666, trimFirst: true, want: []int{666}},
		{add: 777, want: []int{666, 777}},
	} {
		err := db.Update(func(tx *Tx) (err error) {
			if step.trimFirst {
				err = numbers.Trim(tx, numbers.Last(tx))
			}
			_, appendErr := numbers.AppendWithin(tx, step.add, budget)
			return errors.Join(err, appendErr)
		})
		if got := readAll(t, db); err != nil || !slices.Equal(got, step.want) {
			t.Fatalf("after adding %d the log is %v (error: %v), want %v", step.add, got, err, step.want)
		}
	}
}

func TestValuesOfFormat1AreReadAsBytes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	db := open(t, path)
	if err := errors.Join(Table[[]int]("t").Save(db, "old", []int{1}), formatTable.Save(db, "version", 1), db.Close()); err != nil {
		t.Fatal(err)
	}
	db, table := open(t, path), Table[[]byte]("t")
	if err := table.Save(db, "new", []byte("\xff")); err != nil {
		t.Fatal(err)
	}
	for key, want := range map[string]string{"old": "[1]", "new": "\xff"} {
		if got, err := table.Load(db, key); err != nil || string(got) != want {
			t.Errorf("%s is %q, %v", key, got, err)
		}
	}
}
