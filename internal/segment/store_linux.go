package segment

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
)

// DefaultQuota is the most that a store holds, unless it is told otherwise.
const DefaultQuota = 20 << 30

// A Store is one machine's folder of segments: its own, and copies of others'. It is safe for concurrent use.
type Store struct {
	dir     string
	quota   int64
	machine string
	fetcher Fetcher

	// dropping is held while files are listed or deleted, so that no inventory has a file that is about to go. It is taken before mu.
	dropping sync.Mutex
	fence    string

	mu      sync.Mutex // no file is touched under it
	files   map[ID]*file
	used    int64
	serial  string
	streams map[Kind]*Stream
}

// A file is the store's copy of one segment.
type file struct {
	Held
	sound   int64 // how many of its first bytes this process has written or checked, and synced
	pins    int
	copying sync.Mutex // held by the one Copy that works on it
}

// Open takes up the segments in a folder, which is made when it is needed. A quota of zero is the default.
func Open(dir string, quota int64) *Store {
	s := &Store{dir: dir, quota: cmp.Or(quota, DefaultQuota), files: map[ID]*file{}, serial: rand.Text(), streams: map[Kind]*Stream{}}
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, all machines look alike
	s.machine = string(boot)
	entries, _ := os.ReadDir(dir) // what it cannot list it does not have
	for _, entry := range entries {
		id, err := strconv.ParseUint(entry.Name(), 16, 64)
		if info, _ := entry.Info(); err == nil && info != nil && ID(id).String() == entry.Name() {
			s.files[ID(id)] = &file{Held: Held{Size: info.Size()}}
			s.used += info.Size()
		}
	}
	return s
}

// Handle serves the store's calls. Anyone who passes the guard reading gets sealed bytes.
func (s *Store) Handle(mux *http.ServeMux, leader, reading rpc.Guard) {
	const limit = 4 << 20
	List.Handle(mux, limit, leader, s.List)
	Copy.Handle(mux, limit, leader, s.Copy)
	Drop.Handle(mux, limit, leader, s.Drop)
	ReadFrames.Handle(mux, limit, reading, func(_ context.Context, at Extent) ([]byte, error) {
		frames, err := s.frames(at)
		switch {
		case errors.Is(err, ErrMissing):
			err = rpc.Errorf(rpc.NotFound, "%v", err)
		case errors.Is(err, ErrDamaged):
			err = rpc.Errorf(CodeDamaged, "%v", err)
		}
		return frames, err
	})
}

func (s *Store) path(id ID) string { return filepath.Join(s.dir, id.String()) }

