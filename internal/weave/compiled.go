package weave

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// A link may come long after a compile, and an overlay gives the compiler other files than the disk has. So
// each package's archive gets one more member, which the linker ignores: its files as they were compiled.

const (
	textsMember  = "lull.texts"
	archiveMagic = "!<arch>\n"
	// A member's header has its name, up to nameEnd, and its size in decimal.
	headerBytes, nameEnd, sizeAt, sizeEnd = 60, 16, 48, 58
)

// compileKeepingTexts is compile. Outside the standard library, it also keeps the files for CompiledTexts.
func compileKeepingTexts(args []string) error {
	if !slices.Contains(args, "-pack") || slices.Contains(args, "-std") {
		return compile(args)
	}
	texts := readTexts(args)
	if err := compile(args); err != nil {
		return err
	}
	for name, text := range readTexts(args) {
		if texts[name] != text {
			return fmt.Errorf("%s changed while it was compiled; build again", name)
		}
	}
	if err := addRewritten(texts, args); err != nil {
		return err
	}
	data, _ := json.Marshal(texts)
	archive, err := os.OpenFile(outputs(args)[0], os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(archive, "%-16s%-12d%-6d%-6d%-8o%-10d`\n%s%s", textsMember, 0, 0, 0, 0o644, len(data), data, "\n"[:len(data)%2])
	return errors.Join(err, archive.Close())
}

// readTexts goes by the names that the program will have for a compile's files.
func readTexts(args []string) map[string]string {
	texts, rewrites := map[string]string{}, lastFlagValue(args, "-trimpath")
	for _, file := range slices.Backward(args) {
		path, _ := filepath.Abs(file)
		name := filepath.ToSlash(rewritePath(path, rewrites))
		if !strings.HasSuffix(name, ".go") {
			break
		}
		var text []byte
		if filepath.Dir(path) != filepath.Dir(outputs(args)[0]) { // a generated file has paths that -trimpath must hide
			text, _ = os.ReadFile(file) // the compiler says why not
		}
		texts[name] = string(text)
	}
	return texts
}

// CompiledTexts returns the files of a link's packages: by import path, and then by the program's name
// for a file. The standard library has none, and one that the go command generated, as for cgo, is empty.
func CompiledTexts(link []string) (map[string]map[string]string, error) {
	imports, err := readImportConfig(flagValue(link, "-importcfg"))
	if err != nil {
		return nil, err
	}
	all := map[string]map[string]string{}
	for importPath, archive := range imports.archives {
		if all[importPath], err = textsIn(archive); err != nil {
			return nil, fmt.Errorf("read the archive of %s: %w", importPath, err)
		}
	}
	return all, nil
}

// textsIn returns nil for an archive that has none.
func textsIn(archive string) (texts map[string]string, _ error) {
	file, err := os.Open(archive)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	header := make([]byte, headerBytes)
	for at := int64(len(archiveMagic)); ; {
		if _, err := file.ReadAt(header, at); errors.Is(err, io.EOF) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		size, err := strconv.ParseUint(strings.TrimSpace(string(header[sizeAt:sizeEnd])), 10, 63)
		if err != nil {
			return nil, err
		}
		if at += headerBytes; strings.TrimSpace(string(header[:nameEnd])) == textsMember {
			err := json.NewDecoder(io.NewSectionReader(file, at, int64(size))).Decode(&texts)
			return texts, err
		}
		at += int64(size + size%2)
	}
}
