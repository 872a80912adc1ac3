package inspect

import (
	"bytes"
	"debug/elf"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/reader/memory"
)

func loadFile(path string) (*tables, error) {
	file := must.Get(os.Open(path))
	return loadTables(must.Get(memory.Open(file)))
}

func TestDamagedSymbolsAreRefused(t *testing.T) {
	t.Parallel()
	original := must.Get(os.ReadFile(buildSubject(t, optimised)))
	info := must.Get(elf.NewFile(bytes.NewReader(original))).Section(".debug_info")
	const sizeAt = 8 // in the header of a compressed section
	for name, at := range map[string]uint64{"size": sizeAt, "data": info.FileSize / 2} {
		damaged, path := slices.Clone(original), filepath.Join(t.TempDir(), name)
		copy(damaged[info.Offset+at:], "\x7f\x7f\x7f\x7f\x7f\x7f")
		must.Succeed(t, os.WriteFile(path, damaged, 0o600))
		_, err := loadFile(path)
		wantError(t, err, "debug information", ".debug_info")
	}
}
