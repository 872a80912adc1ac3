package cli

import (
	"archive/zip"
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/snapshot"
)

const someBuild = "00112233445566778899aabbccddeeff"

// savedWith returns a saved file whose snapshot needs one binary, or none.
func savedWith(binary []byte) []byte {
	var file bytes.Buffer
	archive, moment := zip.NewWriter(&file), snapshot.Moment{Hit: api.Hit{ID: "a"}}
	if binary != nil {
		moment.Members = []snapshot.Member{{Process: api.Process{Build: someBuild}}}
		must.Get(must.Get(archive.Create(client.SavedBuilds + someBuild)).Write(binary))
	}
	manifest := snapshot.Manifest{Moments: []snapshot.Moment{moment}}
	must.Get(must.Get(archive.CreateHeader(&zip.FileHeader{Name: client.SavedSnapshot})).Write(manifest.Ending()))
	must.Get(0, archive.Close())
	return file.Bytes()
}

// claiming returns an ELF file with one section, of names, that says how large it is once expanded.
func claiming(size uint64) []byte {
	header := elf.Header64{Machine: uint16(elf.EM_X86_64), Version: 1, Shoff: 64, Shentsize: 64, Shnum: 2, Shstrndx: 1}
	copy(header.Ident[:], elf.ELFMAG+"\x02\x01\x01")
	names := elf.Section64{Type: uint32(elf.SHT_STRTAB), Flags: uint64(elf.SHF_COMPRESSED), Off: 192, Size: 24}
	var file []byte
	for _, part := range []any{header, elf.Section64{}, names, elf.Chdr64{Type: uint32(elf.COMPRESS_ZSTD), Size: size}} {
		file = must.Get(binary.Append(file, binary.LittleEndian, part))
	}
	return file
}

// unpack returns the bytes that opening a file leaves on the disk.
func unpack(t *testing.T, saved []byte) (size int64, _ error) {
	dir := t.TempDir()
	path := filepath.Join(dir, "bug.lull")
	must.Succeed(t, os.WriteFile(path, saved, 0o600))
	_, memory, err := unpackSaved(path, home.Home(filepath.Join(dir, "home")))
	defer memory.Close()
	must.Succeed(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil && !info.IsDir() {
			size += info.Size()
		}
		return nil
	}))
	return size, err
}

func TestASmallSavedFileCannotClaimMuch(t *testing.T) {
	_, err := unpack(t, savedWith(nil))
	must.Succeed(t, err)
	if _, err := unpack(t, savedWith(claiming(1<<30))); err == nil || !strings.Contains(err.Error(), "claims sections of 2048 MiB") {
		t.Errorf("a section of 1 GiB gives %v", err)
	}
	overlapping := savedWith(nil)
	const compressedSizeAt = 20
	binary.LittleEndian.PutUint32(overlapping[bytes.Index(overlapping, []byte("PK\x01\x02"))+compressedSizeAt:], 1<<30)
	if _, err := unpack(t, overlapping); err == nil || !strings.Contains(err.Error(), "larger than it is") {
		t.Errorf("an entry of 1 GiB gives %v", err)
	}
}

// FuzzSavedFile takes its input for a whole file, and for the binary in one.
func FuzzSavedFile(f *testing.F) {
	f.Add(savedWith(nil))
	f.Add(savedWith(claiming(8)))
	f.Add(claiming(8))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, saved := range [][]byte{data, savedWith(data)} {
			if size, _ := unpack(t, saved); size > bestRatio*int64(len(saved)) {
				t.Errorf("%d bytes became %d", len(saved), size)
			}
		}
	})
}
