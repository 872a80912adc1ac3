package weave

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The compiler never sees the files that cgo or cover rewrites. So their texts are left for it in the package's work folder.

func rewrittenFile(folder, tool string) string { return filepath.Join(folder, "lull."+tool+".json") }

// rewriteKeepingTexts runs one of those tools.
func rewriteKeepingTexts(args []string) error {
	tool, folder := "cgo", lastFlagValue(args, "-objdir")
	if list := lastFlagValue(args, "-outfilelist"); list != "" {
		tool, folder = "cover", filepath.Dir(list)
	}
	texts := map[string]string{} // by the path that the user knows
	for _, file := range slices.Backward(args) {
		if strings.HasPrefix(file, "-") {
			break
		}
		path, _ := filepath.Abs(file)
		if name := rewritePath(path, lastFlagValue(args, "-trimpath")); strings.HasSuffix(name, ".go") && filepath.Dir(path) != filepath.Clean(folder) {
			text, _ := os.ReadFile(file) // the tool says why not
			texts[name] = string(text)
		}
	}
	if err := runTool(args); err != nil || folder == "" {
		return err
	}
	data, _ := json.Marshal(texts)
	return os.WriteFile(rewrittenFile(folder, tool), data, 0o666)
}

// addRewritten adds those texts to a compile's own.
func addRewritten(texts map[string]string, compile []string) error {
	for _, tool := range []string{"cgo", "cover"} {
		data, err := os.ReadFile(rewrittenFile(filepath.Dir(outputs(compile)[0]), tool))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var left map[string]string
		if err := errors.Join(err, json.Unmarshal(data, &left)); err != nil {
			return err
		}
		for path, text := range left {
			texts[filepath.ToSlash(rewritePath(path, lastFlagValue(compile, "-trimpath")))] = text
		}
	}
	return nil
}
