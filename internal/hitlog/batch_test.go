package hitlog

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/token"
)

var numberFormat = (&logformat.Format{Parts: []logformat.Part{{Text: "pass ", Source: "n", Value: []logformat.Piece{{Kind: logformat.Signed}}}}}).Encode()

// batchOf returns hits of one process at some breakpoints, both as one batch and as a record each. Breakpoint 1 is a capture that is not read.
func batchOf(process, first int, breakpoints []int) (whole Record, each []Record) {
	whole = unreadHit(process, breakpoints[0], first)
	whole.Skipped, whole.Note, whole.Owner = false, "", ""
	whole.Batch = &Batch{Hits: len(breakpoints), Last: uint64(first + len(breakpoints) - 1)}
	var blocks []Block
	for place, breakpoint := range breakpoints {
		n := first + place
		record, hit, head := unreadHit(process, breakpoint, n), BlockHit{Place: place, Number: uint64(n)}, Head{Note: "not read: too many"}
		if hit.Time = record.Time.UnixNano(); breakpoint != 1 {
			head, hit.Values = Head{Format: numberFormat}, binary.LittleEndian.AppendUint64(append([]byte{7}, make([]byte, 8)...), uint64(n))
			record.Kind, record.Skipped, record.Note, record.Message, record.Goroutine = api.HitLog, false, "", fmt.Sprint("pass ", n), 7
			hit.Trace = token.TraceID{0, uint64(n % 3)}
			record.Trace = hit.Trace.String()
		}
		at := slices.IndexFunc(whole.Batch.Shares, func(s Share) bool { return s.Owner == record.Owner })
		if at < 0 {
			at, blocks, whole.Batch.Shares = len(blocks), append(blocks, Block{}), append(whole.Batch.Shares, Share{Owner: record.Owner})
		}
		share := &whole.Batch.Shares[at]
		if hit.Head = slices.IndexFunc(share.Lines, func(l Line) bool { return l.Breakpoint == breakpoint }); hit.Head < 0 {
			hit.Head, blocks[at].Heads = len(share.Lines), append(blocks[at].Heads, head)
			share.Lines = append(share.Lines, Line{Breakpoint: breakpoint, Logs: breakpoint != 1, Unread: breakpoint == 1})
		}
		share.Lines[hit.Head].Hits++
		share.HasTraces, blocks[at].Hits, each = share.HasTraces || record.Trace != "", append(blocks[at].Hits, hit), append(each, record)
	}
	for i := range blocks {
		whole.Batch.Shares[i].Data = blocks[i].Encode()
	}
	return whole, each
}

// lateBlocks has each block only from the listing after the one that first asked for it.
type lateBlocks struct{ atHand, wanted map[string]*Block }

func (l *lateBlocks) Of(batch *Record, share *Share) *Block {
	key := batch.ID + share.Owner
	if l.atHand[key] == nil {
		l.wanted[key], _ = DecodeBlock(share.Data)
	}
	return l.atHand[key]
}

func withBlocks[Result any](filter Filter, read func(Filter) Result) Result {
	blocks := &lateBlocks{atHand: map[string]*Block{}}
	for filter.Blocks = blocks; ; {
		blocks.wanted = map[string]*Block{}
		if result := read(filter); len(blocks.wanted) == 0 {
			return result
		}
		for key, block := range blocks.wanted {
			blocks.atHand[key] = block
		}
	}
}

// listings returns what each way of paging through a log gives.
func listings(tx *store.Tx, filter Filter, last int) (forward, backward, latest []api.Hit) {
	from := func(cursor api.Cursor) (hits []api.Hit) {
		for page := (api.HitList{More: true, Next: cursor}); page.More; hits = append(hits, page.Hits...) {
			if page = withBlocks(filter, func(f Filter) api.HitList { return f.Page(tx, page.Next) }); page.Restarted {
				panic("a cursor of this log is taken for another's")
			}
		}
		return hits
	}
	for page := (api.HitList{Older: entries.Last(tx) + 1}); page.Older != 0; backward = append(backward, page.Hits...) {
		page = withBlocks(filter, func(f Filter) api.HitList { return f.PageBack(tx, api.Cursor{}, page.Older, 977) })
	}
	return from(api.Cursor{}), backward, from(withBlocks(filter, func(f Filter) api.Cursor { return f.BeforeLast(tx, last) }))
}

