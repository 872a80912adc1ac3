package weave

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lull.example/lull/internal/token/abi"
)

// Hooks that have lost their place in a newer Go or library must not go unnoticed. The build says
// so, and since nobody may read what a build prints, the program does too.

// checkImports fails if a package no longer imports one that has a part of its hooks, since that has then moved.
func (p plan) checkImports(command []string) error {
	if p.imports == "" {
		return nil
	}
	imports, err := os.ReadFile(flagValue(command, "-importcfg"))
	if err == nil && !bytes.Contains(imports, []byte(" "+p.imports+"=")) {
		return fmt.Errorf("it does not import %s", p.imports)
	}
	return err
}

// The pointer puts the notice in the data section, and init keeps it there.
const noticeSource = `package %s

var lullNotice = struct {
	text [%d]byte
	kept *byte
}{text: [...]byte%s}

func init() { lullNotice.kept = &lullNotice.text[0] }
`

// compileUnhooked compiles a package as it is, but for a notice that token.Locate finds.
func (p plan) compileUnhooked(command, files []string) error {
	first, err := os.ReadFile(files[0])
	if err != nil {
		return err
	}
	notice, path := []byte(abi.LullUnhooked+p.transport+"\n"), filepath.Join(workFolder(command), "lull_notice.go")
	literal := bytes.TrimPrefix(fmt.Appendf(nil, "%#v", notice), []byte("[]byte"))
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	source := fmt.Appendf([]byte(lineDirective("lull_notice.go")), noticeSource, parseSource(files[0], first).tree.Name.Name, len(notice), literal)
	if err := os.WriteFile(path, source, 0o666); err != nil {
		return err
	}
	return runTool(slices.Concat(command, files, []string{path}))
}
