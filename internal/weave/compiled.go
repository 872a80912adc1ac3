package weave

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/weave/addresses"
)

// A link may come long after a compile, and an overlay gives the compiler other files than the disk has. So
// each package's archive gets one more member, which the linker ignores: its files as they were compiled.
// The program's own packages get another, with what only their checked types show.

const (
	textsMember     = "lull.texts"
	addressesMember = "lull.addresses"
	archiveMagic    = "!<arch>\n"
	// A member's header has its name, up to nameEnd, and its size in decimal.
	headerBytes, nameEnd, sizeAt, sizeEnd = 60, 16, 48, 58
)

// compileKeepingTexts is compile. Outside the standard library, it also keeps the files for ReadCompiled.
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
	return addMember(outputs(args)[0], textsMember, texts)
}

// addMember appends a value to a package's archive, as JSON.
func addMember(path, name string, value any) error {
	data, _ := json.Marshal(value)
	archive, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(archive, "%-16s%-12d%-6d%-6d%-8o%-10d`\n%s%s", name, 0, 0, 0, 0o644, len(data), data, "\n"[:len(data)%2])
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

// Compiled is what the compiles of a link's packages have noted. Files go by the program's names for them.
type Compiled struct {
	// Texts has the files that the compiler read, which the disk may not have by the time of the link: by import path, and then by file.
	// The standard library has none, and one that the go command generated, as for cgo, is empty.
	Texts map[string]map[string]string
	// Addresses has each of the program's own files whose types could be checked.
	Addresses map[string]addresses.Uses
}

// ReadCompiled takes the linker's command.
func ReadCompiled(link []string) (Compiled, error) {
	all := Compiled{map[string]map[string]string{}, map[string]addresses.Uses{}}
	imports, err := readImportConfig(flagValue(link, "-importcfg"))
	if err != nil {
		return all, err
	}
	for importPath, archive := range imports.archives {
		var texts map[string]string
		var uses map[string]addresses.Uses
		if err := readMembers(archive, map[string]any{textsMember: &texts, addressesMember: &uses}); err != nil {
			return all, fmt.Errorf("read the archive of %s: %w", importPath, err)
		}
		all.Texts[importPath] = texts
		maps.Copy(all.Addresses, uses)
	}
	return all, nil
}

// readMembers decodes those of some members that an archive has, by their names.
func readMembers(archive string, into map[string]any) error {
	file, err := os.Open(archive)
	if err != nil {
		return err
	}
	defer file.Close()
	header := make([]byte, headerBytes)
	for at := int64(len(archiveMagic)); ; {
		if _, err := file.ReadAt(header, at); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		size, err := strconv.ParseUint(strings.TrimSpace(string(header[sizeAt:sizeEnd])), 10, 63)
		if err != nil {
			return err
		}
		at += headerBytes
		if value, isWanted := into[strings.TrimSpace(string(header[:nameEnd]))]; isWanted {
			if err := json.NewDecoder(io.NewSectionReader(file, at, int64(size))).Decode(value); err != nil {
				return err
			}
		}
		at += int64(size + size%2)
	}
}