func TestALogWithBatchesAnswersAsOneWithout(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	plain, agent, coordinator := store.Memory{}.Tx(), store.Memory{}.Tx(), store.Memory{}.Tx()
	var ids []string
	for turn, next := 0, 1; turn < 24; turn++ {
		breakpoints := make([]int, 1+random.IntN([]int{1, 10, 2600}[turn%3]))
		for i := range breakpoints {
			breakpoints[i] = 1 + random.IntN(1+turn%5)
		}
		whole, each := batchOf(turn%2, next, breakpoints)
		next += len(each)
		(&Log{roomy, 1}).Add(plain, "", each...)
		if ids = append(ids, each[0].ID, each[len(each)/2].ID, each[len(each)-1].ID, each[0].ID+"99999"); turn%4 == 0 && len(each) < 20 {
			(&Log{roomy, 1}).Add(agent, "", each...)
		} else if added := (&Log{roomy, 1}).Add(agent, "", whole, whole); len(added) != 1 { // as an agent does that has restarted
			t.Fatalf("a batch that came twice was added %d times", len(added))
		}
	}
	(&Log{roomy, 2}).Take(coordinator, "h", Offer(agent, "", &Message{}))
	trace := token.TraceID{0, 2}.String()
	for _, filter := range []Filter{{}, {Owner: "user1"}, {Breakpoint: 5}, {Breakpoint: 1, Owner: "user1"}, {Process: "pricing-1"}, {Kind: api.HitCapture}, {Trace: trace}, {Trace: trace, Owner: "user2"}} {
		last := 1 + random.IntN(3000)
		var got, want [3][]api.Hit
		got[0], got[1], got[2] = listings(coordinator, filter, last)
		want[0], want[1], want[2] = listings(plain, filter, last)
		for way := range got {
			if !reflect.DeepEqual(got[way], want[way]) {
				t.Errorf("%+v, in way %d: %d hits in place of %d, or some differ", filter, way, len(got[way]), len(want[way]))
			}
		}
	}
	for _, id := range ids {
		want, _ := Find(plain, id)
		if got := withBlocks(Filter{}, func(f Filter) Record { r, _ := FindAnywhere(coordinator, id, f.Blocks); return r }); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	for breakpoint := range uint64(6) {
		got, _ := Tallies.Get(coordinator, breakpoint)
		if want, _ := Tallies.Get(plain, breakpoint); !reflect.DeepEqual(got, want) {
			t.Errorf("breakpoint %d has %+v, want %+v", breakpoint, got, want)
		}
	}
}

func TestAFloodOfBatchesEvictsOnlyItsOwnersHits(t *testing.T) {
	const quiet, flood = 2, 4 // breakpoints, of two users
	disk, dropped := store.Memory{}, 0
	log := Watched{Log{Limits{Hits: 1000, BatchBytes: 60_000}, 1}, func(r *Record, _ []Stamp) { dropped += r.Passes * count(r.Breakpoint == flood) }}
	var want []api.Hit
	for turn := range 50 {
		breakpoints := slices.Repeat([]int{flood}, 200)
		if turn%10 == 0 {
			breakpoints[100] = quiet
		}
		whole, each := batchOf(1, 1+200*turn, breakpoints)
		whole.Batch.Shares[0].Extent = segment.Extent{Segment: segment.ID(1 + turn/10), Size: 100}
		if log.Add(disk.Tx(), "", whole); turn%10 == 0 {
			want = append(want, each[100].Hit)
		}
	}
	if got, _, _ := listings(disk.Tx(), Filter{Owner: "user1"}, 1); !reflect.DeepEqual(got, want) {
		t.Errorf("the quiet user has %v", got)
	}
	kept, _, _ := listings(disk.Tx(), Filter{Breakpoint: flood}, 1)
	if tally, _ := Tallies.Get(disk.Tx(), flood); len(kept) == 0 || kept[len(kept)-1].Message != "pass 10000" || dropped == 0 || len(kept)+dropped != 9995 || tally.Hits != 9995 {
		t.Errorf("of the flood's %d hits, %d are kept and %d were dropped", tally.Hits, len(kept), dropped)
	}
	if used := Segments(disk.Tx()); !reflect.DeepEqual(used, map[segment.ID]bool{5: true}) {
		t.Errorf("the segments %v are still needed", used)
	}
}

func FuzzDecodeBlock(f *testing.F) {
	whole, _ := batchOf(1, 1, []int{2, 3, 2, 2})
	plain, _ := unpacker().DecodeAll(whole.Batch.Shares[0].Data, nil)
	f.Add(plain)
	f.Fuzz(func(t *testing.T, data []byte) {
		block, err := DecodeBlock(packer().EncodeAll(data, nil))
		if err != nil {
			return
		}
		for i := range block.Hits {
			block.hitOf(&whole, &block.Hits[i])
		}
		if again, err := DecodeBlock(block.Encode()); err != nil || !reflect.DeepEqual(again.Hits, block.Hits) {
			t.Errorf("its hits change as it is stored again: %v", err)
		}
	})
}
