package target

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
)

// A process that has loaded Go plugins has another build: a bundle of its executable and
// its plugins, in the order of their loading. That is one file, which begins as the
// executable does, so it is named, stored and sent like any other.

const (
	bundleMagic = "lullbndl"
	// MaxPlugins is the most plugins of one process that can be read.
	MaxPlugins = 255
)

// writeBundle follows the files with their sizes, their number and the magic.
func writeBundle(to io.Writer, files []*os.File) error {
	var index []byte
	for _, file := range files {
		size, err := io.Copy(to, file)
		if err != nil {
			return err
		}
		index = binary.LittleEndian.AppendUint64(index, uint64(size))
	}
	_, err := to.Write(append(binary.LittleEndian.AppendUint64(index, uint64(len(files))), bundleMagic...))
	return err
}

// PartsOf returns the executable and then the plugins in a build's file.
func PartsOf(build io.ReaderAt, size int64) (parts []*io.SectionReader) {
	const word = 8
	whole := []*io.SectionReader{io.NewSectionReader(build, 0, size)}
	var tail [word + len(bundleMagic)]byte
	end := size - int64(len(tail))
	if _, err := build.ReadAt(tail[:], end); err != nil || string(tail[word:]) != bundleMagic {
		return whole
	}
	count := binary.LittleEndian.Uint64(tail[:])
	if count == 0 || count > min(1+MaxPlugins, uint64(end/word)) {
		return whole
	}
	index := make([]byte, count*word)
	end -= int64(len(index))
	if _, err := build.ReadAt(index, end); err != nil {
		return whole
	}
	for at := int64(0); len(index) > 0; index = index[word:] {
		size := int64(min(binary.LittleEndian.Uint64(index), uint64(end-at)))
		parts, at = append(parts, io.NewSectionReader(build, at, size)), at+size
	}
	return parts
}

// Unbundle is PartsOf for a build's bytes.
func Unbundle(build []byte) (parts [][]byte) {
	for _, part := range PartsOf(bytes.NewReader(build), int64(len(build))) {
		_, start, size := part.Outer()
		parts = append(parts, build[start:start+size:start+size])
	}
	return parts
}
