package manual

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
)

const root = "../../"

var (
	consoleBlock = regexp.MustCompile("(?ms)^```console\n(.*?)^```")
	promptSign   = regexp.MustCompile(`^(\$|\(lull\)) `)
	hitID        = regexp.MustCompile(`\b[0-9a-f]{12}(-|\.\d+\.)\d+`) // or a request's
	frameNumber  = regexp.MustCompile(`^ *(\d+)  \S+\.\S+ +\S+\.go:\d+$`)
)

// transcript returns the commands and the output in a page's console blocks, without the marks for cuts.
func transcript(page string) (lines []string) {
	for _, block := range consoleBlock.FindAllStringSubmatch(string(rig.Must(os.ReadFile(root+page))), -1) {
		for line := range strings.SplitSeq(block[1], "\n") {
			if line != "" && line != "[...]" {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

// varying matches what differs from run to run.
var varying = regexp.MustCompile(strings.Join([]string{
	hitID.String(),
	`^ *\d+  shipping\.|^Frame \d+`,       // frames' numbers
	`\b(ID|Order|Lane|Weight|Grams): \d+`, // of Fernhill's orders
	`-(auto)?[0-9a-f][0-9a-f-]*\b`,        // the ends of processes' names
	`\b\d+\.\dm?s\b`,                      // ages, and calls' times
	`\bh\d\b`,                             // hosts
	`\d+ process(es)?`,                    // the autoscaler adds some
	`\d\d:\d\d:\d\d\.\d+`,                 // times of day
	`(127\.0\.0\.1|staging\.example):\d+`, // addresses
}, "|"))

// alike reports whether two lines differ only in spacing and in what varies.
func alike(a, b string) bool {
	steady := func(line string) string {
		return strings.Join(strings.Fields(varying.ReplaceAllString(line, "#")), " ")
	}
	return steady(a) == steady(b)
}

func TestLinesAreAlikeOnlyInWhatVaries(t *testing.T) {
	const shown = `Breakpoint 1: f at pricing.go:20 in pricing-1 (pricing on h2) {Lane: 4, Unit: "g"}`
	for change, want := range map[[2]string]bool{
		{"pricing-1", "pricing-auto1"}: true, {"h2", "h3"}: true, {"Lane: 4", "Lane: 17"}: true,
		{"pricing-1", "tariffs-1"}: false, {":20", ":19"}: false, {`"g"`, `"kg"`}: false, {"Breakpoint 1", "Breakpoint 2"}: false,
	} {
		if alike(shown, strings.Replace(shown, change[0], change[1], 1)) != want {
			t.Errorf("with %s for %s, alike is not %v", change[1], change[0], want)
		}
	}
}
