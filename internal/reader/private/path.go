package private

import (
	"encoding/base64"
	"errors"
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
)

// A move is one part of a path.
type move struct {
	kind api.StepKind // a kind of statementSteps, api.StepUntil or api.StepSet
	// stays keeps one of statementSteps from going on in a caller, as its user could not. So its id leads to the same place for everyone.
	// Its letter is then a capital.
	stays bool

	// An api.StepUntil goes to a checkpoint if it names one, up through some callers, and then to a tick of that copy. Depth and line are those of a target.Thread.
	stretch
	tick        uint64
	depth, line int

	// An api.StepSet has a goroutine, and the depth and the line of its frame there.
	goroutine   int64
	expr, value string
}

// statementSteps are the steps that package step plans, by their letters in a path.
var statementSteps = map[byte]api.StepKind{'n': api.StepOver, 's': api.StepInto, 'o': api.StepOut, 'l': api.StepLibraries}

// Limits on a path, which is a part of an id.
const (
	maxMoves     = 10_000
	maxPathBytes = 8 << 10
)

var errBadPath = errors.New("that is not the id of a private step: copy it whole from the answer to a step")

// A path is written as its moves with dots between them, and then a tilde and the check of the position that it leads to.
// So "n3.s~k2f" is three times next, and a step. The path with no moves is empty.
func formatPath(moves []move, check string) string {
	if len(moves) == 0 {
		return ""
	}
	return formatMoves(moves) + "~" + check
}

func formatMoves(moves []move) string {
	var words []string
	for len(moves) > 0 {
		word, count := moves[0].String(), 1
		for len(word) == 1 && count < len(moves) && moves[count] == moves[0] {
			count++
		}
		if count > 1 {
			word += strconv.Itoa(count)
		}
		words, moves = append(words, word), moves[count:]
	}
	return strings.Join(words, ".")
}

func (m move) String() string {
	switch m.kind {
	case api.StepUntil:
		return "u" + strings.TrimRight(fmt.Sprintf("%s_%s_%s_%s_%s", number(m.tick), number(m.callers), number(m.depth), number(m.line), number(m.checkpoint)), "_")
	case api.StepSet:
		text := base64.RawURLEncoding.EncodeToString([]byte(m.expr + "\x00" + m.value))
		return fmt.Sprintf("w%s_%s_%s_%s", number(m.goroutine), number(m.depth), number(m.line), text)
	}
	for letter, kind := range statementSteps {
		if kind == m.kind && m.stays {
			return strings.ToUpper(string(letter))
		}
		if kind == m.kind {
			return string(letter)
		}
	}
	return "?"
}

// number leaves out zero.
func number[N int | int64 | uint64](n N) string {
	if n == 0 {
		return ""
	}
	return strconv.FormatUint(uint64(n), 36)
}

func parsePath(path string) (moves []move, check string, _ error) {
	if path == "" {
		return nil, "", nil
	}
	text, check, found := strings.Cut(path, "~")
	if !found || len(path) > maxPathBytes {
		return nil, "", errBadPath
	}
	for word := range strings.SplitSeq(text, ".") {
		m, count, ok := parseMove(word)
		if !ok || count > maxMoves-len(moves) {
			return nil, "", errBadPath
		}
		for range count {
			moves = append(moves, m)
		}
	}
	if formatMoves(moves) != text { // so that each position has one id
		return nil, "", errBadPath
	}
	return moves, check, nil
}

func parseMove(word string) (m move, count int, ok bool) {
	if word == "" {
		return m, 0, false
	}
	fields, ok := append(strings.SplitN(word[1:], "_", 4), "", "", ""), true
	field := func(i, bits int) uint64 {
		n, err := strconv.ParseUint("0"+fields[i], 36, bits)
		ok = ok && err == nil
		return n
	}
	const small, large = 24, 62 // bits
	switch word[0] {
	case 'u':
		fields = append(strings.SplitN(word[1:], "_", 5), "", "", "", "")
		m = move{kind: api.StepUntil, tick: field(0, large), depth: int(field(2, small)), line: int(field(3, small))}
		m.callers, m.checkpoint = int(field(1, small)), int(field(4, small))
	case 'w':
		text, err := base64.RawURLEncoding.DecodeString(fields[3])
		m = move{kind: api.StepSet, goroutine: int64(field(0, large)), depth: int(field(1, small)), line: int(field(2, small))}
		m.expr, m.value, _ = strings.Cut(string(text), "\x00")
		ok = ok && err == nil
	default:
		letter := strings.ToLower(word[:1])[0]
		m.stays = letter != word[0]
		if m.kind, ok = statementSteps[letter]; ok && len(word) > 1 {
			count, err := strconv.Atoi(word[1:])
			return m, count, err == nil && count > 1
		}
	}
	return m, 1, ok
}

// checkOf sums up a moment of a process. It finds an id that was mistyped, or that leads elsewhere now, as it may once lull has been upgraded.
func checkOf(incarnation, tick, pc uint64) string {
	const threeDigits = 36 * 36 * 36
	sum := fnv.New64a()
	fmt.Fprint(sum, incarnation, tick, pc)
	return strconv.FormatUint(threeDigits+sum.Sum64()%threeDigits, 36)[1:]
}
