package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"lull.example/lull/internal/base/statefile"
)

// Format is the version of everything that lull stores. Each release raises it, so that earlier releases refuse its files.
// Format 2 packed the stacks. Format 3 added checksums, and the log of hits that both daemons share. Format 4 added bundles of hits.
// A change to a stored type that old files do not decode into needs a step in the package migrate.
const Format = 5

const firstSealedFormat = 3

const (
	// lockPatience outlasts a daemon that is on its way out, such as the agent of a killed watchdog.
	lockPatience = 4 * time.Second
	// scrubPatience is how long opening waits for the whole file to be checked. A larger one is finished slowly, in the background.
	scrubPatience = 100 * time.Millisecond
	// mappedBytes of address space let the file grow while it is being read.
	mappedBytes = 8 << 30
	growthBytes = 1 << 20
	asideSuffix = ".damaged-"
)

var errReplaced = errors.New("the file was replaced while it was being opened")

// A Migration converts the tables of formats 1 and 2 that have changed. All others are copied.
type Migration struct {
	Replaces func(table string) bool
	Run      func(old *Tx, db *DB) error
}

// Open opens or creates the file at path. One that is damaged is set aside, and an empty one takes its place.
func Open(path string, migration Migration) (db *DB, err error) {
	if err := statefile.MakeFolder(filepath.Dir(path)); err != nil {
		return nil, err
	}
	for range 5 {
		if db, err = open(path, migration); !errors.Is(err, ErrDamaged) && !errors.Is(err, errReplaced) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, withoutPath(err))
	}
	files, err := os.ReadDir(filepath.Dir(path))
	for _, file := range files {
		if strings.HasPrefix(file.Name(), filepath.Base(path)+asideSuffix) {
			db.asides = append(db.asides, filepath.Join(filepath.Dir(path), file.Name()))
		}
	}
	return db, err
}

func open(path string, migration Migration) (*DB, error) {
	db, err := openBolt(path)
	if err != nil {
		return nil, err
	}
	var found int
	doubtful, err := db.checkMetas()
	if err == nil && doubtful {
		err = db.goOnFromOlder()
	}
	if err == nil {
		err = db.checkInlineTables()
	}
	if err == nil {
		found, err = db.readFormat()
	}
	switch {
	case err != nil:
	case found == 0:
		if err = db.checkPages(); err == nil { // it may only have lost its list of tables
			err = cmp.Or(db.Update(writeFormat), statefile.Sync(db.file))
		}
	case found < firstSealedFormat:
		if err = db.migrate(migration); err == nil {
			err = errReplaced
		}
	case found > Format:
		err = fmt.Errorf("it has format %d, and this lull reads format %d; upgrade lull", found, Format)
	default:
		if err = db.startScrub(scrubPatience); err == nil && (doubtful || found < Format) {
			_ = db.Update(writeFormat) // or else the next write does the same, which also replaces a damaged meta page
		}
	}
	if db.condemn(err); err != nil {
		_ = db.Close() // it has no unwritten change
		return nil, err
	}
	_ = db.run(false, func(file *fileTables) { db.version.Store(int64(file.tx.ID())) }) // damage shows at the next call
	return db, nil
}

// roomFor returns how much to map. A write that outgrows that waits for every read, so under
// a limit on address space it is still enough for the file to grow while it is scrubbed.
func roomFor(path string) int {
	room := addressSpace() / 32
	if info, err := os.Stat(path); err == nil {
		room += uint64(info.Size())
	}
	return int(min(room, mappedBytes))
}

func openBolt(path string) (*DB, error) {
	db := &DB{openFile: &openFile{path: path, damaged: make(chan struct{})}}
	options := &bolt.Options{Timeout: lockPatience, FreelistType: bolt.FreelistMapType, InitialMmapSize: roomFor(path)}
	options.OpenFile = func(name string, flag int, mode fs.FileMode) (_ *os.File, err error) {
		db.file, err = os.OpenFile(name, flag, mode)
		return db.file, err
	}
	err := catch(func() {
		defer blameFile()
		var err error
		db.bolt, err = bolt.Open(path, 0o600, options)
		check(err)
	})
	errno, fromKernel := errors.AsType[syscall.Errno](err)
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, ErrInUse
	case err != nil && !errors.Is(err, ErrDamaged) && (!fromKernel || errno == syscall.EIO):
		err = damage("%v", err)
	}
	if db.condemn(err); err != nil {
		return nil, err
	}
	db.bolt.AllocSize = growthBytes
	locked, _ := db.file.Stat()
	if present, _ := os.Stat(path); !os.SameFile(locked, present) { // by the daemon whose lock this one waited for
		return nil, errors.Join(errReplaced, db.bolt.Close())
	}
	return db, nil
}

// startScrub checks the whole file as it is now.
func (db *DB) startScrub(patience time.Duration) error {
	snapshot, err := db.snapshot()
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	snapshot.restAt = time.Now().Add(patience)
	db.scrubbing.Go(func() {
		err := snapshot.scrub(true)
		db.condemn(err)
		result <- err
	})
	select {
	case err := <-result:
		return err
	case <-time.After(patience):
		return nil
	}
}

// checkPages checks a file that has no checksums. Each page must be in use or free.
func (db *DB) checkPages() error {
	snapshot, err := db.snapshot()
	if err != nil {
		return err
	}
	return snapshot.scrub(false)
}

// migrate writes a file of the present format beside this one, and then puts it in its place.
func (db *DB) migrate(migration Migration) error {
	if err := db.checkPages(); err != nil {
		return err
	}
	slog.Info("converting a file of an older format", "file", db.path)
	path := db.path + ".new"
	_ = os.Remove(path) // left by a conversion that was cut short
	defer os.Remove(path)
	next, err := openBolt(path)
	if err != nil {
		return err
	}
	defer next.Close()
	next.bolt.NoSync = true
	err = db.run(false, func(file *fileTables) {
		file.unsealed = true
		old := &Tx{file}
		check(next.Update(writeFormat))
		for _, table := range file.names() {
			if table != formatTable && (migration.Replaces == nil || !migration.Replaces(table)) {
				check(copyTable(Table[[]byte](table), old, next))
			}
		}
		if migration.Run != nil {
			check(migration.Run(old, next))
		}
	})
	if err == nil {
		err = statefile.Rename(path, db.path)
	}
	if err != nil {
		return fmt.Errorf("cannot convert it to format %d, which needs room for a second copy: %w", Format, err)
	}
	return nil
}

func copyTable(table Table[[]byte], old *Tx, db *DB) error {
	keys := func(yield func(string) bool) {
		table.From(old, "")(func(key string, _ []byte) bool { return yield(key) })
	}
	return InBatches(db, keys, func(string) int { return 0 }, func(tx *Tx, keys []string) {
		for _, key := range keys {
			table.Put(tx, key, table.At(old, key))
		}
	})
}
