package plan

import (
	"fmt"
	"os"

	"go.yaml.in/yaml/v3"
)

// A Fleet is the contents of a fleet file.
type Fleet struct {
	Services []Service `yaml:"services"`
}

// A Service is one process.
type Service struct {
	Group   string            `yaml:"group"`
	Name    string            `yaml:"name"`
	Host    string            `yaml:"host"`
	Command []string          `yaml:"command,flow"`
	Env     map[string]string `yaml:"env,flow,omitempty"`
}

// Write saves the fleet file.
func (f Fleet) Write(path string) error {
	text, err := yaml.Marshal(f)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

// Read loads a fleet file that Write saved.
func Read(path string) (Fleet, error) {
	var f Fleet
	text, err := os.ReadFile(path)
	if err != nil {
		return f, fmt.Errorf("%w: write one with `fernhill plan`", err)
	}
	if err := yaml.Unmarshal(text, &f); err != nil {
		return f, fmt.Errorf("%s: %w", path, err)
	}
	for _, s := range f.Services {
		if len(s.Command) == 0 {
			return f, fmt.Errorf("%s: service %q has no command", path, s.Name)
		}
	}
	return f, nil
}
