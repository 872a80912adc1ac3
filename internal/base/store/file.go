package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"runtime/debug"
	"strconv"
	"time"

	bolt "go.etcd.io/bbolt"
)

// The format's table has the number as text, which every release can read, and
// the summary: the number again and the sum of all other checksums. So no entry goes missing unnoticed.
const (
	formatTable = "format"
	versionKey  = "version"
	summaryKey  = "summary"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(table string, key, value []byte) uint32 {
	return crc32.Update(crc32.Update(crc32.Checksum([]byte(table), castagnoli), castagnoli, key), castagnoli, value)
}

func seal(table string, key, value []byte) (sealed []byte, sum uint32) {
	sum = checksum(table, key, value)
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, len(value)+crc32.Size), value...), sum), sum
}

func unseal(table string, key, sealed []byte) (value []byte, sum uint32) {
	end := len(sealed) - crc32.Size
	if end < 0 || checksum(table, key, sealed[:end]) != binary.BigEndian.Uint32(sealed[end:]) {
		check(damage("an entry of the table %.40q has a wrong checksum", table))
	}
	return sealed[:end], binary.BigEndian.Uint32(sealed[end:])
}

// An abort is a panic that ends a transaction with an error, so that its steps need not return one.
type abort struct{ error }

func check(err error) {
	if err != nil {
		panic(abort{err})
	}
}

