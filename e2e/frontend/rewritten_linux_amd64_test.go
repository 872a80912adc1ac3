package frontend

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnOverlaysConstantsAreThoseOfAFileWithC(t *testing.T) {
	withC := strings.Replace(regional, "package main", `package main; import "C"`, 1)
	u, said, hit := captureIn(t, "main.go:13", func(u user) []string {
		overlay := fmt.Sprintf(`{"Replace": {%q: %q}}`, u.write("main.go", fmt.Sprintf(withC, "us")), u.write("_eu.go", fmt.Sprintf(withC, "eu")))
		return []string{"-overlay", u.write("overlay.json", overlay)}
	})
	equal(t, "what the build said", said, "")
	equal(t, "region", u.Print("region", "--hit", hit), `"eu"`)
}
