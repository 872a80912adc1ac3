package inspect

import (
	"archive/zip"
	"debug/elf"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/loclist"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/reader/debuginfo"
	"lull.example/lull/internal/target"
)

// loadImage stands in for Delve's loader of ELF files, and leaves the same tables but
// for those of inlined calls. A test compares the two.
func (s *symbols) loadImage() error {
	headers, err := elf.NewFile(s.exe.file)
	if err != nil {
		return err
	}
	sections, err := debuginfo.Read(s.exe.file, headers)
	if err != nil {
		return err
	}
	outline, err := sections.Outline()
	if err != nil {
		return err
	}
	s.debugBytes = sections.Size()
	s.inlined = append(s.inlined, outline.Calls...) // with no room to spare
	whole, errWhole := sections.Data()
	outlined, errOutlined := outline.Data()
	if err := errors.Join(errWhole, errOutlined); err != nil {
		return err
	}
	s.annotations, _ = zip.NewReader(s.exe.file, s.exe.file.Size())
	image := s.image
	image.StaticBase = s.exe.bias
	set(image, "loclist2", loclist.NewDwarf2Reader(sections["loc"], wordSize))
	set(image, "loclist5", loclist.NewDwarf5Reader(sections["loclists"]))
	set(image, "debugAddr", godwarf.ParseAddr(sections["addr"]))
	set(image, "debugLineStr", sections["line_str"])

	if s.info.Functions = slices.Grow(s.info.Functions, outline.Functions); len(s.info.Functions) == 0 {
		makeMap(s.info, "types", outline.Types)
	}
	set(image, "dwarf", outlined)
	loadDebugInfoMaps(s.info, image, outline.Sections["info"], sections["line"], nil, nil)
	set(image, "dwarf", whole)
	set(image, "dwarfReader", whole.Reader())
	set(s.info, "lookupFunc", functionsByName(s.info.Functions))

	var ehFrame []byte // C's
	var ehAddr uint64
	if section := headers.Section(".eh_frame"); section != nil {
		ehFrame, _ = section.Data()
		ehAddr = section.Addr
	}
	parseDebugFrame(s.info, image, sections["frame"], ".debug_frame", target.ErrStripped, ehFrame, ehAddr, ".eh_frame", binary.LittleEndian)
	return image.LoadError()
}

// addEmptyImage makes Delve's target before there are symbols. Otherwise it would search
// them for places to put breakpoints of its own, and for the list of goroutines.
func (s *symbols) addEmptyImage() (*proc.Image, error) {
	image, err := appendImage(s.info)
	if err != nil {
		return nil, err
	}
	var addTarget proc.AddTargetFunc
	s.group, addTarget = proc.NewGroup(&s.replay, proc.NewTargetGroupConfig{})
	const noFile = "" // Delve takes it for a further image, which has none
	s.target, err = addTarget(s.backend, 0, s.newThread(&position{}), noFile, proc.StopAttached, "")
	s.info.Images = s.info.Images[:1]
	return image, err
}

func appendImage(info *proc.BinaryInfo) (*proc.Image, error) {
	const emptyUnit = "\x07\x00\x00\x00\x04\x00\x00\x00\x00\x00\x08"
	nothing, err := debuginfo.Sections{"info": []byte(emptyUnit), "abbrev": {0}}.Data()
	if err != nil {
		return nil, err
	}
	info.LoadImageFromData(nothing, nil, nil, nil)
	image := info.Images[len(info.Images)-1]
	set(image, "index", len(info.Images)-1)
	return image, nil
}

// functionsByName makes the map of Delve's LookupFunc with no growing.
func functionsByName(functions []proc.Function) map[string][]*proc.Function {
	byName, pointers := make(map[string][]*proc.Function, len(functions)), make([]*proc.Function, len(functions))
	for i := range functions {
		fn := &functions[i]
		pointers[i] = fn
		if namesakes := byName[fn.Name]; namesakes != nil {
			byName[fn.Name] = append(namesakes, fn)
		} else {
			byName[fn.Name] = pointers[i : i+1 : i+1]
		}
	}
	return byName
}
