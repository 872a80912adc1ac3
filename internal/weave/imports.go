package weave

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/tools/go/gcexportdata"
)

// An importConfig is the file in which the go command tells the compiler where a package's direct imports are.
type importConfig struct {
	text              []byte
	renamed, archives map[string]string // by import path
}

func readImportConfig(file string) (*importConfig, error) {
	text, err := os.ReadFile(file)
	c := &importConfig{text, map[string]string{}, map[string]string{}}
	for line := range strings.Lines(string(text)) {
		verb, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		switch path, value, _ := strings.Cut(rest, "="); verb {
		case "importmap":
			c.renamed[path] = value
		case "packagefile":
			c.archives[path] = value
		}
	}
	return c, err
}

type importerFunc func(path string) (*types.Package, error)

func (f importerFunc) Import(path string) (*types.Package, error) { return f(path) }

// importer reads the compiler's own export data.
func (c *importConfig) importer(positions *token.FileSet) types.Importer {
	packages := map[string]*types.Package{"unsafe": types.Unsafe}
	return importerFunc(func(path string) (_ *types.Package, err error) {
		if path = cmp.Or(c.renamed[path], path); packages[path] != nil && packages[path].Complete() {
			return packages[path], nil
		}
		file, err := os.Open(c.archives[path])
		if err != nil {
			return nil, err
		}
		defer file.Close()
		section, err := gcexportdata.NewReader(file) //nolint:staticcheck // nothing else reads the archives of several releases
		if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(section)
		if err != nil {
			return nil, err
		}
		// Go 1.28 labels the unified format as private to the compiler. The data has its own version, which the library checks.
		if bytes.HasPrefix(data, []byte("p")) {
			data[0] = 'u'
		}
		defer func() { // as on the data of a newer Go
			if failure := recover(); failure != nil {
				err = fmt.Errorf("read the export data of %s: %v", path, failure)
			}
		}()
		return gcexportdata.Read(bytes.NewReader(data), positions, packages, path)
	})
}

// A runtimeStub lets a package call runtime.KeepAlive, though the go command did not give it the
// runtime to import. The compiler knows that function by its name, and emits no call.
type runtimeStub struct{ fingerprint []byte }

// The linkname makes any other use of the function refer to the real one.
const runtimeStubSource = `package runtime

import _ "unsafe"

//go:linkname KeepAlive runtime.KeepAlive
//go:noinline
func KeepAlive(any) {}
`

// stubPath is as long as "runtime", which takes its place in the compiled stub. Under that name the compiler would
// give the stub an init task. The package would then wait for it, and be initialised after others that it should precede.
const stubPath = "lull_rt"

// lendRuntime compiles the stub, and changes a command to import it.
func lendRuntime(command []string, imports *importConfig, dir string) (*runtimeStub, error) {
	source, archive, config := filepath.Join(dir, "_runtime.go"), filepath.Join(dir, "_runtime.a"), filepath.Join(dir, "_importcfg")
	err := errors.Join(
		os.WriteFile(source, []byte(runtimeStubSource), 0o666),
		os.WriteFile(config, fmt.Appendf(nil, "%s\npackagefile runtime=%s\n", imports.text, archive), 0o666),
	)
	if err != nil {
		return nil, err
	}
	if out, err := exec.Command(command[0], "-p", stubPath, "-dwarf=false", "-pack", "-o", archive, source).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("compile a stub of the runtime: %w\n%s", err, out)
	}
	command[slices.Index(command, "-importcfg")+1] = config
	data, err := os.ReadFile(archive)
	if err != nil {
		return nil, err
	}
	object, err := objectIn(data)
	if err != nil {
		return nil, err
	}
	return &runtimeStub{object[fingerprintAt:][:fingerprintSize]}, os.WriteFile(archive, bytes.ReplaceAll(data, []byte(stubPath), []byte("runtime")), 0o666)
}

// An object file begins with its magic, its fingerprint, four bytes of flags, and the offset of each of its blocks. The first
// block lists the imports, each as a reference to its path and a fingerprint. See cmd/internal/goobj.
const (
	objectMagic     = "\x00go120ld"
	fingerprintAt   = len(objectMagic)
	fingerprintSize = 8
	offsetsAt       = fingerprintAt + fingerprintSize + 4
	importSize      = 8 + fingerprintSize
)

var errObjectFormat = errors.New("this Go's object files have a format that lull does not know: use a newer lull")

// objectIn returns an archive from the start of its object file on.
func objectIn(archive []byte) ([]byte, error) {
	const headerEnd = "\n!\n"
	at := bytes.Index(archive, []byte(headerEnd+objectMagic))
	if at < 0 || len(archive) < at+len(headerEnd)+offsetsAt+8 {
		return nil, errObjectFormat
	}
	return archive[at+len(headerEnd):], nil
}

// takeBack removes the stub from a compiled package's imports, where the linker would find that
// it is not the runtime. Every program has the real one.
func (s *runtimeStub) takeBack(archive string) error {
	if s == nil {
		return nil
	}
	data, err := os.ReadFile(archive)
	if err != nil {
		return err
	}
	object, err := objectIn(data)
	if err != nil {
		return err
	}
	first, end := int(binary.LittleEndian.Uint32(object[offsetsAt:])), int(binary.LittleEndian.Uint32(object[offsetsAt+4:]))
	for at := first; at+importSize <= min(end, len(object)); at += importSize {
		if bytes.HasSuffix(object[:at+importSize], s.fingerprint) {
			copy(object[first+importSize:], object[first:at])
			binary.LittleEndian.PutUint32(object[offsetsAt:], uint32(first+importSize))
			return os.WriteFile(archive, data, 0o666)
		}
	}
	return errObjectFormat
}
