package restore

import (
	"fmt"
	"log/slog"
	"os"

	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/home"
)

// A start may name the backup that its home was already restored from. Either the option was left in a unit's file,
// or the operator wants to go back again. A file in the home says how its last run went, which tells the two apart where that can be done.
const (
	lastRunFile = "since-restore"
	ranPlain    = "started without --restore\n"
	wasShutDown = "shut down\n"
)

// NotePlainStart records a start without the option. A member may yet get a restored state from the others.
func NotePlainStart(h home.Home, db *store.DB, isMember bool) {
	if id, _ := facts.Load(db, backupKey); id != "" || isMember { // the disk reports its own trouble
		noteRun(h, ranPlain)
	}
}

// NoteShutdown records that a coordinator with the option was told to stop.
func NoteShutdown(h home.Home) { noteRun(h, wasShutDown) }

func noteRun(h home.Home, how string) {
	if lastRun(h) != how {
		_ = statefile.Write(h.Path(lastRunFile), []byte(how)) // without it, no restore is repeated
	}
}

func lastRun(h home.Home) string {
	how, _ := os.ReadFile(h.Path(lastRunFile)) // a restore leaves none
	return string(how)
}

// isRestart reports whether a start with a backup only follows a crash. It fails if that cannot be told, since either guess could cost data.
func isRestart(h home.Home, present *store.DB, backupID string) (bool, error) {
	isRestored, err := store.Read(present, func(tx *store.Tx) bool { return facts.At(tx, backupKey) == backupID && Outdated(tx) == "" })
	switch how := lastRun(h); {
	case err != nil || !isRestored || how == ranPlain:
		return false, err
	case how == wasShutDown:
		return false, fmt.Errorf("%s has already been restored from that backup, and has gone on since; start without --restore, "+
			"and if you do want to go back to the backup, stop and restore after that", h)
	}
	slog.Warn("not restoring the backup again, since the coordinator has only crashed; start it without --restore from now on")
	return true, nil
}
