package token

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// ErrNotWoven is returned for a program that was not built by lull build.
var ErrNotWoven = errors.New("the program has no caller context: build it with `lull build`")

// ErrOtherVersion is an ErrNotWoven. Such a program runs as a plain build does.
var ErrOtherVersion error = otherVersion{}

type otherVersion struct{}

func (otherVersion) Error() string {
	return "the program was built by another version of lull, so it has no caller context: rebuild it with this version's `lull build`"
}

func (otherVersion) Unwrap() error { return ErrNotWoven }

// Binary says where a program keeps its call records.
type Binary struct {
	// Core is the link-time address of the symbol runtime.lullCore. Add the
	// load bias of a position-independent executable.
	Core uint64
	// TagOffset is the offset in a g of the uint32 Tag of the request it serves.
	TagOffset uint64
	// Unhooked lists the transports that the hooks did not fit.
	Unhooked []string

	outdated bool
}

// Locate finds the call records of an executable whose hooks can be turned on.
func Locate(exe *elf.File) (Binary, error) {
	b, err := LocateToRead(exe)
	if b.outdated {
		return Binary{}, ErrOtherVersion
	}
	return b, err
}

// LocateToRead also finds those of an older lull, which its snapshots have. It searches the
// data section, which is quicker than reading the symbol table and works without one.
func LocateToRead(exe *elf.File) (Binary, error) {
	section := exe.Section(".data")
	if section == nil {
		return Binary{}, ErrNotWoven
	}
	data, err := section.Data()
	if err != nil {
		return Binary{}, fmt.Errorf("read the program's data section: %w", err)
	}
	at := bytes.Index(data, []byte(abi.LullMagic))
	if at < 0 {
		return Binary{}, ErrNotWoven
	}
	c, err := readCore(bytes.NewReader(data), uint64(at))
	if err != nil {
		return Binary{}, err
	}
	return Binary{
		Core:      section.Addr + uint64(at),
		TagOffset: c.stateOffset + uint64(unsafe.Offsetof(abi.LullG{}.Tag)),
		Unhooked:  unhookedIn(data),
		outdated:  c.outdated,
	}, nil
}

func unhookedIn(data []byte) (transports []string) {
	const longest = 100
	for _, rest := range bytes.Split(data, []byte(abi.LullUnhooked))[1:] {
		if name, _, ok := bytes.Cut(rest[:min(len(rest), longest)], []byte("\n")); ok {
			transports = append(transports, string(name))
		}
	}
	slices.Sort(transports)
	return slices.Compact(transports)
}

// Warning says which calls have no caller context, or is empty.
func (b Binary) Warning() string {
	if len(b.Unhooked) == 0 {
		return ""
	}
	return "stacks end at calls over " + strings.Join(b.Unhooked, " and ") +
		", since lull's hooks did not fit that version: rebuild it with a newer lull, or with an older version of that"
}

// Activate gives a process its incarnation, which turns its hooks on. Call it
// at the exec stop, with the run-time address of the core.
func Activate(mem io.WriterAt, core uint64, incarnation Incarnation, key TagKey) error {
	if incarnation == 0 || incarnation > MaxIncarnation {
		return fmt.Errorf("incarnation %d does not fit in a token", uint64(incarnation))
	}
	if err := writeKey(mem, core, key); err != nil {
		return err
	}
	return writeWord(mem, core+uint64(unsafe.Offsetof(abi.LullCore{}.Incarnation)), uint64(incarnation))
}

// SetTagKey is for a process that began before its host knew the fleet's key.
func (p *Process) SetTagKey(mem io.WriterAt, key TagKey) error {
	if p.core.outdated {
		return ErrOtherVersion
	}
	return writeKey(mem, p.coreAddr, key)
}

func writeKey(mem io.WriterAt, core uint64, key TagKey) error {
	at := core + uint64(unsafe.Offsetof(abi.LullCore{}.TagKey))
	return errors.Join(writeWord(mem, at, key[0]), writeWord(mem, at+wordSize, key[1]))
}

func writeWord(mem io.WriterAt, addr, value uint64) error {
	if _, err := mem.WriteAt(binary.LittleEndian.AppendUint64(nil, value), int64(addr)); err != nil {
		return fmt.Errorf("write call records at %#x: %w", addr, err)
	}
	return nil
}
