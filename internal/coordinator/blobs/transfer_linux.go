package blobs

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
)

const (
	partBytes = 1 << 20
	// partTimeout passes over a coordinator that is stopped or cut off.
	partTimeout = 3 * time.Second
	// holeBytes is the size of the runs of zeros that take no room in a copy, as they took none in a snapshot.
	holeBytes = 64 << 10
)

// The calls between coordinators.
var (
	// getPart is short at the file's end.
	getPart = rpc.NewMethod[partRequest, []byte]("blobs/part")
	// pull returns once a blob is on the called coordinator's disk.
	pull = rpc.NewMethod[pullRequest, api.None]("blobs/pull")
	// askCaughtUp is given the version of a catalog that lacks none of the leader's files.
	askCaughtUp = rpc.NewMethod[uint64, bool]("blobs/caught-up")
)

type partRequest struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
}

type pullRequest struct {
	Name string `json:"name"`
	Blob Blob   `json:"blob"`
}

// Register serves the other coordinators' calls.
func (m *Mirror) Register(mux *http.ServeMux, guard rpc.Guard) {
	const limit = 4 << 10
	getPart.Handle(mux, limit, guard, m.getPart)
	pull.Handle(mux, limit, guard, func(ctx context.Context, request pullRequest) (api.None, error) {
		m.pushed.Store(request.Name, time.Now())
		return api.None{}, m.fetch(ctx, request.Name, request.Blob)
	})
	askCaughtUp.Handle(mux, limit, guard, func(_ context.Context, version uint64) (bool, error) { return m.isCaughtUp(version), nil })
}

// isCaughtUp stays true once it is, so that new blobs do not make a coordinator look unready.
func (m *Mirror) isCaughtUp(version uint64) bool {
	if m.hasBefore.Load() > version {
		m.hasCaughtUp.Store(true)
	}
	return m.hasCaughtUp.Load()
}

func errBadName(name string) error {
	return rpc.Errorf(rpc.Invalid, "%.80q cannot be a blob's name", name)
}

func (m *Mirror) getPart(_ context.Context, request partRequest) ([]byte, error) {
	if !isValid(request.Name) {
		return nil, errBadName(request.Name)
	}
	file, err := os.Open(m.path(request.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, rpc.Errorf(rpc.NotFound, "it has no %s", request.Name)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, partBytes)
	n, err := file.ReadAt(data, request.Offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}

// errNowhere says that every coordinator has answered, and that none has a sound copy.
var errNowhere = errors.New("no coordinator has it")

var errDamaged = rpc.Errorf(rpc.NotFound, "its copy does not have the right hash")

// fetch returns once a blob is on the disk. The work goes on if ctx ends, since others may be waiting for it.
func (m *Mirror) fetch(ctx context.Context, name string, blob Blob) error {
	if !isValid(name) {
		return errBadName(name)
	}
	done := m.fetching.DoChan(name, func() (any, error) {
		own, err := describe(m.path(name))
		if err != nil || !bytes.Equal(own.SHA256, blob.SHA256) {
			err = m.fetchFromAny(context.WithoutCancel(ctx), name, blob)
		}
		if err == nil {
			m.sound.Store(name, true)
		}
		return nil, err
	})
	select {
	case result := <-done:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// A first is a coordinator's answer to the question for a blob's first part.
type first struct {
	peer *rpc.Client
	data []byte
	err  error
}

// fetchFromAny asks all at once, so that one which is stopped costs no time.
func (m *Mirror) fetchFromAny(ctx context.Context, name string, blob Blob) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	peers := m.Member.Peers()
	answers := make(chan first, len(peers))
	for _, peer := range peers {
		go func() {
			data, err := partOf(ctx, peer, name, 0)
			answers <- first{peer, data, err}
		}()
	}
	failure := errNowhere
	for range peers {
		answer := <-answers
		err := answer.err
		if err == nil {
			err = m.copyFrom(ctx, answer, name, blob)
		}
		if err == nil {
			m.arrivals.Add(1)
			return nil
		}
		if rpc.CodeOf(err) != rpc.NotFound {
			failure = err
		}
	}
	return fmt.Errorf("%s: %w", name, failure)
}

func partOf(ctx context.Context, peer *rpc.Client, name string, offset int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	return getPart.Call(ctx, peer, partRequest{name, offset})
}

func (m *Mirror) copyFrom(ctx context.Context, from first, name string, blob Blob) error {
	folder := filepath.Dir(m.path(name))
	err := statefile.MakeFolder(folder)
	if err != nil {
		return err
	}
	err = statefile.CheckRoom(folder, blob.Size, "copies")
	if err != nil {
		return fmt.Errorf("the coordinator's %w", err)
	}
	draft, err := statefile.Begin(folder)
	if err != nil {
		return err
	}
	defer draft.Close()
	hash := sha256.New()
	for offset, data := int64(0), from.data; ; {
		hash.Write(data)
		err = writeSparsely(draft.File, data, offset)
		if offset += partBytes; err == nil && offset < blob.Size {
			data, err = partOf(ctx, from.peer, name, offset)
		}
		if err != nil {
			return err
		}
		if offset >= blob.Size {
			break
		}
	}
	if !bytes.Equal(hash.Sum(nil), blob.SHA256) {
		return errDamaged
	}
	made := unix.NsecToTimespec(blob.Made.UnixNano())
	err = errors.Join(draft.Truncate(blob.Size), unix.UtimesNano(fmt.Sprint("/proc/self/fd/", draft.Fd()), []unix.Timespec{made, made}))
	if err != nil {
		return err
	}
	_ = os.Remove(m.path(name)) // a damaged copy; Commit fails if it stays
	return draft.Commit(m.path(name))
}

func writeSparsely(file *os.File, data []byte, offset int64) error {
	for block := range slices.Chunk(data, holeBytes) {
		if slices.ContainsFunc(block, func(b byte) bool { return b != 0 }) {
			_, err := file.WriteAt(block, offset)
			if err != nil {
				return err
			}
		}
		offset += int64(len(block))
	}
	return nil
}

// describe puts a file on the disk, and returns its entry.
func describe(path string) (Blob, error) {
	file, err := os.Open(path)
	if err != nil {
		return Blob{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return Blob{}, err
	}
	hash := sha256.New()
	size, err := io.Copy(hash, file)
	return Blob{Size: size, SHA256: hash.Sum(nil), Made: info.ModTime()}, errors.Join(err, statefile.Sync(file))
}
