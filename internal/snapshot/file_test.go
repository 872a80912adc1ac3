package snapshot

import (
	"bytes"
	"errors"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/image"
)

const sampleAddr = 1 << 20

// sample returns a file with one page of sevens, and whatever dump is given.
func sample(dump func(chunk Block) []byte) []byte {
	file := Compress(bytes.Repeat([]byte{7}, PageSize))
	at := Block{Offset: int64(len(file))}
	file = append(file, dump(Block{Size: at.Offset})...)
	at.Size = int64(len(file)) - at.Offset
	manifest := Manifest{Moments: []Moment{{Hit: api.Hit{ID: "a"}, Members: []Member{{Dump: at}}}}}
	return append(file, manifest.Ending()...)
}

func sampleDump(chunk Block) []byte {
	return Pack(Dump{Copied: []image.Range{{Addr: sampleAddr, Size: PageSize}}, Chunks: []Block{chunk}})
}

func readSample(file []byte) (byte, error) {
	manifest, err := ReadManifest(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return 0, err
	}
	p, err := File{ReaderAt: bytes.NewReader(file), Cache: new(Cache)}.Open(manifest.Moments[0].Members[0].Dump)
	if err != nil {
		return 0, err
	}
	got := make([]byte, 100)
	_, err = p.ReadAt(got, sampleAddr+9)
	return got[99], err
}

func TestNoChangedBitGivesAWrongAnswer(t *testing.T) {
	file := sample(sampleDump)
	if got, err := readSample(file); got != 7 || err != nil {
		t.Fatalf("the whole file gives %d (%v)", got, err)
	}
	for bit := range 8 * len(file) {
		file[bit/8] ^= 1 << (bit % 8)
		if got, err := readSample(file); err == nil && got != 7 || err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("bit %d gives %d (%v)", bit, got, err)
		}
		file[bit/8] ^= 1 << (bit % 8)
	}
}

// A saved file may come from anyone, with good checksums.
func FuzzDump(f *testing.F) {
	page := []image.Range{{Addr: sampleAddr, Size: PageSize}}
	for _, dump := range []Dump{{Copied: page, Chunks: []Block{{Size: 20}}}, {Same: page}, {Same: page, Base: Block{Offset: 20, Size: 60}}} {
		seed, _ := encoding.Marshal(dump)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, dump []byte) {
		if got, err := readSample(sample(func(Block) []byte { return Compress(dump) })); err == nil && got != 7 && got != 0 {
			t.Errorf("read %d", got)
		}
	})
}
