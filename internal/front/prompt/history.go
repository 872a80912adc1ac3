package prompt

import (
	"os"
	"slices"
	"strings"

	"lull.example/lull/internal/base/statefile"
)

const historyLength = 1000

// A history keeps typed commands in a file that several prompts may share.
// A file that cannot be read or written only costs the history.
type history struct {
	path  string
	lines []string // oldest first
}

func loadHistory(path string) *history {
	data, _ := os.ReadFile(path)
	h := &history{path: path, lines: strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' })}
	if len(h.lines) > 2*historyLength {
		h.lines = slices.Clone(h.lines[len(h.lines)-historyLength:])
		_ = statefile.Write(path, []byte(strings.Join(h.lines, "\n")+"\n"))
	}
	return h
}

func (h *history) Len() int { return len(h.lines) }

func (h *history) At(age int) string { return h.lines[len(h.lines)-1-age] }

func (h *history) Add(line string) {
	if line = strings.TrimSpace(line); line == "" || h.Len() > 0 && h.At(0) == line {
		return
	}
	h.lines = append(h.lines, line)
	if file, err := os.OpenFile(h.path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600); err == nil {
		_, _ = file.WriteString(line + "\n")
		_ = file.Close()
	}
}
