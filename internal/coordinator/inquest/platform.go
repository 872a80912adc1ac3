package inquest

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"time"

	"lull.example/lull/internal/hostapi"
)

// checkTimeout is how long the platform has for one answer.
const checkTimeout = 30 * time.Second

// A Check asks the platform that runs a host whether the boot in which it last joined has ended. Nil means that it has.
type Check func(context.Context, hostapi.Member) error

// Program returns the Check that runs a command line, which is split at spaces. It adds the host's name, machine id and boot id.
func Program(command string) (Check, error) {
	words := strings.Fields(command)
	if len(words) == 0 {
		return nil, errors.New("--gone-check needs a program")
	}
	path, err := exec.LookPath(words[0])
	if err != nil {
		return nil, fmt.Errorf("--gone-check: %w", err)
	}
	return func(ctx context.Context, host hostapi.Member) error {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		check := exec.CommandContext(ctx, path, words[1:]...)
		check.Args = append(check.Args, host.Name, host.Boot.Machine, host.Boot.ID)
		check.WaitDelay = time.Second // a child of the program may keep its output open
		output, err := check.CombinedOutput()
		if err == nil || errors.Is(err, exec.ErrWaitDelay) {
			return nil
		}
		if said := strings.TrimSpace(string(output)); said != "" {
			return fmt.Errorf("%w: %.200q", err, said[strings.LastIndexByte(said, '\n')+1:])
		}
		return err
	}, nil
}
