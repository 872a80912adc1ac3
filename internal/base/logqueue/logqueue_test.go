package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatHangsDelaysOneLineAndCountsWhatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, log := io.Pipe()
		w, began := New(log), time.Now()
		defer close(w.lines)
		for i := range 1 + mostQueued + 7 {
			_, _ = fmt.Fprintln(w, i)
		}
		if took := time.Since(began); took != writeTimeout {
			t.Errorf("the lines took %v", took)
		}
		lines := bufio.NewScanner(reader)
		for i := range 1 + mostQueued {
			if lines.Scan(); lines.Text() != fmt.Sprint(i) {
				t.Fatalf("line %d is %q", i, lines.Text())
			}
		}
		if lines.Scan(); !strings.HasPrefix(lines.Text(), "7 lines were dropped") {
			t.Errorf("the last line is %q", lines.Text())
		}
	})
}
