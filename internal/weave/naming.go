package weave

import (
	"go/ast"
	"go/version"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// writeWoven puts each source that has edits into the compile's work folder. It returns the files
// to compile, and the command with which they have their own names.
func writeWoven(command []string, sources []*source) (named, files []string, err error) {
	dir, rewrites, renames := workFolder(command), lastFlagValue(command, "-trimpath"), ""
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, nil, err
	}
	for _, s := range sources {
		file := s.path
		if len(s.edits) > 0 {
			file = filepath.Join(dir, filepath.Base(s.path))
			text := s.woven()
			if barsLineDirectives(command, s.tree) {
				text = text[len(lineDirective(s.path)):]
				renames += file + "=>" + rewritePath(s.path, rewrites) + ";"
			} else if os.Getenv(nextToolexec) != "" {
				text = spread(text)
			}
			if err := os.WriteFile(file, text, 0o666); err != nil {
				return nil, nil, err
			}
		}
		files = append(files, file)
	}
	if named = slices.Clone(command); renames != "" {
		named = append(named, "-trimpath="+renames+rewrites)
	}
	return named, files, nil
}

// barsLineDirectives is true where one would change the program. Below a directive, the
// compiler of Go 1.25 loses the file's language, and gives each turn of a loop its own variables.
func barsLineDirectives(command []string, file *ast.File) bool {
	return strings.HasPrefix(flagValue(command, "-goversion"), "go1.25") && sharesLoopVariables(command, file)
}

// sharesLoopVariables reports whether a file's language is older than Go 1.22. Its build constraint overrides go.mod.
func sharesLoopVariables(command []string, file *ast.File) bool {
	language := file.GoVersion
	if !version.IsValid(language) {
		language = lastFlagValue(command, "-lang")
	}
	return language != "" && version.Compare(language, "go1.22") < 0
}

// lastFlagValue also knows the form with an equals sign, and that -gcflags may repeat a flag.
func lastFlagValue(command []string, name string) (value string) {
	for i, arg := range command {
		if rest, ok := strings.CutPrefix(arg, name+"="); ok {
			value = rest
		} else if arg == name && i+1 < len(command) {
			value = command[i+1]
		}
	}
	return value
}

// rewritePath applies the compiler's -trimpath, in which the first rule that fits counts.
func rewritePath(path, rewrites string) string {
	for rule := range strings.SplitSeq(rewrites, ";") {
		prefix, replacement, _ := strings.Cut(rule, "=>")
		if rest, ok := strings.CutPrefix(path, prefix); ok && prefix != "" && (rest == "" || os.IsPathSeparator(rest[0])) {
			if replacement == "" && rest != "" {
				return rest[1:]
			}
			return replacement + rest
		}
	}
	return path
}
