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
	// filled is the lines of its declaration, unless it is a parameter.
	filled []fileLine
}

// An access is an instruction's use of a named slot.
type access struct {
	function string
	at       int // from the CFA
	width    int // 0 if it only takes the address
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
	slotLine     = regexp.MustCompile(`([^/\\(]+):(\d+)(?::\d+)?(?:\[.*\])?\)\t(\w+)\t.*\.([\pL_][\pL\d_]*)(?:\+(\d+))?\(SP\)`)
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
			offset, _ := strconv.Atoi(string(found[5]))
			key := namedLine{fileLineOf(found), string(found[4])}
			l.accesses[key] = append(l.accesses[key], access{l.function, offset - l.frameSize - returnAddress, widthOf(string(found[3]))})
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
	start, end := math.MaxInt, math.MinInt
	for _, a := range all {
		start, end = min(start, a.at), max(end, a.at+max(a.width, 1))
	}
	byAddress := slices.ContainsFunc(m.filled, func(line fileLine) bool {
		return slices.Contains(l.accesses[namedLine{line, m.Name}], access{all[0].function, start, 0})
	})
	return abi.Slot{At: int32(start), Bytes: uint16(min(end-start, math.MaxInt16)), ByAddress: byAddress}, true
}

// widthOf returns the bytes that a move touches, and 1 for what else uses memory.
func widthOf(mnemonic string) int {
	switch kind, isMove := strings.CutPrefix(mnemonic, "MOV"); {
	case mnemonic == "LEAQ":
		return 0
	case !isMove || kind == "":
		return 1
	case kind == "UPS" || kind == "OU":
		return 16
	case kind == "SD" || kind == "SS":
		return map[string]int{"SD": 8, "SS": 4}[kind]
	default:
		return max(1, map[byte]int{'W': 2, 'L': 4, 'Q': 8}[kind[0]])
	}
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
