package restore

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/ticket"
)

// FromBackup makes a home that of a lone coordinator with a backup's contents. The caller has the home's present database open,
// and must open it anew. What the home had is moved into a folder there. A home that has gone on from this backup stays as it is.
func FromBackup(ctx context.Context, h home.Home, present *store.DB, path string, migration store.Migration) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unpacked, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer unpacked.Close()
	entries := tar.NewReader(unpacked)
	first, err := entries.Next()
	if err != nil || first.Name != idFile {
		return fmt.Errorf("%s is not a file from this release's `lull backup`, or is damaged", path)
	}
	id, err := io.ReadAll(io.LimitReader(entries, 100))
	isDone, readErr := store.Read(present, func(tx *store.Tx) bool { return facts.At(tx, backupKey) == string(id) && Outdated(tx) == "" })
	if err = cmp.Or(err, readErr); err != nil {
		return err
	}
	if isDone {
		slog.Info("this home has already been restored from that backup, and has gone on since")
		return nil
	}

	err = refuseSplit(ctx, h)
	if err != nil {
		return err
	}
	staged := home.Home(h.Path("restoring"))
	defer os.RemoveAll(string(staged))
	err = cmp.Or(os.RemoveAll(string(staged)), unpack(entries, staged))
	if err == nil {
		_, err = io.Copy(io.Discard, unpacked) // the checksum is at the end
	}
	if err == nil {
		err = prepare(staged, string(id), first.ModTime, migration)
	}
	if err != nil {
		return fmt.Errorf("cannot restore %s, so nothing has changed: %w", path, err)
	}
	return takePlace(staged, h)
}

func unpack(entries *tar.Reader, into home.Home) error {
	for {
		entry, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if entry.Typeflag != tar.TypeReg || !filepath.IsLocal(entry.Name) {
			return fmt.Errorf("%q is no file of a coordinator's", entry.Name)
		}
		err = unpackFile(entries, into.Path(entry.Name), entry.ModTime)
		if err != nil {
			return err
		}
	}
}

func unpackFile(from io.Reader, path string, changed time.Time) error {
	err := statefile.MakeFolder(filepath.Dir(path))
	if err != nil {
		return err
	}
	draft, err := statefile.Begin(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer draft.Close()
	_, err = draft.Fill(from, changed)
	if err != nil {
		return err
	}
	return draft.Commit(path)
}

func prepare(staged home.Home, id string, taken time.Time, migration store.Migration) error {
	_, keyErr := os.Stat(staged.Identity())
	_, dbErr := os.Stat(staged.CoordinatorDB())
	if keyErr != nil || dbErr != nil {
		return errors.New("it lacks the key or the database")
	}
	_, err := ticket.OpenIssuer(staged.Identity())
	if err != nil {
		return err
	}
	db, err := store.Open(staged.CoordinatorDB(), migration)
	if err != nil {
		return err
	}
	defer db.Close()
	gap := fmt.Sprintf("the coordinator was restored at %s, so what happened since its backup of %s may be missing", timeText(time.Now()), timeText(taken))
	return cmp.Or(goOnAlone(db, "restore", gap), facts.Save(db, backupKey, id))
}

func goOnAlone(db *store.DB, action, gap string) error {
	var blank error
	err := db.Update(func(tx *store.Tx) {
		orders := intents.Stored(tx)
		if orders.Fleet == "" {
			blank = errors.New("the database is empty or damaged")
			return
		}
		replica.Detach(tx)
		beginEra(tx, orders, action, gap)
	})
	return cmp.Or(err, blank)
}

// takePlace moves the database out first and in last. A home that is left between the two answers nothing, and can be restored again.
func takePlace(staged, h home.Home) error {
	aside := h.Path("before-restore-" + time.Now().UTC().Format("20060102T150405.000000"))
	err := statefile.MakeFolder(aside)
	move := func(path, into string) {
		if _, missing := os.Lstat(path); err == nil && !errors.Is(missing, fs.ErrNotExist) {
			err = statefile.Rename(path, filepath.Join(into, filepath.Base(path)))
		}
	}
	for _, path := range append([]string{h.CoordinatorDB(), h.CoordinatorLog(), h.KnownCoordinators(), h.Identity()}, folders(h)...) {
		move(path, aside)
	}
	for _, path := range append(folders(staged), staged.Identity(), staged.CoordinatorDB()) {
		move(path, string(h))
	}
	if err == nil {
		slog.Info("restored the backup; remove what the home had before, once you no longer need it", "kept", aside)
	}
	return err
}

// refuseSplit keeps one of several coordinators from leading a fleet of its own while the others work.
func refuseSplit(ctx context.Context, h home.Home) error {
	client, err := h.Client()
	if _, noLog := os.Stat(h.CoordinatorLog()); err != nil || noLog != nil {
		return nil
	}
	defer client.Close()
	_, err = api.WhoAmI.Call(ctx, client, api.None{})
	if err == nil {
		return fmt.Errorf("the coordinator at %s leads this fleet; start this one with --join, or first stop the others", client.Address())
	}
	return ctx.Err()
}

// Alone makes one of several coordinators a lone one, with what its own disk has. It does nothing to a lone one.
func Alone(ctx context.Context, h home.Home, db *store.DB) error {
	_, err := os.Stat(h.CoordinatorLog())
	if err != nil {
		return nil
	}
	err = refuseSplit(ctx, h)
	if err != nil {
		return err
	}
	err = goOnAlone(db, "alone", fmt.Sprintf("a coordinator went on without the others at %s, so whatever only they had is missing", timeText(time.Now())))
	if err != nil {
		return err
	}
	_ = os.Remove(h.KnownCoordinators()) // it only makes commands ask in vain
	return statefile.Remove(h.CoordinatorLog())
}
