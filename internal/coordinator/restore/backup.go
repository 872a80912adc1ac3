package restore

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/segments"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/segment"
)

// A backup is a tar archive in zstd, whose checksum shows damage. It has these, by their names in a home: idFile, the key,
// the database, and the folders. The folders' files have their own times, and the rest that of the database.
const idFile = "lull-backup-1"

func folders(h home.Home) []string {
	return []string{h.Snapshots(), h.Builds(), h.Sources(), h.Segments()}
}

const (
	partBytes = 4 << 20
	// readTimeout ends a backup whose client has gone.
	readTimeout = time.Minute
)

// Backups makes them, while the coordinator goes on. It is safe for concurrent use.
type Backups struct {
	Ctx   context.Context // ends with the term
	Home  home.Home
	DB    *store.DB
	Key   []byte // the contents of its file
	Audit *access.Audit
	// Segments are fetched from wherever they are. A restored coordinator has them all, and passes them on to the hosts.
	Segments *segments.Index
	// LacksFiles reports whether this disk has yet to fetch some from the other coordinators.
	LacksFiles func() bool
	// AwaitStoring waits a while for snapshots that are on their way, and returns the hits of those that still are.
	AwaitStoring func(context.Context) []string
	// Mend replaces a file that is damaged, by its name in the home, if any coordinator has a sound copy.
	Mend func(ctx context.Context, name string) (staysDamaged bool, err error)

	open sync.Map // of *stream, by id
}

type stream struct {
	*io.PipeReader
	abandon *time.Timer
	storing []string
	damaged []string // the writer's own until the pipe has ended
}

// Read answers api.Backup.
func (b *Backups) Read(ctx context.Context, id string) (api.BackupPart, error) {
	if id == "" {
		if b.LacksFiles() {
			return api.BackupPart{}, rpc.Errorf(rpc.Conflict, "the leader is still fetching snapshots or binaries from the other coordinators; try again once `lull status` calls it ready")
		}
		if err := b.DB.Scrub(); err != nil { // a restore would refuse the whole backup
			return api.BackupPart{}, err
		}
		b.Audit.Note(access.CallerOf(ctx).Name, "backup", "")
		id = b.begin(b.AwaitStoring(ctx))
	}
	found, ok := b.open.Load(id)
	if !ok {
		return api.BackupPart{}, rpc.Errorf(rpc.Conflict, "the backup was cut short, by a change of leader or a long wait; run it again")
	}
	s := found.(*stream)
	s.abandon.Reset(readTimeout)
	data, err := io.ReadAll(io.LimitReader(s, partBytes))
	part := api.BackupPart{ID: id, Data: data, Last: len(data) < partBytes}
	if part.Last && err == nil {
		part.Damaged, part.Storing = s.damaged, s.storing
	}
	return part, err
}

func (b *Backups) begin(storing []string) (id string) {
	id = rand.Text()
	reader, writer := io.Pipe()
	ctx, end := context.WithCancel(b.Ctx)
	s := &stream{PipeReader: reader, storing: storing, abandon: time.AfterFunc(readTimeout, end)}
	b.open.Store(id, s)
	context.AfterFunc(ctx, func() {
		b.open.Delete(id)
		_ = reader.Close() // it is always nil, as is the next
	})
	check := func(name string) error { // a disk that is going bad needs its backup most
		staysDamaged, err := b.Mend(b.Ctx, name)
		if staysDamaged {
			s.damaged = append(s.damaged, name)
		}
		return err
	}
	go func() { _ = writer.CloseWithError(b.write(ctx, writer, id, check, &s.damaged)) }()
	return id
}

func (b *Backups) write(ctx context.Context, to io.Writer, id string, check func(name string) error, damaged *[]string) error {
	packed, err := zstd.NewWriter(to, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	a := archive{Writer: tar.NewWriter(packed), home: b.Home, at: time.Now(), check: check}
	a.addBytes(b.Home.Path(idFile), []byte(id))
	a.addBytes(b.Home.Identity(), b.Key)
	// The files come after the database, so they have all that it names, but for any that has been discarded since.
	err = b.DB.Export(func(_ *store.Tx, size int64, bytes io.WriterTo) {
		a.add(b.Home.CoordinatorDB(), size, a.at, bytes.WriteTo)
	})
	for _, folder := range folders(b.Home) {
		if folder != b.Home.Segments() {
			err = cmp.Or(err, a.err, a.addTree(folder))
		}
	}
	for id, length := range b.Segments.Lengths() {
		if err == nil && !a.addSegment(ctx, b.Segments, id, length) {
			*damaged = append(*damaged, filepath.Join(filepath.Base(b.Home.Segments()), id.String()))
		}
	}
	if err = cmp.Or(err, a.err); err != nil {
		return err
	}
	return cmp.Or(a.Close(), packed.Close())
}

// An archive keeps its first error, and does nothing after it.
type archive struct {
	*tar.Writer
	home  home.Home
	at    time.Time
	check func(name string) error
	err   error
}

func (a *archive) add(path string, size int64, changed time.Time, write func(io.Writer) (int64, error)) {
	name, err := filepath.Rel(string(a.home), path)
	if a.err = cmp.Or(a.err, err); a.err == nil {
		a.err = a.WriteHeader(&tar.Header{Name: filepath.ToSlash(name), Size: size, Mode: 0o600, ModTime: changed, Format: tar.FormatPAX})
	}
	if a.err == nil {
		_, a.err = write(a.Writer)
	}
}

func (a *archive) addBytes(path string, data []byte) {
	a.add(path, int64(len(data)), a.at, func(to io.Writer) (int64, error) {
		n, err := to.Write(data)
		return int64(n), err
	})
}

// addSegment fills up with zeros what it cannot read. A restored store finds that damage, and mends it if a host has a sound copy.
func (a *archive) addSegment(ctx context.Context, index *segments.Index, id segment.ID, length int64) (isWhole bool) {
	isWhole = true
	a.add(filepath.Join(a.home.Segments(), id.String()), length, a.at, func(to io.Writer) (int64, error) {
		written, err := index.Export(ctx, to, id, length)
		if errors.Is(err, segment.ErrLost) || errors.Is(err, segment.ErrDamaged) || errors.Is(err, segment.ErrUnreachable) {
			isWhole, err = index.WasRemoved(id), nil
		}
		for zeros := make([]byte, 32<<10); written < length && err == nil; written += int64(len(zeros)) {
			_, err = to.Write(zeros[:min(int64(len(zeros)), length-written)])
		}
		return length, err
	})
	return isWhole
}

// addTree adds a file or a folder. It follows links, as the coordinator does, and fails at whatever it cannot copy.
func (a *archive) addTree(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil:
	case info.Mode().IsRegular():
		err = a.copyFile(path)
	case info.IsDir():
		var names []string
		names, err = contents(path)
		for _, name := range names {
			err = cmp.Or(err, a.addTree(filepath.Join(path, name)))
		}
	default:
		err = fmt.Errorf("%s is neither a file nor a folder", path)
	}
	if _, missing := os.Lstat(path); errors.Is(missing, fs.ErrNotExist) { // it has been discarded, or was never needed
		return a.err
	}
	return cmp.Or(err, a.err)
}

func (a *archive) copyFile(path string) error {
	name, err := filepath.Rel(string(a.home), path)
	if err = cmp.Or(err, a.check(filepath.ToSlash(name))); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		a.add(path, info.Size(), info.ModTime(), func(to io.Writer) (int64, error) { return io.CopyN(to, file, info.Size()) })
	}
	return err
}