// Room measures the store and its disk.
func (s *Store) Room() Room {
	free := statefile.Room(s.dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	return Room{Used: s.used, Free: min(free, s.quota-s.used)}
}

// grow accounts for a segment's file that is about to be written up to an offset.
func (s *Store) grow(id ID, f *file, end int64) error {
	free := statefile.Room(s.dir)
	s.mu.Lock()
	defer s.mu.Unlock()
	spare := int64(0)
	if id.Kind() == Heaps { // which leave the last fiftieth to requests' own pages and to hits
		spare = max(0, min(s.quota, s.used+free)/50)
	}
	switch more := end - f.Size; {
	case more <= 0:
	case more+spare > s.quota-s.used:
		return fmt.Errorf("%w within its machine's quota of %.1f MiB", ErrFull, float64(s.quota)/(1<<20))
	case more+spare > free:
		return fmt.Errorf("%w on its machine's disk, of which lull leaves a reserve free", ErrFull)
	default:
		f.Size, s.used = end, s.used+more
	}
	return nil
}

// Pin keeps some segments on this disk until release is called. It fails with ErrMissing unless all are here.
func (s *Store) Pin(ids ...ID) (release func(), _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var files []*file
	for _, id := range ids {
		if files = append(files, s.files[id]); s.files[id] == nil || s.files[id].IsDamaged {
			return nil, ErrMissing
		}
	}
	for _, f := range files {
		f.pins++
	}
	return sync.OnceFunc(func() { s.unpin(files...) }), nil
}

// pinOrAdd pins one segment, which is empty if it was not here.
func (s *Store) pinOrAdd(id ID) *file {
	s.dropping.Lock()
	defer s.dropping.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[id] == nil {
		s.files[id] = new(file)
	}
	s.files[id].pins++
	return s.files[id]
}

func (s *Store) unpin(files ...*file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range files {
		f.pins--
	}
}

// List answers the call of that name.
func (s *Store) List(_ context.Context, request ListRequest) (Inventory, error) {
	s.dropping.Lock()
	defer s.dropping.Unlock()
	s.fence = request.Fence
	inventory := Inventory{Room: s.Room(), Machine: s.machine}
	s.mu.Lock()
	defer s.mu.Unlock()
	if inventory.Serial = s.serial; request.Known != s.serial {
		inventory.Copies = make(map[ID]Held, len(s.files))
		for id, f := range s.files {
			inventory.Copies[id] = f.Held
		}
	}
	return inventory, nil
}

// Drop answers the call of that name.
func (s *Store) Drop(_ context.Context, request DropRequest) (pinned []ID, err error) {
	s.dropping.Lock()
	defer s.dropping.Unlock()
	if request.Fence != s.fence || s.fence == "" {
		return nil, rpc.Errorf(rpc.Conflict, "the store has been listed again since that was decided")
	}
	for _, id := range request.IDs {
		if !s.forget(id) {
			pinned = append(pinned, id)
		} else if failure := os.Remove(s.path(id)); !errors.Is(failure, fs.ErrNotExist) { // if a loss of power brings it back, it is dropped again
			err = errors.Join(err, failure)
		}
	}
	return pinned, err
}

// forget takes a segment off the list, unless it is pinned.
func (s *Store) forget(id ID) (isGone bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.files[id]; f != nil && f.pins == 0 {
		s.used -= f.Size
		delete(s.files, id)
	}
	return s.files[id] == nil
}

// Reading returns what reads the blocks that this disk has of some segments.
func (s *Store) Reading(receipts ...Receipt) func(Extent) ([]byte, error) {
	keys := map[ID]Key{}
	for _, receipt := range receipts {
		keys[receipt.ID] = receipt.Key
	}
	return func(at Extent) ([]byte, error) {
		key, isKnown := keys[at.Segment]
		if !isKnown {
			return nil, ErrMissing
		}
		frame, err := s.frames(at)
		if err != nil {
			return nil, err
		}
		return key.open(at, frame)
	}
}

// frames is ReadFrames. It notes a copy that turns out to be damaged or gone, for the leader to mend.
func (s *Store) frames(at Extent) ([]byte, error) {
	s.mu.Lock()
	f := s.files[at.Segment]
	isHere := f != nil && at.Offset >= 0 && at.Offset < f.Size
	s.mu.Unlock()
	if !isHere {
		return nil, ErrMissing
	}
	frames, err := s.readFile(at)
	if err == nil || !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrMissing) {
		return frames, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files[at.Segment] != f {
		return nil, ErrMissing
	}
	if isBeingWritten := f.pins > 0 && at.Offset >= f.sound; !isBeingWritten {
		if !f.IsDamaged {
			slog.Warn("a stored segment is damaged or gone; it will be mended from its other copy", "file", s.path(at.Segment), "offset", at.Offset)
			s.serial = rand.Text()
		}
		f.IsDamaged, f.sound = true, 0
		if errors.Is(err, ErrMissing) {
			s.used, f.Size = s.used-f.Size, 0
		}
	}
	return nil, err
}

// readFile returns at least one sound frame.
func (s *Store) readFile(at Extent) ([]byte, error) {
	disk, err := os.Open(s.path(at.Segment))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrMissing
	} else if err != nil {
		return nil, err
	}
	defer disk.Close()
	read := func(size int64) ([]byte, error) {
		data := make([]byte, size)
		n, err := disk.ReadAt(data, min(at.Offset, math.MaxInt64-size))
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return data[:n], nil
	}
	data, err := read(min(max(at.Size, headerBytes), MaxBlock+Overhead))
	if first := frameSize(data); first > len(data) {
		data, err = read(int64(first))
	}
	if data = soundFrames(at.Segment, at.Offset, data); len(data) == 0 {
		return nil, cmp.Or(err, ErrDamaged)
	}
	return data, nil
}