func damage(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// catch returns the error of an abort. Meanwhile a read beyond the end of a mapped file only panics.
func catch(do func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case abort:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	do()
	return nil
}

// blameFile is deferred around each use of bbolt, which panics at a bad page. A panic elsewhere is a bug, and stays one.
func blameFile() {
	switch cause := recover().(type) {
	case nil:
	case abort:
		panic(cause)
	default:
		check(damage("%v", cause))
	}
}

func (db *DB) transact(writable bool, do func(*Tx)) error {
	return db.run(writable, func(file *fileTables) { do(&Tx{file}) })
}

func (db *DB) run(writable bool, do func(*fileTables)) error {
	if db.IsDamaged() {
		return fmt.Errorf("%s: %w", db.path, ErrDamaged)
	}
	err := catch(func() {
		file := db.begin(writable)
		defer file.end()
		db.shed(file)
		do(file)
		if version := file.tx.ID(); file.commit() {
			db.version.Store(int64(version))
		}
	})
	db.condemn(err)
	return err
}

// shedPeriod is how long a page of the file that has been read may count as this process's memory.
const shedPeriod = 250 * time.Millisecond

// shed unmaps the pages that were read. They stay in the kernel's cache, and the transaction keeps the mapping in place.
func (db *DB) shed(file *fileTables) {
	if last, now := db.shedAt.Load(), time.Now().UnixNano(); time.Duration(now-last).Abs() > shedPeriod && db.shedAt.CompareAndSwap(last, now) {
		unmapPages(db.bolt.Info().Data, file.tx.Size())
	}
}

// fileTables is a transaction on the file.
type fileTables struct {
	tx       *bolt.Tx
	unsealed bool // it has format 1 or 2
	changed  bool
	removed  int    // entries, and so at most that many pages are empty
	added    uint64 // to the sum of checksums
}

func (db *DB) begin(writable bool) *fileTables {
	defer blameFile()
	least := db.version.Load()
	if writable {
		least++
	}
	tx, err := db.bolt.Begin(writable)
	check(err)
	if int64(tx.ID()) < least {
		_ = tx.Rollback() // it has done nothing
		check(errFellBack)
	}
	return &fileTables{tx: tx}
}

func (f *fileTables) end() {
	defer blameFile()
	_ = f.tx.Rollback() // fails after a commit
}

func (f *fileTables) commit() (wrote bool) {
	defer blameFile()
	if f.changed {
		_, sum := f.summary()
		f.put(formatTable, summaryKey, binary.BigEndian.AppendUint64([]byte{Format}, sum+f.added))
		check(f.tx.Commit())
	}
	return f.changed
}

func (f *fileTables) summary() (format int, sum uint64) {
	if data := f.get(formatTable, summaryKey); data != nil {
		return int(data[0]), binary.BigEndian.Uint64(data[1:])
	}
	return 0, 0
}

func writeFormat(tx *Tx) {
	file := tx.tables.(*fileTables)
	check(file.create(formatTable).Put([]byte(versionKey), []byte(strconv.Itoa(Format))))
}

// readFormat returns 0 for an empty file.
func (db *DB) readFormat() (found int, err error) {
	err = db.run(false, func(file *fileTables) {
		if found, _ = file.summary(); found > 0 || len(file.names()) == 0 {
			return
		}
		file.unsealed = true
		if found, _ = strconv.Atoi(string(file.get(formatTable, versionKey))); found <= 0 || firstSealedFormat <= found && found <= Format {
			check(damage("it does not say which format it has"))
		}
	})
	return found, err
}

func (f *fileTables) names() (names []string) {
	defer blameFile()
	check(f.tx.ForEach(func(name []byte, _ *bolt.Bucket) error {
		names = append(names, string(name))
		return nil
	}))
	return names
}

func (f *fileTables) create(table string) *bolt.Bucket {
	bucket, err := f.tx.CreateBucketIfNotExists([]byte(table))
	check(err)
	f.changed = true
	return bucket
}

func (f *fileTables) value(table string, key, stored []byte) []byte {
	if stored != nil && !f.unsealed {
		stored, _ = unseal(table, key, stored)
	}
	return bytes.Clone(stored)
}

func (f *fileTables) get(table, key string) []byte {
	defer blameFile()
	if bucket := f.tx.Bucket([]byte(table)); bucket != nil {
		return f.value(table, []byte(key), bucket.Get([]byte(key)))
	}
	return nil
}

// forget takes an entry out of the sum, and reports whether there is one.
func (f *fileTables) forget(bucket *bolt.Bucket, key string) bool {
	stored := bucket.Get([]byte(key))
	if stored != nil {
		f.added -= uint64(binary.BigEndian.Uint32(stored[len(stored)-crc32.Size:]))
	}
	return stored != nil
}

func (f *fileTables) put(table, key string, value []byte) {
	defer blameFile()
	bucket := f.create(table)
	bucket.FillPercent = 0.9 // most keys are added at the end of a range
	f.forget(bucket, key)
	sealed, sum := seal(table, []byte(key), value)
	f.added += uint64(sum)
	check(bucket.Put([]byte(key), sealed))
}

func (f *fileTables) remove(table, key string) {
	defer blameFile()
	if bucket := f.tx.Bucket([]byte(table)); bucket != nil && f.forget(bucket, key) {
		f.changed, f.removed = true, f.removed+1
		check(bucket.Delete([]byte(key)))
	}
}

func (f *fileTables) drop(table string) {
	defer blameFile()
	if bucket := f.tx.Bucket([]byte(table)); bucket != nil {
		for key := range f.scan(table, "", false) {
			f.forget(bucket, key)
		}
		f.changed = true
		check(f.tx.DeleteBucket([]byte(table)))
	}
}

func (f *fileTables) scan(table, from string, backward bool) iter.Seq2[string, []byte] {
	// Deletes leave empty pages until the commit. bbolt's Prev gives nil at one as it does at the table's
	// beginning, and its Last never returns if all are empty. So a backward scan ends by the first key.
	var cursor *bolt.Cursor
	var first, key []byte
	next := func() (string, []byte) {
		defer blameFile()
		var stored []byte
		switch {
		case cursor == nil:
			bucket := f.tx.Bucket([]byte(table))
			if bucket == nil {
				return "", nil
			}
			if backward {
				if first, _ = bucket.Cursor().First(); first == nil || string(first) >= from {
					return "", nil
				}
			}
			cursor = bucket.Cursor()
			if key, stored = cursor.Seek([]byte(from)); backward && key == nil {
				key, stored = cursor.Last()
			} else if backward {
				key, stored = cursor.Prev()
			}
		case !backward:
			key, stored = cursor.Next()
		case bytes.Compare(key, first) <= 0:
			return "", nil
		default:
			key, stored = cursor.Prev()
		}
		for skipped := 0; backward && key == nil && skipped < f.removed; skipped++ {
			key, stored = cursor.Prev()
		}
		return string(key), f.value(table, key, stored)
	}
	return func(yield func(string, []byte) bool) {
		for key, value := next(); key != "" && yield(key, value); {
			key, value = next()
		}
	}
}
