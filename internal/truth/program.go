package truth

import (
	"os"
	"path/filepath"
)

// Module is the module path of every Program.
const Module = "example.test/truth"

// A Program is a module whose root is a main package. It waits for a line on its standard
// input, runs on one goroutine, and then prints one line, which is the same in each run.
type Program struct {
	// Files are by their paths in the module. They include go.mod.
	Files map[string]string
}

// Write puts the program in a folder.
func (p Program) Write(dir string) error {
	for name, text := range p.Files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
			return err
		}
		if err := os.WriteFile(path, []byte(text), 0o666); err != nil {
			return err
		}
	}
	return nil
}
