package prompt

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"golang.org/x/term"

	"lull.example/lull/internal/front/render"
)

// longestLine is the limit on a command that is read from a pipe or file.
const longestLine = 64 << 10

var errTerminalLost = errors.New("the terminal has gone")

// An input gives commands, to one caller at a time.
type input interface {
	readLine() (string, error)
	interactive() bool
}

// A script is input from a pipe or file.
type script struct{ lines *bufio.Scanner }

func newScript(r io.Reader) script {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, longestLine)
	return script{lines}
}

func (script) interactive() bool { return false }

func (s script) readLine() (string, error) {
	switch {
	case s.lines.Scan():
		return s.lines.Text(), nil
	case errors.Is(s.lines.Err(), bufio.ErrTooLong):
		return "", fmt.Errorf("a command is longer than the limit of %d KiB", longestLine>>10)
	case s.lines.Err() != nil:
		return "", s.lines.Err()
	}
	return "", io.EOF
}

// A terminal edits lines. What is written to it meanwhile appears above the line being typed.
type terminal struct {
	*term.Terminal
	in, out int
	screen  io.Writer

	mu     sync.Mutex
	cooked *term.State // set while the terminal is raw
}

// A completion asks for the words that may end a line.
type completion struct {
	before string
	words  chan<- []string
}

func openTerminal(config Config, completions chan<- completion) (*terminal, bool) {
	in, inOK := config.Stdin.(*os.File)
	out, outOK := config.Stdout.(*os.File)
	if !inOK || !outOK || !term.IsTerminal(int(in.Fd())) || !term.IsTerminal(int(out.Fd())) {
		return nil, false
	}
	t := &terminal{in: int(in.Fd()), out: int(out.Fd()), screen: out}
	t.Terminal = term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{keys{in}, out}, "(lull) ")
	t.History = loadHistory(config.History)
	t.AutoCompleteCallback = func(line string, pos int, key rune) (string, int, bool) {
		if key != '\t' {
			return "", 0, false
		}
		words := make(chan []string, 1)
		completions <- completion{line[:pos], words}
		before := t.extend(line[:pos], <-words)
		return before + line[pos:], len(before), true
	}
	return t, true
}

// extend adds to the last word what all its completions share, or else lists them.
func (t *terminal) extend(before string, words []string) string {
	const listed = 60
	if len(words) == 0 {
		return before
	}
	word := lastWord(before)
	shared := sharedPrefix(words)
	switch {
	case len(words) == 1 && !strings.HasSuffix(shared, ":") && kindOf(before) != expressions:
		shared += " "
	case len(words) > listed && shared == word:
		render.New(t, false).Linef("%s … and %d more", strings.Join(words[:listed], "  "), len(words)-listed)
	case len(words) > 1 && shared == word:
		render.New(t, false).Linef("%s", strings.Join(words, "  "))
	}
	return strings.TrimSuffix(before, word) + render.Escape(shared)
}

func (*terminal) interactive() bool { return true }

// readLine keeps the terminal raw only while it reads, so that Ctrl-C interrupts a command.
func (t *terminal) readLine() (string, error) {
	cooked, err := term.MakeRaw(t.in)
	if err != nil {
		return "", fmt.Errorf("%w: %w", errTerminalLost, err)
	}
	t.mu.Lock()
	t.cooked = cooked
	t.mu.Unlock()
	defer t.restore()
	if width, height, err := term.GetSize(t.out); err == nil && width > 0 {
		if err := t.SetSize(width, height); err != nil {
			return "", err
		}
	}
	line, err := t.ReadLine()
	if errors.Is(err, io.EOF) {
		fmt.Fprint(t.screen, "\r\n")
	}
	return line, err
}

func (t *terminal) restore() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cooked != nil {
		_ = term.Restore(t.in, t.cooked) // fails only if the terminal is gone
		t.cooked = nil
	}
}

// keys makes Ctrl-C erase what was typed. The editor would take it for the end of input.
type keys struct{ io.Reader }

func (k keys) Read(p []byte) (int, error) {
	const ctrlC, toEndAndErase = "\x03", "\x05\x15"
	n, err := k.Reader.Read(p[:len(p)/len(toEndAndErase)])
	if err != nil { // Ctrl-D is a byte here, so even the end of input is nobody's choice
		err = errTerminalLost
	}
	return copy(p, bytes.ReplaceAll(p[:n], []byte(ctrlC), []byte(toEndAndErase))), err
}
