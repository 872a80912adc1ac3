package blobs

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
)

const (
	// A part has at most partBytes. On a slow link parts shrink, so that each still comes in time.
	partBytes, leastPartBytes = 1 << 20, 16 << 10
	// partTimeout passes over a coordinator that is stopped or cut off.
	partTimeout = 3 * time.Second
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
	Size   int    `json:"size"`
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

// isCaughtUp stays true until a fetch fails, so that new blobs do not make a coordinator look unready.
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
	if request.Size <= 0 || request.Size > partBytes {
		request.Size = partBytes
	}
	data := make([]byte, request.Size)
	n, err := file.ReadAt(data, request.Offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}

// errNowhere says that every coordinator has answered, and that none has a sound copy.
var errNowhere = errors.New("no coordinator has it")

// A diskError says that this coordinator cannot take a copy, whoever has one.
type diskError struct{ error }

var errDamaged = rpc.Errorf(rpc.NotFound, "its copy does not have the right hash")

// fetch returns once a blob is on the disk. The work goes on if ctx ends, since others may be waiting for it.
func (m *Mirror) fetch(ctx context.Context, name string, blob Blob) error {
	if !isValid(name) {
		return errBadName(name)
	}
	done := m.fetching.DoChan(name, func() (any, error) {
		own, err := describe(m.path(name))
		if err != nil || !blob.matches(own) {
			err = m.fetchFromAny(context.WithoutCancel(ctx), name, blob)
		}
		if err == nil {
			m.noteSound(name, blob)
		}
		return blob, err
	})
	select {
	case result := <-done:
		if result.Err == nil && blob.isStored() && !result.Val.(Blob).isStored() { // that fetch had no hash to check
			return m.fetch(ctx, name, blob)
		}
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
			data, err := partOf(ctx, peer, partRequest{name, 0, leastPartBytes})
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
		if rpc.CodeOf(err) != rpc.NotFound && !errors.As(failure, new(diskError)) {
			failure = err
		}
	}
	return fmt.Errorf("%s: %w", name, failure)
}

func partOf(ctx context.Context, peer *rpc.Client, request partRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	return getPart.Call(ctx, peer, request)
}

func (m *Mirror) copyFrom(ctx context.Context, from first, name string, blob Blob) error {
	folder := filepath.Dir(m.path(name))
	err := statefile.MakeFolder(folder)
	if err != nil {
		return diskError{err}
	}
	err = statefile.CheckRoom(folder, blob.Size, "copies")
	if err != nil {
		return diskError{fmt.Errorf("the coordinator's %w", err)}
	}
	draft, err := statefile.Begin(folder)
	if err != nil {
		return diskError{err}
	}
	defer draft.Close()
	hash := sha256.New()
	rest := &download{ctx: ctx, peer: from.peer, next: partRequest{name, int64(len(from.data)), leastPartBytes}, end: blob.Size, unread: from.data}
	size, err := draft.Fill(io.TeeReader(rest, hash), blob.Made)
	if err != nil {
		return err
	}
	if !blob.matches(Blob{Size: size, SHA256: hash.Sum(nil)}) {
		return errDamaged
	}
	_ = os.Remove(m.path(name)) // a damaged copy; Commit fails if it stays
	return draft.Commit(m.path(name))
}

// A download reads a blob from another coordinator, in parts whose size follows the link's speed.
type download struct {
	ctx    context.Context
	peer   *rpc.Client
	next   partRequest
	end    int64
	unread []byte
}

func (d *download) Read(into []byte) (int, error) {
	for len(d.unread) == 0 {
		if d.next.Offset >= d.end {
			return 0, io.EOF
		}
		began := time.Now()
		data, err := partOf(d.ctx, d.peer, d.next)
		switch took := time.Since(began); {
		case err != nil && (took < partTimeout || d.next.Size == leastPartBytes):
			return 0, err
		case err != nil:
			d.next.Size = leastPartBytes
			continue
		case len(data) == 0:
			return 0, io.EOF
		case took < partTimeout/8:
			d.next.Size = min(2*d.next.Size, partBytes)
		case took > partTimeout/3:
			d.next.Size = max(d.next.Size/2, leastPartBytes)
		}
		d.unread = data
		d.next.Offset += int64(len(data))
	}
	n := copy(into, d.unread)
	d.unread = d.unread[n:]
	return n, nil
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
