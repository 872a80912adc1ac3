package target

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"debug/buildinfo"
	"debug/elf"
	"encoding/hex"
	"errors"
	"fmt"
	"go/version"
	"io"
	"math"
	"strings"
)

// The Go releases whose programs can be read.
const (
	OldestGo = "go1.25"
	NewestGo = "go1.28"
)

// Errors from CheckBuild. Such a process still pauses with the fleet.
var (
	ErrNotGo    = errors.New("the process is not a Go program, so it has no breakpoints, stacks or variables")
	ErrStripped = errors.New("the binary is stripped of its debug information: rebuild it without -ldflags=-s and -w, and do not run strip on it")
)

// A VersionError says that a binary's Go release cannot be read.
type VersionError struct{ Version string }

func (e *VersionError) Error() string {
	return fmt.Sprintf("the binary was built with %s, which lull cannot read: rebuild it with Go %s to %s", e.Version, OldestGo[2:], NewestGo[2:])
}

// CheckVersion returns a *VersionError unless programs of a Go release can be read.
func CheckVersion(release string) error {
	name, _, _ := strings.Cut(strings.TrimPrefix(release, "devel "), " ")
	if language := version.Lang(name); version.Compare(language, OldestGo) < 0 || version.Compare(language, NewestGo) > 0 {
		return &VersionError{release}
	}
	return nil
}

// CheckBuild fails with ErrNotGo, ErrStripped or a *VersionError if a binary cannot be read.
func CheckBuild(file io.ReaderAt) (*elf.File, *buildinfo.BuildInfo, error) {
	headers, errHeaders := elf.NewFile(file)
	info, errInfo := buildinfo.Read(file)
	if errHeaders != nil || errInfo != nil || headers.Machine != elf.EM_X86_64 {
		return nil, nil, ErrNotGo
	}
	if err := CheckVersion(info.GoVersion); err != nil {
		return nil, nil, err
	}
	if headers.Section(".debug_info") == nil && headers.Section(".zdebug_info") == nil {
		return nil, nil, ErrStripped
	}
	return headers, info, nil
}

// IsStrippedLauncher reports whether a binary is a stripped Go program that has syscall.Exec, which the linker drops unless it is called.
func IsStrippedLauncher(file io.ReaderAt) bool {
	_, _, err := CheckBuild(file)
	if !errors.Is(err, ErrStripped) {
		return false
	}
	headers, err := elf.NewFile(file)
	if err != nil {
		return false
	}
	table := cmp.Or(headers.Section(".gopclntab"), headers.Section(".data.rel.ro.gopclntab"))
	if table == nil {
		return false
	}
	const mostNames = 16 << 20 // the table of functions begins with their names
	names, err := io.ReadAll(io.LimitReader(table.Open(), mostNames))
	return err == nil && bytes.Contains(names, []byte("\x00syscall.Exec\x00"))
}

// A BuildID names a binary by its content, so it is the same on every host.
type BuildID string

const buildIDBytes = 16

// IsValid reports whether the id has the form that Identify gives, and so is safe as a file's name.
func (id BuildID) IsValid() bool {
	decoded, err := hex.DecodeString(string(id))
	return err == nil && len(decoded) == buildIDBytes
}

// Identify names a binary that can be read, and otherwise fails as CheckBuild does.
func Identify(file io.ReaderAt) (BuildID, error) {
	headers, _, err := CheckBuild(file)
	if err != nil {
		return "", err
	}
	// The go command has hashed what it linked, which spares reading all of that.
	// What follows the sections is what lull build added.
	var rest uint64
	hash := sha256.New()
	if isHashed(headers) {
		for _, section := range headers.Sections {
			fmt.Fprint(hash, section.SectionHeader)
			if section.Type == elf.SHT_NOTE {
				_, err = io.Copy(hash, io.LimitReader(section.Open(), int64(section.Size)))
			}
			if section.Type != elf.SHT_NOBITS {
				rest = max(rest, section.Offset+section.FileSize)
			}
		}
	}
	_, errRest := io.Copy(hash, io.NewSectionReader(file, int64(rest), math.MaxInt64))
	return BuildID(hex.EncodeToString(hash.Sum(nil)[:buildIDBytes])), errors.Join(err, errRest)
}

// isHashed tells the go command's build ID from one that was set by hand, which proves nothing.
func isHashed(headers *elf.File) bool {
	const noteHeader, shortestHash = 16, 40
	note := headers.Section(".note.go.buildid")
	if note == nil || note.Size < noteHeader+shortestHash {
		return false
	}
	id, err := note.Data()
	return err == nil && strings.Count(string(id[noteHeader:]), "/") == 3
}
