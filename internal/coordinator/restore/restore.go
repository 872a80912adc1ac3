package restore

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// FromBackup makes a home that of a lone coordinator with a backup's contents. The caller has the home's present database open,
// and must open it anew. What the home had is moved into a folder there. askWhere returns more addresses at which the fleet may still run.
func FromBackup(ctx context.Context, h home.Home, present *store.DB, path string, migration store.Migration, askWhere func() []string) error {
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
	if err != nil {
		return err
	}
	if isDone, err := isRestart(h, present, string(id)); isDone || err != nil {
		return err
	}
	era, err := store.Read(present, replica.Era)
	if err != nil {
		return err
	}
	defer func() { _ = unstage(h) }() // or else the next restore does
	staged, err := stage(h)
	if err == nil {
		err = unpack(entries, staged)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, unpacked) // the checksum is at the end
	}
	if err == nil {
		later, _ := store.Read(present, intents.Stored) // it may be damaged
		err = prepare(staged, string(id), first.ModTime, era, later, migration)
	}
	if err != nil {
		return fmt.Errorf("cannot restore %s, so nothing has changed: %w", path, err)
	}
	err = cmp.Or(refuseSplit(ctx, h, staged.Identity(), askWhere()), keepRevocations(h, staged))
	if err != nil {
		return err
	}
	return takePlace(staged, h)
}

// keepRevocations gives a backup's key the revocations that a home has stored with the same key since.
func keepRevocations(h, staged home.Home) error {
	if _, err := os.Stat(h.Identity()); err != nil {
		return nil
	}
	present, damage := ticket.OpenIssuer(h.Identity())
	restored, err := ticket.OpenIssuer(staged.Identity())
	if err != nil || damage != nil || present.Identity.Fingerprint != restored.Identity.Fingerprint {
		return err
	}
	return restored.AddRevocations(present.Revocations())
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

func prepare(staged home.Home, id string, taken time.Time, after int64, later hostapi.Orders, migration store.Migration) error {
	_, keyErr := os.Stat(staged.Identity())
	_, dbErr := os.Stat(staged.CoordinatorDB())
	if keyErr != nil || dbErr != nil {
		return errors.New("it lacks the key or the database")
	}
	issuer, err := ticket.OpenIssuer(staged.Identity())
	if err != nil {
		return err
	}
	db, err := store.Open(staged.CoordinatorDB(), migration)
	if err != nil {
		return err
	}
	defer db.Close()
	if orders, _ := store.Read(db, intents.Stored); orders.Fleet == later.Fleet { // the home's key file, which also has these, may be damaged
		if err := issuer.AddRevocations(later.Revocations); err != nil {
			return err
		}
	}
	gap := fmt.Sprintf("the coordinator was restored at %s, so what happened since its backup of %s may be missing", timeText(time.Now()), timeText(taken))
	return cmp.Or(goOnAlone(db, func(*store.Tx) {}, after, "restore", gap), facts.Save(db, backupKey, id))
}

var errBlank = errors.New("the database is empty or damaged")

// goOnAlone begins an era, in the same transaction as catchUp.
func goOnAlone(db *store.DB, catchUp func(*store.Tx), after int64, action, gap string) error {
	orders, err := store.Read(db, intents.Stored)
	if err != nil || orders.Fleet == "" {
		return cmp.Or(err, errBlank)
	}
	return db.Update(func(tx *store.Tx) {
		catchUp(tx)
		replica.Detach(tx, after)
		roster.NoteRestored(tx, intents.Stored(tx).Roster)
		beginEra(tx, intents.Stored(tx), action, gap)
	})
}

// refuseSplit keeps a coordinator from beginning an era while the others work, since they would all give way to it.
func refuseSplit(ctx context.Context, h home.Home, keyPath string, others []string) error {
	if _, err := os.Stat(keyPath); err != nil {
		return err
	}
	issuer, err := ticket.OpenIssuer(keyPath)
	if err != nil {
		return err
	}
	if _, noLog := os.Stat(h.CoordinatorLog()); noLog == nil {
		others = append(others, h.Coordinators(issuer.Identity.Fingerprint)...)
	}
	if len(others) == 0 {
		return nil
	}
	own := issuer.Issue("", ticket.Claim{User: api.User{Name: access.Administrator, Role: api.RoleAdmin}})
	client := rpc.NewGroupClient(others, nil, own.Coordinator, own.Secret, nil)
	defer client.Close()
	_, err = api.WhoAmI.Call(ctx, client, api.None{})
	if err == nil {
		return fmt.Errorf("the coordinator at %s leads this fleet; start this one with --join, or first stop the others", client.Address())
	}
	return ctx.Err()
}

// Alone makes one of several coordinators a lone one, with what its own disk has. It does nothing to one that may confirm alone already.
func Alone(ctx context.Context, h home.Home, db *store.DB) error {
	isMember, err := store.Read(db, func(tx *store.Tx) bool { return replica.NamesOthers(tx) || replica.IsFoundedAsThree(tx) })
	if _, noLog := os.Stat(h.CoordinatorLog()); err != nil || noLog != nil && !isMember {
		return err
	}
	err = refuseSplit(ctx, h, h.Identity(), nil)
	if err != nil {
		return err
	}
	catchUp, err := replica.Unapplied(db, h.CoordinatorLog())
	if err != nil {
		return err
	}
	err = goOnAlone(db, catchUp, 0, "alone", fmt.Sprintf("a coordinator went on without the others at %s, so whatever only they had is missing", timeText(time.Now())))
	if isOfThree, _ := store.Read(db, replica.IsFoundedAsThree); isOfThree && errors.Is(err, errBlank) { // the founder, before any other joined
		err = db.Update(func(tx *store.Tx) { catchUp(tx); replica.Detach(tx, 0) })
	}
	if err != nil {
		return err
	}
	_ = os.Remove(h.KnownCoordinators()) // it only makes commands ask in vain
	return statefile.Remove(h.CoordinatorLog())
}
