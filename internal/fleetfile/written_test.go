package fleetfile

import (
	"slices"
	"strings"
	"testing"
)

func TestACommandLineKeepsTheBackslashesThatAShellWould(t *testing.T) {
	got := parse(t, `services:
  - group: a
    command: |
      grep "\d+" '\d"' "a\"b\\c\'" \"x\ y "it's\n" "" a\d
`)[0].Command
	if want := []string{"grep", `\d+`, `\d"`, `a"b\c\'`, `"x y`, `it's\n`, "", "ad"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestABadProbeIsRefusedWithItsLine(t *testing.T) {
	_, err := Parse("fleet.yaml", []byte("services:\n- group: a\n  command: [a]\n  probes:\n  - 1=tcp://a:1\n  - http://a:80/\n"))
	if err == nil || !strings.Contains(err.Error(), "fleet.yaml:6: cannot read the probe") {
		t.Error(err)
	}
}
