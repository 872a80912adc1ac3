package snapshot

import (
	"lull.example/lull/internal/base/weighed"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
)

// A dump is how files of formats 1 and 2 describe a process. Those files are never rewritten, since users
// keep saved ones and the catalog has the hashes of the rest. A dump becomes an image as it is read.
type dump struct {
	Identity   target.Identity `json:"identity"`
	Parked     []target.Thread `json:"parked"`
	Threads    []target.Frozen `json:"threads"`
	Detours    image.Detours   `json:"detours"`
	Copied     []image.Range   `json:"copied"`
	Same       []image.Range   `json:"same"`
	Zero       []image.Range   `json:"zero"`
	Mapped     []image.Range   `json:"mapped"`
	Lacks      string          `json:"lacks"`
	NeedsPause bool            `json:"needs_pause"`
	IsShrunk   bool            `json:"is_shrunk"` // only in format 2
	Chunks     []Block         `json:"chunks"`
	Base       Block           `json:"base"`
}

// isDump tells a dump, whose keys are text, from an image, whose keys are numbers. A dump has too few keys for its count to take a byte of its own.
func isDump(data []byte) bool {
	const emptyMap, longMap, majorType, text = 0xa0, 0xb8, 5, 3
	return len(data) > 1 && data[0] > emptyMap && data[0] < longMap && data[1]>>majorType == text
}

// decodeDump is image.Decode for a dump.
func decodeDump(data []byte, limit int) (*image.Image, int, error) {
	var d dump
	weight, err := weighed.Unmarshal(data, &d, limit)
	if err != nil {
		return nil, 0, err
	}
	m := &image.Image{Scope: image.OfProcess, Lacks: d.Lacks, NeedsPause: d.NeedsPause}
	target.Standstill{Identity: d.Identity, Parked: d.Parked, Frozen: d.Threads, Detours: d.Detours}.Describe(m)
	m.Memory = image.Memory{Ranges: d.Copied, Same: d.Same, Base: d.Base.Chunk(image.Zstd), Zero: d.Zero, Mapped: d.Mapped}
	coding := image.Zstd
	if d.IsShrunk {
		coding = image.S2ThenZstd
	}
	for _, block := range d.Chunks {
		m.Memory.Chunks = append(m.Memory.Chunks, block.Chunk(coding))
	}
	const swelling = 3 // at most, for the index of its ranges
	return m, swelling * weight, m.Check()
}
