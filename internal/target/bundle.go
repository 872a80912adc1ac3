package target

import (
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

// Unbundle returns the executable and then the plugins in a build's bytes.
func Unbundle(build []byte) (parts [][]byte) {
	const word = 8
	end := len(build) - len(bundleMagic) - word
	if end < 0 || string(build[end+word:]) != bundleMagic {
		return [][]byte{build}
	}
	count := binary.LittleEndian.Uint64(build[end:])
	if count == 0 || count > min(1+MaxPlugins, uint64(end/word)) {
		return [][]byte{build}
	}
	rest := build[:end-int(count)*word]
	for index := build[len(rest):end]; len(index) > 0; index = index[word:] {
		size := min(binary.LittleEndian.Uint64(index), uint64(len(rest)))
		parts, rest = append(parts, rest[:size:size]), rest[size:]
	}
	return parts
}
