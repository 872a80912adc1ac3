package weave

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// assemble runs the assembler. The go command gives that each of a package's files twice: among all the
// others to list their symbols, and alone for its code. lull's file goes along with one of the runtime's.
func assemble(args []string) error {
	const added, companion = "runtime_shortcuts.s", "sys_linux_amd64.s"
	at := slices.IndexFunc(args, func(arg string) bool { return filepath.Base(arg) == companion })
	if at < 0 || flagValue(args, "-p") != "runtime" {
		return runTool(args)
	}
	text, err := recipe.ReadFile("added/" + added)
	if err != nil {
		return err
	}
	name, err := filepath.Abs(filepath.Join(filepath.Dir(args[at]), "lull_"+added))
	if err != nil {
		return err
	}
	file := filepath.Join(filepath.Dir(flagValue(args, "-o")), filepath.Base(name)) // the go command removes that folder
	if err := os.WriteFile(file, fmt.Appendf(nil, "#line 1 %q\n%s", name, text), 0o666); err != nil {
		return err
	}
	return runTool(append(slices.Clone(args), file))
}
