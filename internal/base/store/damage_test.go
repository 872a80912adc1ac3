package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

var damageRuns = flag.Uint64("damage-runs", 400, "how many damaged files to open")

var sampleTables = []Table[[]byte]{"small", "many", "large"}

func contents(db *DB) (Memory, error) {
	return Read(db, func(tx *Tx) Memory {
		all := Memory{}
		for _, table := range sampleTables {
			for key := range table.From(tx, "") {
				table.Put(all.Tx(), key, table.At(tx, key))
			}
		}
		return all
	})
}

// sample returns a file with inline tables, branches, long values and free pages, and its last two versions.
func sample(t *testing.T) (file []byte, versions []Memory) {
	path := filepath.Join(t.TempDir(), "db")
	db, random := mustOpen(t, path), rand.New(rand.NewPCG(1, 1))
	for range 12 {
		must.Succeed(t, db.Update(func(tx *Tx) {
			sampleTables[0].Put(tx, Key(random.Uint64N(3)), []byte("x"))
			sampleTables[2].Put(tx, Key(random.Uint64N(3)), make([]byte, random.IntN(9000)))
			for range 80 {
				sampleTables[1].Put(tx, Key(random.Uint64N(900)), fmt.Append(nil, random.Int()))
				sampleTables[1].Delete(tx, Key(random.Uint64N(900)))
			}
		}))
		versions = append(versions, must.Get(contents(db)))
	}
	size := must.Get(Read(db, func(tx *Tx) int64 { return tx.tables.(*fileTables).tx.Size() }))
	return must.Get(os.ReadFile(path))[:size], versions[len(versions)-2:]
}

func spoil(file []byte, random *rand.Rand) []byte {
	file = bytes.Clone(file)
	page := func() []byte { return file[random.IntN(len(file)/4096)*4096:][:4096] }
	switch random.IntN(7) {
	case 0:
		file[random.IntN(len(file))] ^= 1 << random.IntN(8)
	case 1, 2: // headers and offsets
		page()[random.IntN(80)] ^= 1 << random.IntN(8)
	case 3:
		clear(page())
	case 4:
		copy(page()[8:], page()[8:])
	case 5:
		copy(page()[random.IntN(32):], bytes.Repeat([]byte{0xff}, random.IntN(4096)))
	case 6:
		return file[:1+random.IntN(len(file))]
	}
	return file
}

func TestDamageIsHarmlessOrFoundAtOpen(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	file, versions := sample(t)
	dir, found := t.TempDir(), uint64(0)
	for seed := range *damageRuns {
		path, spoilt := filepath.Join(dir, "db"), spoil(file, rand.New(rand.NewPCG(seed, 2)))
		must.Succeed(t, os.WriteFile(path, spoilt, 0o600))
		db, err := Open(path, Migration{})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if db.scrubbing.Wait(); db.IsDamaged() { // on a busy machine
			db = must.Get(Open(path, Migration{}))
		}
		got := must.Get(contents(db))
		switch {
		case len(db.asides) > 0:
			metasAlone := len(spoilt) == len(file) && bytes.Equal(spoilt[2*4096:], file[2*4096:])
			usable := metasAlone && slices.ContainsFunc(versions, func(v Memory) bool { return reflect.DeepEqual(got, v) })
			if found++; len(got) > 0 && !usable || !bytes.Equal(must.Get(os.ReadFile(db.asides[0])), spoilt) || !strings.Contains(db.Problem(), db.asides[0]) {
				t.Fatalf("seed %d: the file was not replaced and kept", seed)
			}
			for _, aside := range db.asides {
				must.Succeed(t, os.Remove(aside))
			}
		case !reflect.DeepEqual(got, versions[1]):
			t.Fatalf("seed %d: the contents have changed", seed)
		}
		db.bolt.NoSync = true
		must.Succeed(t, errors.Join(db.Update(sampleTables[1].Drop), db.Close(), os.Remove(path)))
	}
	if found < *damageRuns/4 || found == *damageRuns {
		t.Errorf("%d of %d files were set aside", found, *damageRuns)
	}
}

func TestAFlippedBitInAMetaPageLosesNothing(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	file, versions := sample(t)
	path := filepath.Join(t.TempDir(), "db")
	for n := range 2 * metaEnd {
		spoilt := bytes.Clone(file)
		spoilt[n/metaEnd*4096+n%metaEnd] ^= 1 << (n % 8)
		must.Succeed(t, os.WriteFile(path, spoilt, 0o600))
		db := must.Get(Open(path, Migration{}))
		if got := must.Get(contents(db)); !reflect.DeepEqual(got, versions[1]) || db.Problem() != "" {
			t.Fatalf("byte %d of page %d: an entry is lost, or %q", n%metaEnd, n/metaEnd, db.Problem())
		}
		must.Succeed(t, db.Close())
	}
}

