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

func TestAValueThatYAMLWouldCutIsRefused(t *testing.T) {
	const start = "services:\n- group: a\n  command: [a]\n  env:\n    "
	for text, want := range map[string]string{
		"{HOSTS: é,b}":   `f:5: the comma before "b" ends a value`,
		"PASSWORD: !abc": "f:5: the value of PASSWORD starts with ! or &",
		"PASSWORD: &abc": "f:5: the value of PASSWORD starts with ! or &",
		"DIR: !env HOME": "f:5: the value of DIR starts with ! or &",
	} {
		if _, err := Parse("f", []byte(start+text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %s", text, err, want)
		}
	}
	got := parse(t, start+`{A: "a,b",B: !!str 1,C: &c '', D: *c, E: , F: '!f'}`)[0].Env
	if want := []string{"A=a,b", "B=1", "C=", "D=", "E=", "F=!f"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
