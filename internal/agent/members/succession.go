package members

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"syscall"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/clock"
)

// succeed notes in a home that its agent now uses d. The folder's name follows from the user and
// the home's path, so it refuses if the last agent left services in another: they would never pause again.
func (d RunDir) succeed(h home.Home) error {
	name, err := os.ReadFile(h.LastRunDir())
	last := RunDir(name)
	switch {
	case last == d:
		return nil
	case err == nil:
		if err := last.checkNoneLeft(); err != nil {
			return err
		}
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	if err := statefile.Write(h.LastRunDir(), []byte(d)); err != nil { // a full disk must not keep an agent from its services
		slog.Warn("while services run here, start the next agent as the same user and with the same home", "error", err)
	}
	return nil
}

// checkNoneLeft fails if services use the folder with no agent, or if that cannot be ruled out.
func (d RunDir) checkNoneLeft() error {
	info, err := os.Lstat(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t).Uid
	used, err := clock.InUse(d.ClockPage())
	if err != nil {
		return fmt.Errorf("this home's last agent ran as user %d, and may have left services running (%w); "+
			"start the agent as that user, or end the services and remove %s", owner, err, d)
	}
	if !used || clock.HasAgent(d.ClockPage()) { // then this home is a copy of that agent's
		return nil
	}
	var names []string
	records, _ := d.Records() // only to name them
	for _, record := range records {
		if record.ID.Alive() {
			names = append(names, fmt.Sprintf("%s (pid %d)", record.Name, record.PID))
		}
	}
	path, _ := os.Readlink(d.Path("home")) // only for show
	return fmt.Errorf("this home's services still run, and only an agent of user %d in %s can take them over; start that one, or end them: %s",
		owner, path, strings.Join(names, ", "))
}
