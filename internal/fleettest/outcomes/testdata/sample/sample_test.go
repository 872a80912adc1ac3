// Package sample has a test with each outcome.
package sample

import (
	"errors"
	"os"
	"testing"

	"lull.example/lull/internal/base/knownbug"
)

var errShowed = errors.New("it showed")

func TestSkips(t *testing.T) {
	t.Run("part", func(t *testing.T) {
		t.Log("an earlier message")
		t.Skip("no widget here\nand details")
	})
}

func TestFixed(t *testing.T) { knownbug.Expect(t, "mended", nil) }

func TestRare(t *testing.T) { knownbug.ExpectSometimes(t, "rare", nil) }

func TestOneOfTwoForms(t *testing.T) {
	knownbug.Expect(t, "two-forms", errShowed)
	knownbug.Expect(t, "two-forms", nil)
}

func TestShowsFromTheSecondRun(t *testing.T) {
	var showed error
	err := os.Mkdir(os.Getenv("SAMPLE_HAS_RUN"), 0o700)
	if err != nil {
		showed = errShowed
	}
	knownbug.Expect(t, "lucky", showed)
}
