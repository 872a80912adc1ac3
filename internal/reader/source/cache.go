package source

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"

	"github.com/rogpeppe/go-internal/cache"
)

// A packed annotation is its CRC and its size, of four bytes each, and then its deflated bytes.
type packed []byte

const packedHeader = 8

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.DefaultCompression)
	return compressor
}}

func pack(data []byte) packed {
	out := bytes.NewBuffer(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), uint32(len(data))))
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(out)
	_, _ = compressor.Write(data) // a buffer takes everything
	_ = compressor.Close()
	return out.Bytes()
}

func (p packed) addTo(archive *zip.Writer, name string) error {
	entry, err := archive.CreateRaw(&zip.FileHeader{
		Name: name, Method: zip.Deflate, CRC32: binary.LittleEndian.Uint32(p),
		UncompressedSize64: uint64(binary.LittleEndian.Uint32(p[4:])), CompressedSize64: uint64(len(p) - packedHeader),
	})
	if err == nil {
		_, err = entry.Write(p[packedHeader:])
	}
	return err
}

// An annotationCache keeps what one lull has made of each source text, since few files change between builds.
// It is safe for concurrent use. If it has no folder, all is worked out afresh.
type annotationCache struct {
	store *cache.Cache // checks what it reads, and drops what has not been used for five days
	maker string
}

func openAnnotationCache() (c annotationCache) {
	self, errSelf := os.Executable()
	made, errMade := os.Stat(self)
	folder, errFolder := os.UserCacheDir()
	if folder = filepath.Join(folder, "lull-build"); errSelf == nil && errMade == nil && errFolder == nil && os.MkdirAll(folder, 0o777) == nil {
		c.maker = fmt.Sprint(self, made.Size(), made.ModTime().UnixNano(), buildID())
		c.store, _ = cache.Open(folder)
	}
	return c
}

// get returns what describe makes of some texts. A failure is not kept.
func (c annotationCache) get(kind string, texts []string, describe func() ([]byte, error)) (packed, error) {
	hash := sha256.New()
	for _, text := range append([]string{c.maker, kind}, texts...) {
		fmt.Fprintln(hash, len(text))
		_, _ = io.WriteString(hash, text)
	}
	key := cache.ActionID(hash.Sum(nil))
	if c.store != nil {
		if kept, _, err := c.store.GetBytes(key); err == nil && len(kept) > packedHeader {
			return kept, nil
		}
	}
	data, err := describe()
	result := pack(data)
	if err == nil && c.store != nil {
		_ = c.store.PutBytes(key, result) // the next build will only be slower
	}
	return result, err
}

func (c annotationCache) trim() {
	if c.store != nil {
		_ = c.store.Trim()
	}
}

// buildID tells apart releases of lull whose files have one size and date, as packages' may.
func buildID() string {
	info, _ := debug.ReadBuildInfo()
	return fmt.Sprint(info)
}
