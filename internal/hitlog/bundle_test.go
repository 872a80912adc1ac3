package hitlog

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

func unreadHit(process, breakpoint, number int) Record {
	return Record{Hit: api.Hit{
		ID: fmt.Sprintf("%012x-%d", process, number), Process: fmt.Sprint("pricing-", process), Kind: api.HitCapture,
		Breakpoint: breakpoint, Owner: fmt.Sprint("user", breakpoint/2), Time: time.Unix(1e9, int64(number*number%9973)).UTC(),
	}}.WithUnread("too many")
}

func unreadHits(breakpoint, from, through int) (records []Record) {
	for number := from; number <= through; number++ {
		records = append(records, unreadHit(1, breakpoint, number))
	}
	return records
}

// A pair is an agent's log and the coordinator's.
type pair struct {
	disks   [2]store.Memory
	logs    [2]Log
	backups []store.Memory // of the coordinator's
	bundles bool           // else hits are added one at a time, which makes none
}

// step makes one random change, and returns all that a caller could then see.
func (p *pair) step(random *rand.Rand, hits *int, owners int) (seen []any) {
	side := random.IntN(2)
	tx, log, other := p.disks[side].Tx(), &p.logs[side], p.disks[1-side].Tx()
	var added []Record
	switch verb := random.IntN(12); {
	case verb < 5:
		var records []Record
		for range 1 + random.IntN(60) {
			*hits++
			number := *hits
			if random.IntN(40) == 0 {
				number = max(1, number-random.IntN(80))
			}
			record := unreadHit(number%2, 1+number/7%(2*owners-1), number)
			if random.IntN(30) == 0 || number < *hits && random.IntN(2) == 0 {
				record.Skipped, record.Note, record.Stack = false, "", []byte(record.ID)
			}
			records = append(records, record)
		}
		if p.bundles {
			added = log.addInBundles(tx, records...)
			break
		}
		for _, record := range records {
			added = append(added, log.Add(tx, "", record)...)
		}
	case verb < 9:
		heard := Offer(tx, "", nil)
		if verb == 8 {
			heard = Message{} // so that all comes again
		}
		added = log.Take(tx, "", Offer(other, "", &heard))
	case verb == 9:
		p.backups = append(p.backups, p.disks[1].Clone())
	case verb == 10:
		p.disks[1], p.logs[1].Run = p.backups[random.IntN(len(p.backups))].Clone(), Run(random.Uint32())
	default:
		p.disks[side], log.Run = store.Memory{}, Run(random.Uint32())
	}
	for _, record := range added {
		seen = append(seen, record)
	}
	for _, disk := range p.disks {
		tx := disk.Tx()
		filter := []Filter{{}, {Owner: "user1"}, {Breakpoint: 2}, {Breakpoint: 1, Owner: "user1"}, {Process: "pricing-1"}}[random.IntN(5)]
		cursor := filter.BeforeLast(tx, 1+random.IntN(100))
		page := filter.Page(tx, cursor)
		Mark(tx, &page, api.HitsRequest{Marks: true, Writes: true})
		number := 1 + random.IntN(*hits+1)
		id := unreadHit(number%2, 1, number).ID
		record, found := Find(tx, id)
		kind, write := WriteOf(tx, id)
		_, isHit := NumberOf(tx, id)
		tally, _ := Tallies.Get(tx, 1)
		seen = append(seen, cursor, page, filter.PageBack(tx, cursor, random.Uint64N(entries.Last(tx)+2), 20),
			record, found, kind, write, isHit, tally, usages.At(tx, ownerTerm("user0")))
	}
	return seen
}

func TestALogWithBundlesAnswersAsOneWithout(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 50 {
		var pairs [2]*pair
		var hits [2]int
		for i := range pairs {
			pairs[i] = &pair{[2]store.Memory{{}, {}}, [2]Log{{roomy, 1}, {roomy, 2}}, []store.Memory{{}}, i == 1}
		}
		for step := range uint64(40) {
			want := pairs[0].step(rand.New(rand.NewPCG(seed, step)), &hits[0], 1+int(seed%2))
			got := pairs[1].step(rand.New(rand.NewPCG(seed, step)), &hits[1], 1+int(seed%2))
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, step %d:\n got %v\nwant %v", seed, step, got, want)
			}
		}
	}
}

func TestStoredBundlesAreSentWhole(t *testing.T) {
	const hits = 3 * messageRecords
	agent, coordinator := store.Memory{}, store.Memory{}
	(&Log{roomy, 1}).addInBundles(agent.Tx(), unreadHits(1, 1, hits)...)
	var added []Record
	for range 3 {
		added = append(added, (&Log{roomy, 2}).Take(coordinator.Tx(), "h", Offer(agent.Tx(), "", new(Offer(coordinator.Tx(), "h", nil))))...)
	}
	if !reflect.DeepEqual(added, unreadHits(1, 1, hits)) {
		t.Errorf("%d of %d hits came, or some differ", len(added), hits)
	}
	if stored := len(agent[string(entries)]); stored != hits/bundleHits+1 {
		t.Errorf("they have %d entries", stored)
	}
}

func TestABundleOfWhichSomeWritesAreKnownAddsTheRest(t *testing.T) {
	unbundled, bundled, coordinator := store.Memory{}.Tx(), store.Memory{}.Tx(), store.Memory{}.Tx()
	(&Log{roomy, 1}).Add(unbundled, "", unreadHits(1, 1, 2)...)
	(&Log{roomy, 1}).addInBundles(bundled, unreadHits(1, 1, 9)...)
	log := Log{Limits{Hits: 1}, 2} // so that only its versions know the first hit
	log.Take(coordinator, "h", Offer(unbundled, "", &Message{}))
	if added := log.Take(coordinator, "h", Offer(bundled, "", &Message{})); !reflect.DeepEqual(added, unreadHits(1, 3, 9)) {
		t.Errorf("got %v", added)
	}
}

func TestTheLimitTakesBundledHitsOnlyFromTheOwnerWithTheMost(t *testing.T) {
	disk, log := store.Memory{}, Log{Limits{Hits: 300}, 1}
	log.addInBundles(disk.Tx(), append(unreadHits(2, 1, 10), unreadHits(1, 11, 100)...)...)
	for from := 101; from < 3000; from += 70 {
		log.addInBundles(disk.Tx(), unreadHits(1, from, from+69)...)
	}
	var got []Record
	for _, hit := range (Filter{}).Page(disk.Tx(), api.Cursor{}).Hits {
		record, _ := Find(disk.Tx(), hit.ID)
		got = append(got, record)
	}
	if !reflect.DeepEqual(got, append(unreadHits(2, 1, 10), unreadHits(1, 2751, 3040)...)) {
		t.Errorf("got %d hits: %v", len(got), got)
	}
	for name, table := range disk {
		if len(table) > 30 {
			t.Errorf("%s still has %d keys", name, len(table))
		}
	}
	for key := range disk[string(blocks)] {
		if at := store.Number(key); at != 10/blockSize && at != 2751/blockSize && at != 3040/blockSize {
			t.Errorf("block %d is still stored, with no hit in it", at)
		}
	}
}
