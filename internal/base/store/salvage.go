package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"slices"
)

// largestSalvaged bounds an entry, since its size is read from a damaged file.
const largestSalvaged = 1 << 20

// Salvage returns, by index, the entries that are still sound in the newest file that was set aside.
// It follows no pointer between pages, but knows an entry by its checksum, which covers the table's name.
// So it also finds those in pages that were freed, and suits only a log whose entries never change.
func (l Log[V]) Salvage(db *DB) (entries map[uint64]V, err error) {
	if len(db.asides) == 0 {
		return nil, nil
	}
	file, err := os.Open(slices.Max(db.asides))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s := salvager{table: string(l), file: file, found: map[uint64][]byte{}}
	pages, page := bufio.NewReaderSize(file, 1<<20), make([]byte, os.Getpagesize())
	for at := int64(0); ; at += int64(len(page)) {
		n, err := io.ReadFull(pages, page)
		if s.leaf(page[:n], at, true); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil { // a bad sector hides only its own page
			if info, statErr := file.Stat(); statErr != nil || at >= info.Size() {
				return nil, err
			}
			pages.Reset(io.NewSectionReader(file, at+int64(len(page)), 1<<62))
		}
	}
	entries = map[uint64]V{}
	err = catch(func() {
		for index, data := range s.found {
			entries[index] = Table[V](l).decode(data)
		}
	})
	return entries, err
}

type salvager struct {
	table string
	file  *os.File
	found map[uint64][]byte
}

// leaf looks through what may be the start of a leaf page, at some place in the file.
func (s *salvager) leaf(page []byte, at int64, mayHaveTables bool) {
	if len(page) < headerBytes || native.Uint16(page[8:]) != leafPage {
		return
	}
	count := min(int(native.Uint16(page[10:])), (len(page)-headerBytes)/elementBytes)
	for i := range count {
		element := page[headerBytes+i*elementBytes:]
		isTable, keyBytes, valueBytes := native.Uint32(element) == 1, int64(native.Uint32(element[8:])), int64(native.Uint32(element[12:]))
		if isTable && (!mayHaveTables || keyBytes != int64(len(s.table))) || !isTable && keyBytes != 8 || valueBytes < crc32.Size || valueBytes > largestSalvaged {
			continue
		}
		start := int64(headerBytes+i*elementBytes) + int64(native.Uint32(element[4:]))
		data := s.read(page, at, start, keyBytes+valueBytes)
		if data == nil {
			continue
		}
		key, value, end := data[:keyBytes], data[keyBytes:], valueBytes-crc32.Size
		switch {
		case isTable && valueBytes > bucketBytes: // a small table lies within its name's page
			s.leaf(value[bucketBytes:], at+start+keyBytes+bucketBytes, false)
		case !isTable && checksum(s.table, key, value[:end]) == binary.BigEndian.Uint32(value[end:]):
			s.found[Number(string(key))] = slices.Clone(value[:end])
		}
	}
}

// read returns a part of a page, which may go on in the next ones, or nil.
func (s *salvager) read(page []byte, at, start, size int64) []byte {
	if start+size <= int64(len(page)) {
		return page[start : start+size]
	}
	data := make([]byte, size)
	if _, err := s.file.ReadAt(data, at+start); err != nil {
		return nil
	}
	return data
}
