package weave

import (
	"bytes"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/token/abi"
)

// A mark is a kept variable whose slot has yet to be read from the compiler's assembly.
type mark struct {
	abi.Variable
	number int
	// lines are those on which the variable's name can mean no other.
	lines []fileLine
}

// An access is an instruction's use of a named slot.
type access struct {
	function string
	at       int // from the CFA
}

type namedLine struct {
	fileLine
	name string
}

// A listing is the accesses in a package's assembly.
type listing struct {
	accesses  map[namedLine][]access
	function  string
	frameSize int
}

var (
	functionLine = regexp.MustCompile(`^(\S.*) STEXT .*locals=0x([0-9a-f]+)`)
	slotLine     = regexp.MustCompile(`([^/\\(]+):(\d+)(?::\d+)?(?:\[.*\])?\)\t.*\.([\pL_][\pL\d_]*)(?:\+(\d+))?\(SP\)`)
)

func (l *listing) note(line []byte) {
	if !bytes.HasPrefix(line, []byte("\t")) {
		if found := functionLine.FindSubmatch(line); found != nil {
			size, _ := strconv.ParseInt(string(found[2]), 16, 64)
			l.function, l.frameSize = string(found[1]), int(size)
		}
	} else if bytes.Contains(line, []byte("(SP)")) && !bytes.Contains(line, []byte("..autotmp")) {
		if found := slotLine.FindSubmatch(line); found != nil {
			const returnAddress = 8
			offset, _ := strconv.Atoi(string(found[4]))
			key := namedLine{fileLineOf(found), string(found[3])}
			l.accesses[key] = append(l.accesses[key], access{l.function, offset - l.frameSize - returnAddress})
		}
	}
}

// slotOf reports false for a variable that is in the heap, or was compiled more than once.
func (l *listing) slotOf(m mark) (abi.Slot, bool) {
	var all []access
	for _, line := range m.lines {
		all = append(all, l.accesses[namedLine{line, m.Name}]...)
	}
	if len(all) == 0 || slices.ContainsFunc(all, func(a access) bool { return a.function != all[0].function }) {
		return abi.Slot{}, false
	}
	slices.SortFunc(all, func(a, b access) int { return a.at - b.at })
	last := all[len(all)-1].at - all[0].at
	return abi.Slot{At: int32(all[0].at), Last: uint16(last)}, last <= math.MaxUint16
}

// rename gives the marks in a compiled package the names that say where their variables are.
func (l *listing) rename(archive string, marks []mark) error {
	data, err := os.ReadFile(archive)
	if err != nil {
		return err
	}
	var pairs []string
	for _, m := range marks {
		if slot, ok := l.slotOf(m); ok {
			pairs = append(pairs, m.Mark(m.number), m.Marked(slot))
		}
	}
	return os.WriteFile(archive, []byte(strings.NewReplacer(pairs...).Replace(string(data))), 0o666)
}
