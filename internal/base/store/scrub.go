package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// bbolt's own check crashes or hangs on some damage, and leaves the whole file
// resident. So this one reads the pages itself, and trusts nothing in them.

// The layout of bbolt's files, version 2.
const (
	headerBytes  = 16 // of a page: id, flags, count, overflow
	elementBytes = 16
	branchPage   = 0x01
	leafPage     = 0x02
	freelistPage = 0x10
	bucketBytes  = 16 // root page, sequence; then the page itself, if it is inline
	longFreelist = 0xffff
	// In a meta page.
	rootAt, freelistAt, pagesAt = 32, 48, 56
)

const scrubWork, scrubRest = time.Millisecond, 19 * time.Millisecond

var (
	native     = binary.NativeEndian
	errClosing = errors.New("the file is being closed")
)

// A snapshot is one version of the file, whose pages stay as they are until it has been scrubbed.
type snapshot struct {
	db       *DB
	held     *fileTables
	pageSize int
	meta     []byte
	used     []bool
	restAt   time.Time // zero for never
}

// snapshot must be called before the first write, which would reuse the meta page.
func (db *DB) snapshot() (s *snapshot, err error) {
	err = catch(func() {
		s = &snapshot{db: db, held: db.begin(false), pageSize: db.bolt.Info().PageSize}
		s.meta = s.read(uint64(s.held.tx.ID()%2), 1)
	})
	return s, err
}

// Scrub checks the whole file, while writes go on. A damaged file is set aside.
func (db *DB) Scrub() error {
	var held *snapshot
	err := db.run(true, func(*fileTables) { // as a writer, so that the meta page stays as it is
		var err error
		held, err = db.snapshot()
		check(err)
	})
	if err == nil {
		err = held.scrub(true)
	}
	db.condemn(err)
	return err
}

// scrub checks that no page is used twice, that keys are in order, and perhaps every checksum.
func (s *snapshot) scrub(sealed bool) error {
	return catch(func() {
		defer s.held.end()
		defer blameFile() // an offset out of range
		s.used = make([]bool, native.Uint64(s.meta[pagesAt:]))
		s.use(0, 2)
		s.useFreelist()
		var sum uint64
		s.walk(s.page(native.Uint64(s.meta[rootAt:])), nil, nil, func(name, bucket []byte, flags uint32) {
			table, root := string(name), bucket[bucketBytes:]
			if id := native.Uint64(bucket); id != 0 {
				root = s.page(id)
			}
			expect(flags == 1, "a table is not marked as one")
			s.walk(root, nil, nil, func(key, value []byte, flags uint32) {
				expect(flags == 0, "an entry is marked as a table")
				if sealed && table != formatTable {
					_, checksum := unseal(table, key, value)
					sum += uint64(checksum)
				}
			})
		})
		_, want := s.held.summary()
		expect(sum == want && (sealed || !slices.Contains(s.used, false)), "entries are missing")
	})
}

// checkInlineTables must come before bbolt reads any table. It copies an inline one to the heap, and trusts its offsets.
func (db *DB) checkInlineTables() error {
	s, err := db.snapshot()
	if err != nil {
		return err
	}
	return catch(func() {
		defer s.held.end()
		defer blameFile() // an offset out of range
		s.used = make([]bool, native.Uint64(s.meta[pagesAt:]))
		s.walk(s.page(native.Uint64(s.meta[rootAt:])), nil, nil, func(_, bucket []byte, _ uint32) {
			if native.Uint64(bucket) == 0 {
				s.walk(slices.Clip(bucket[bucketBytes:]), nil, nil, func(_, _ []byte, _ uint32) {})
			}
		})
	})
}

func expect(holds bool, otherwise string) {
	if !holds {
		check(damage("%s", otherwise))
	}
}

func (s *snapshot) read(id, pages uint64) []byte {
	if s.db.closing.Load() {
		check(errClosing)
	}
	if !s.restAt.IsZero() && time.Now().After(s.restAt) { // an agent's cores are its services'
		time.Sleep(scrubRest)
		s.restAt = time.Now().Add(scrubWork)
	}
	data := make([]byte, pages*uint64(s.pageSize))
	if _, err := s.db.file.ReadAt(data, int64(id)*int64(s.pageSize)); err != nil {
		check(damage("page %d: %v", id, withoutPath(err)))
	}
	return data
}

func (s *snapshot) use(id, pages uint64) {
	for i := range pages {
		expect(!s.used[id+i], "a page is used twice")
		s.used[id+i] = true
	}
}

func (s *snapshot) page(id uint64) []byte {
	page := s.read(id, 1)
	expect(native.Uint64(page) == id, "a page has the wrong number")
	pages := 1 + uint64(native.Uint32(page[12:]))
	if s.use(id, pages); pages > 1 {
		page = s.read(id, pages)
	}
	return page
}

func (s *snapshot) useFreelist() {
	page := s.page(native.Uint64(s.meta[freelistAt:]))
	expect(native.Uint16(page[8:]) == freelistPage, "the list of free pages is gone")
	count, ids := uint64(native.Uint16(page[10:])), page[headerBytes:]
	if count == longFreelist {
		count, ids = native.Uint64(ids), ids[8:]
	}
	for i := range count {
		s.use(native.Uint64(ids[8*i:]), 1)
	}
}

// walk visits the entries below a page. Its parent says that they begin with first, and are less than limit.
func (s *snapshot) walk(page, first, limit []byte, visit func(key, value []byte, flags uint32)) {
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	expect(kind == leafPage || kind == branchPage && count > 0, "a page has no known kind")
	element := func(i int) []byte { return page[headerBytes+i*elementBytes:] }
	field := func(i, n int) int { return int(native.Uint32(element(i)[4*n:])) }
	keyOf := func(i int) []byte {
		switch {
		case i == count:
			return limit
		case kind == branchPage:
			return element(i)[field(i, 0):][:field(i, 1)]
		}
		return element(i)[field(i, 1):][:field(i, 2)]
	}
	expect(first == nil || count > 0 && bytes.Equal(first, keyOf(0)), "a page does not begin where its parent says")
	for i := range count {
		key, next := keyOf(i), keyOf(i+1)
		expect(next == nil || bytes.Compare(key, next) < 0, "keys are out of order")
		if kind == branchPage {
			s.walk(s.page(native.Uint64(element(i)[8:])), key, next, visit)
		} else {
			visit(key, element(i)[field(i, 1)+len(key):][:field(i, 3)], uint32(field(i, 0)))
		}
	}
}
