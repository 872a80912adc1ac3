package hits

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/simplelru"
	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/segment"
)

// The log has only the counts of a large batch of hits. Its blocks stay in segments on its host and on one other machine,
// and are fetched when someone lists them.

// Segments is the fleet's index of segments.
type Segments interface {
	Add(host string, receipts ...segment.Receipt)
	Await(ctx context.Context, receipts ...segment.Receipt) error
	Read(ctx context.Context, extents ...segment.Extent) ([][]byte, error)
}

// secureTimeout bounds one wait for second copies. The host then sends its hits again.
const secureTimeout = 2 * time.Second

// secure waits until some records' blocks have their second copies, so that no hit is listed which one lost host could take.
// It takes the receipts out of the records, since those have the segments' keys.
func (s *Store) secure(host string, records ...*hitlog.Record) error {
	var receipts []segment.Receipt
	for _, record := range records {
		if record.Batch != nil {
			receipts, record.Batch.Receipts = append(receipts, record.Batch.Receipts...), nil
		}
	}
	if len(receipts) == 0 {
		return nil
	}
	s.Segments.Add(host, receipts...)
	ctx, cancel := context.WithTimeout(context.Background(), secureTimeout)
	defer cancel()
	for _, receipt := range receipts {
		if err := s.Segments.Await(ctx, receipt); err != nil && !isGone(err) { // a listing says what is gone
			return fmt.Errorf("has no second copy of them yet (%w)", err)
		}
	}
	return nil
}

func isGone(err error) bool {
	return errors.Is(err, segment.ErrLost) || errors.Is(err, segment.ErrDamaged) || errors.Is(err, hitlog.ErrBadBlock)
}

// NeededSegments is the keeper of the segments that have hits.
func (s *Store) NeededSegments() (isNeeded func(segment.ID) bool, _ error) {
	needed, err := store.Read(s.db, hitlog.Segments)
	return func(id segment.ID) bool { return needed[id] }, err
}

// A blockKey names a share of a batch.
type blockKey struct{ batch, owner string }

// A blockCache has the blocks that were listed last, since a large one fills several pages, and all who follow need the newest.
type blockCache struct {
	mu     sync.Mutex
	blocks *simplelru.LRU
	bytes  int
}

const cacheBytes = 128 << 20

func newBlockCache() *blockCache {
	c := new(blockCache)
	c.blocks, _ = simplelru.NewLRU(math.MaxInt, func(_, block any) { c.bytes -= block.(*hitlog.Block).Size() }) // it fails only with no size
	return c
}

func (c *blockCache) get(key blockKey) *hitlog.Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	found, _ := c.blocks.Get(key)
	block, _ := found.(*hitlog.Block)
	return block
}

func (c *blockCache) add(key blockKey, block *hitlog.Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks.Remove(key)
	c.blocks.Add(key, block)
	for c.bytes += block.Size(); c.bytes > cacheBytes; {
		c.blocks.RemoveOldest()
	}
}

// listedBlocks is hitlog.Blocks for one call.
type listedBlocks struct {
	store *Store

	mu     sync.Mutex // while blocks are fetched
	atHand map[blockKey]*hitlog.Block
	wanted map[blockKey]wantedBlock
	gone   map[string]int // hits that cannot be listed, by why
}

type wantedBlock struct {
	host  string
	share hitlog.Share
}

func (s *Store) newBlocks() *listedBlocks {
	return &listedBlocks{store: s, atHand: map[blockKey]*hitlog.Block{}, wanted: map[blockKey]wantedBlock{}, gone: map[string]int{}}
}

// Of implements hitlog.Blocks.
func (l *listedBlocks) Of(batch *hitlog.Record, share *hitlog.Share) *hitlog.Block {
	key := blockKey{batch.ID, share.Owner}
	if l.atHand[key] == nil {
		l.atHand[key] = l.store.cache.get(key)
	}
	if want := (wantedBlock{batch.Host, *share}); l.atHand[key] == nil && share.Data != nil {
		l.take(key, want, share.Data, nil)
	} else if l.atHand[key] == nil {
		l.wanted[key] = want
	}
	return l.atHand[key]
}

// take decodes a block, or notes that its hits are gone.
func (l *listedBlocks) take(key blockKey, want wantedBlock, data []byte, err error) {
	var block *hitlog.Block
	if err == nil {
		block, err = hitlog.DecodeBlock(data)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.atHand[key] = new(hitlog.Block)
		l.gone[fmt.Sprintf("of host %s are left out, because their segment cannot be read: %v", want.host, err)] += want.share.Hits()
		return
	}
	l.atHand[key] = block
	l.store.cache.add(key, block)
}

// view repeats a reading of the log until it has had every block that it needs.
func (l *listedBlocks) view(ctx context.Context, inTransaction func(func(*store.Tx)) error, read func(*store.Tx)) error {
	for {
		clear(l.wanted)
		if err := inTransaction(read); err != nil || len(l.wanted) == 0 {
			return err
		}
		if err := l.fetch(ctx); err != nil {
			return err
		}
	}
}

func (l *listedBlocks) fetch(ctx context.Context) error {
	const atOnce = 16
	extentOf := func(key blockKey) segment.Extent { return l.wanted[key].share.Extent }
	keys := slices.SortedFunc(maps.Keys(l.wanted), func(a, b blockKey) int {
		return cmp.Or(cmp.Compare(extentOf(a).Segment, extentOf(b).Segment), cmp.Compare(extentOf(a).Offset, extentOf(b).Offset))
	})
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(atOnce)
	for start, end := 0, 1; start < len(keys); end++ {
		last := extentOf(keys[end-1])
		if end == len(keys) || extentOf(keys[end]).Segment != last.Segment || extentOf(keys[end]).Offset != last.End() {
			run := keys[start:end]
			fetching.Go(func() error { return l.fetchTogether(ctx, run) })
			start = end
		}
	}
	return fetching.Wait()
}

// fetchTogether reads blocks that follow each other in one segment.
func (l *listedBlocks) fetchTogether(ctx context.Context, keys []blockKey) error {
	var extents []segment.Extent
	for _, key := range keys {
		extents = append(extents, l.wanted[key].share.Extent)
	}
	switch blocks, err := l.store.Segments.Read(ctx, extents...); {
	case err == nil:
		for i, key := range keys {
			l.take(key, l.wanted[key], blocks[i], nil)
		}
	case !isGone(err):
		return rpc.Errorf(rpc.Unavailable, "some hits of host %s cannot be read now: %v", l.wanted[keys[0]].host, err)
	case len(keys) == 1:
		l.take(keys[0], l.wanted[keys[0]], nil, err)
	default: // only some of them may be gone
		return errors.Join(l.fetchTogether(ctx, keys[:len(keys)/2]), l.fetchTogether(ctx, keys[len(keys)/2:]))
	}
	return nil
}

// notes says which hits the listing has had to leave out.
func (l *listedBlocks) notes() (notes []string) {
	for _, why := range slices.Sorted(maps.Keys(l.gone)) {
		notes = append(notes, fmt.Sprintf("up to %d hits %s", l.gone[why], why))
	}
	return notes
}
