package segment

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"os"
	"testing"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/statefile"
)

func must[V any](value V, err error) V {
	if err != nil {
		panic(err)
	}
	return value
}

type served struct {
	*Store
	Contact
}

func serve(t testing.TB, dir string, quota int64) served {
	s, mux := Open(dir, quota), http.NewServeMux()
	anyone := func(r *http.Request) (context.Context, error) { return r.Context(), nil }
	s.Handle(mux, anyone, anyone)
	identity := must(rpc.NewIdentity(must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go rpc.Serve(t.Context(), listener, identity, mux) //nolint:errcheck // its callers meet any error
	return served{s, Contact{Address: listener.Addr().String(), Fingerprint: identity.Fingerprint}}
}

func block(i int) []byte {
	return bytes.Repeat([]byte{'s', 'e', 'c', 'r', 'e', 't', byte(i)}, 1+i*5000)
}

func fill(s served, blocks int) (extents []Extent, _ Receipt) {
	w := must(s.Create(Heaps))
	for i := range blocks {
		extents = append(extents, must(w.Append(block(i)))...)
	}
	return extents, must(w.Close())
}

func (s served) copy(t testing.TB, r Receipt, from ...Contact) {
	for reply := (Copied{}); reply.Sound < r.Length; {
		if reply = must(s.Copy(t.Context(), CopyRequest{r.ID, r.Length, from})); reply.Unfetched != "" {
			t.Fatal(reply.Unfetched)
		}
	}
}

func (s served) spoil(at Extent, offset int64) {
	disk := must(os.OpenFile(s.path(at.Segment), os.O_WRONLY, 0))
	defer disk.Close()
	must(disk.WriteAt([]byte("spoilt"), at.Offset+offset))
}

func expectBlocks(t *testing.T, r Receipt, extents []Extent, from ...Contact) {
	t.Helper()
	blocks, err := new(Fetcher).Read(t.Context(), Location{r.Key, from}, extents...)
	if err != nil || len(blocks) != len(extents) {
		t.Fatalf("read %d of %d blocks: %v", len(blocks), len(extents), err)
	}
	for i := range blocks {
		if !bytes.Equal(blocks[i], block(i)) {
			t.Fatalf("block %d is misread", i)
		}
	}
}

func TestACopyIsSealedAndOutlivesItsWriter(t *testing.T) {
	writer, dir := serve(t, t.TempDir(), 0), t.TempDir()
	extents, r := fill(writer, 40)
	mirror := serve(t, dir, 0)
	mirror.copy(t, r, writer.Contact)
	if stored := must(os.ReadFile(mirror.path(r.ID))); int64(len(stored)) != r.Length || bytes.Contains(stored, []byte("secret")) {
		t.Fatalf("the copy has %d bytes of %d, or is not sealed", len(stored), r.Length)
	}
	restarted := serve(t, dir, 0)
	expectBlocks(t, r, extents, restarted.Contact)
	if _, err := new(Fetcher).Read(t.Context(), Location{From: []Contact{restarted.Contact}}, extents[0]); !errors.Is(err, ErrDamaged) {
		t.Errorf("another key gave %v", err)
	}
}

func TestTwoDamagedCopiesMendEachOther(t *testing.T) {
	a, b := serve(t, t.TempDir(), 0), serve(t, t.TempDir(), 0)
	extents, r := fill(a, 20)
	b.copy(t, r, a.Contact)
	known := must(a.List(t.Context(), ListRequest{})).Serial
	a.spoil(extents[3], 0) // its header
	b.spoil(extents[9], 100)
	expectBlocks(t, r, extents, a.Contact, b.Contact)
	expectBlocks(t, r, extents, b.Contact, a.Contact)
	if !must(a.List(t.Context(), ListRequest{Known: known})).Copies[r.ID].IsDamaged {
		t.Error("the inventory hides the damage")
	}
	a.copy(t, r, b.Contact)
	b.copy(t, r, a.Contact)
	expectBlocks(t, r, extents, a.Contact)
	expectBlocks(t, r, extents, b.Contact)
}

func TestAFailedReadSaysWhy(t *testing.T) {
	a, empty := serve(t, t.TempDir(), 0), serve(t, t.TempDir(), 0)
	extents, r := fill(a, 2)
	a.spoil(extents[1], 20)
	silent := a.Contact
	silent.Fingerprint[0]++
	for want, from := range map[error][]Contact{ErrLost: {empty.Contact}, ErrDamaged: {empty.Contact, a.Contact}, ErrUnreachable: {silent, a.Contact, empty.Contact}} {
		if _, err := new(Fetcher).Read(t.Context(), Location{r.Key, from}, extents[1]); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestDropSparesPinsAndLaterInventories(t *testing.T) {
	s := serve(t, t.TempDir(), 0)
	extents, r := fill(s, 2)
	release := must(s.Pin(r.ID))
	must(s.List(t.Context(), ListRequest{Fence: "first"}))
	if pinned := must(s.Drop(t.Context(), DropRequest{"first", []ID{r.ID}})); len(pinned) != 1 {
		t.Error("a pinned segment was dropped")
	}
	release()
	must(s.List(t.Context(), ListRequest{Fence: "second"}))
	if _, err := s.Drop(t.Context(), DropRequest{"first", []ID{r.ID}}); err == nil {
		t.Error("a delayed drop was taken")
	}
	expectBlocks(t, r, extents, s.Contact)
	must(s.Drop(t.Context(), DropRequest{"second", []ID{r.ID}}))
	if _, err := s.Pin(r.ID); err == nil || s.Room().Used != 0 || len(must(os.ReadDir(s.dir))) != 0 {
		t.Error("the segment is still there")
	}
}

func TestAStreamGoesOnAfterItsQuotaRefusedABlock(t *testing.T) {
	s := serve(t, t.TempDir(), 50_000)
	stream := s.Stream(Hits)
	for i, want := range []error{nil, nil, ErrFull} {
		if _, _, err := stream.Append(block(i)); !errors.Is(err, want) {
			t.Fatalf("block %d gave %v", i, err)
		}
	}
	extents, r, err := stream.Append(block(0))
	if err != nil || !bytes.Equal(must(s.Reading(r)(extents[0])), block(0)) {
		t.Fatal("a small block did not fit:", err)
	}
}

func FuzzFrames(f *testing.F) {
	var key Key
	sound := appendFrame(nil, key.cipher(), 1, 0, []byte("block"))
	f.Add(sound)
	f.Fuzz(func(t *testing.T, data []byte) {
		frames := soundFrames(1, 0, bytes.Clone(data))
		if opened, err := key.open(Extent{1, 0, int64(len(frames))}, frames); err == nil && string(opened) != "block" {
			t.Errorf("opened %q, which nobody sealed", opened)
		}
	})
}

func BenchmarkWriteAndCopy(b *testing.B) {
	writer, mirror, chunk := serve(b, b.TempDir(), 0), serve(b, b.TempDir(), 0), make([]byte, 16<<10)
	const chunks = 256
	b.SetBytes(int64(chunks * len(chunk)))
	for b.Loop() {
		w := must(writer.Create(Heaps))
		for range chunks {
			must(w.Append(chunk))
		}
		r := must(w.Close())
		mirror.copy(b, r, writer.Contact)
		for _, s := range []served{writer, mirror} {
			must(s.List(b.Context(), ListRequest{Fence: "f"}))
			must(s.Drop(b.Context(), DropRequest{"f", []ID{r.ID}}))
		}
	}
}

func TestTheDiskIsNotFilled(t *testing.T) {
	t.Setenv(statefile.ReserveVariable, "100%")
	s := Open(t.TempDir(), 1<<60)
	if _, _, err := s.Stream(Hits).Append(block(0)); !errors.Is(err, ErrFull) || s.Room().Free >= 0 {
		t.Errorf("got %v, with the room %+v", err, s.Room())
	}
}
