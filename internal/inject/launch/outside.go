package launch

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// ExecOutside runs a command that Exec could not start, as it would run without lull. It returns only if that fails too.
// It is for containers, which nobody asked to run under lull one by one. Their platform names those that are outside.
func ExecOutside(argv []string, why error) error {
	path, err := exec.LookPath(argv[0])
	if err != nil && !errors.Is(err, exec.ErrDot) {
		return why
	}
	fmt.Fprintf(os.Stderr, "lull: this program runs outside the fleet: %v\n", why)
	return commandError{fmt.Errorf("cannot run %s: %w", path, syscall.Exec(path, argv, os.Environ()))}
}