func TestAMetaPageIsDamagedWhileTheFileIsOpen(t *testing.T) {
	for name, spoil := range map[string]byte{"mended": 1, "reported": 0xff} {
		path := filepath.Join(t.TempDir(), "db")
		db := mustOpen(t, path)
		must.Succeed(t, errors.Join(numbers.appendTo(db), numbers.appendTo(db)))
		at, b := db.version.Load()%2*4096+rootAt, []byte{0}
		must.Get(db.file.ReadAt(b, at))
		must.Get(db.file.WriteAt([]byte{b[0] ^ spoil}, at))
		if _, err := Read(db, numbers.Last); !errors.Is(err, ErrDamaged) || db.Close() != nil {
			t.Fatalf("%s: got %v", name, err)
		}
		for range 2 {
			db = must.Get(Open(path, Migration{}))
			got := fmt.Sprint(must.Get(Read(db, numbers.Last)), len(db.asides))
			if want := map[string]string{"mended": "2 0", "reported": "1 1"}[name]; got != want || db.Close() != nil {
				t.Errorf("%s: it has %s entries and copies, want %s", name, got, want)
			}
		}
	}
}

func TestDamageIsFoundLater(t *testing.T) {
	file, _ := sample(t)
	for name, spoilt := range map[string][]byte{
		"cut":     file[:3*4096],
		"zeroed":  append(bytes.Clone(file[:2*4096]), make([]byte, len(file))...),
		"changed": bytes.ReplaceAll(file, []byte("12"), []byte("21")),
	} {
		path := filepath.Join(t.TempDir(), "db")
		must.Succeed(t, os.WriteFile(path, file, 0o600))
		db := mustOpen(t, path)
		db.scrubbing.Wait()
		must.Succeed(t, os.WriteFile(path, spoilt, 0o600))
		if _, err := contents(db); !errors.Is(err, ErrDamaged) || !db.IsDamaged() || !errors.Is(numbers.appendTo(db), ErrDamaged) {
			t.Errorf("%s: got %v", name, err)
		}
		if next := mustOpen(t, path); len(next.asides) != 1 || numbers.appendTo(next) != nil {
			t.Errorf("%s: it was not replaced", name)
		}
	}
}

func (l Log[V]) appendTo(db *DB) error { return db.Update(func(tx *Tx) { l.Append(tx, *new(V)) }) }

func TestABugIsNotTakenForDamage(t *testing.T) {
	db := mustOpen(t, filepath.Join(t.TempDir(), "db"))
	must.Succeed(t, numbers.appendTo(db))
	defer func() {
		if recover() == nil || db.IsDamaged() {
			t.Error("the panic was swallowed, or the file set aside")
		}
	}()
	_ = db.View(func(tx *Tx) {
		for range numbers.After(tx, 0) {
			panic("a bug")
		}
	})
}

func TestSoundFilesAreNeverSetAside(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "db"), rand.New(rand.NewPCG(3, 3))
	for range *damageRuns / 10 {
		db := must.Get(Open(path, Migration{}))
		if err := must.Get(db.snapshot()).scrub(true); err != nil || len(db.asides) > 0 {
			t.Fatal("it was set aside: ", err)
		}
		db.bolt.NoSync = true
		for range 4 {
			must.Succeed(t, db.Update(func(tx *Tx) {
				table, from, adding := sampleTables[random.IntN(3)], random.Uint64N(4000), random.IntN(2) == 0
				for n := range random.Uint64N(2000) {
					if key := Key(from+n) + strings.Repeat("k", 150); adding {
						table.Put(tx, key, make([]byte, random.IntN(1<<random.IntN(13))))
					} else {
						table.Delete(tx, key)
					}
				}
			}))
		}
		must.Succeed(t, db.Close())
	}
}

// A file too large to check at once is opened, and set aside when the check reaches the damage.
func TestDamageIsFoundInTheBackground(t *testing.T) {
	file, _ := sample(t)
	path := filepath.Join(t.TempDir(), "db")
	must.Succeed(t, os.WriteFile(path, bytes.ReplaceAll(file, []byte("12"), []byte("21")), 0o600))
	db := must.Get(openBolt(path))
	defer db.Close()
	must.Succeed(t, db.startScrub(0))
	must.Happen(t, "the damage to be found", db.IsDamaged)
}

// bbolt copies a small table to the heap, and would read whatever lies beyond the copy.
func TestAnEntryThatOverrunsASmallTableIsFoundAtOpen(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	file, _ := sample(t)
	lastSizes := func(value uint32) []byte { // of the format's table, whose entries follow
		return append(native.AppendUint32(native.AppendUint32(nil, uint32(len(versionKey))), value), summaryKey...)
	}
	spoilt, path := bytes.ReplaceAll(file, lastSizes(1), lastSizes(9)), filepath.Join(t.TempDir(), "db")
	must.Succeed(t, os.WriteFile(path, spoilt, 0o600))
	if db := mustOpen(t, path); len(db.asides) != 1 {
		t.Errorf("these files were set aside: %v", db.asides)
	}
}

func TestAFileThatHasLostItsTablesIsNotTakenForNew(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	file, _ := sample(t)
	for _, meta := range [][]byte{file, file[4096:]} {
		root := file[native.Uint64(meta[rootAt:])*4096:]
		native.PutUint16(root[10:], 0) // with four tables, that is one flipped bit
	}
	path := filepath.Join(t.TempDir(), "db")
	must.Succeed(t, os.WriteFile(path, file, 0o600))
	if db := mustOpen(t, path); len(db.asides) != 1 {
		t.Errorf("these files were set aside: %v", db.asides)
	}
}
