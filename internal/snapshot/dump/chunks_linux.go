package dump

import (
	"hash/maphash"
	"slices"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

const pagesInChunk = snapshot.ChunkSize / snapshot.PageSize

// aligned puts first the pages that make up whole chunks at round addresses. Such a chunk is the same
// in the next copy of its process, unless it has been written, whatever else that copy gains or loses.
func aligned(copied []image.Range) []image.Range {
	const mask = snapshot.ChunkSize - 1
	var whole []image.Range
	copied = image.Merge(slices.Clone(copied))
	for _, r := range copied {
		if start, end := (r.Addr+mask)&^mask, r.End()&^mask; start < end {
			whole = append(whole, image.Range{Addr: start, Size: end - start})
		}
	}
	return slices.Concat(whole, without(copied, whole))
}

// chunk returns the pages of one of a finished copy's chunks, or none if it has no such chunk. The caller holds c.mu.
func (c *Copy) chunk(number int) [][]byte {
	if number < 0 || number >= chunksOf(len(c.ordered)*snapshot.PageSize) {
		return nil
	}
	return c.ordered[number*pagesInChunk : min((number+1)*pagesInChunk, len(c.ordered))]
}

// Chunks returns some of the copy's chunks, each as snapshot.Shrink makes it. It reports false if the copy does not have them.
func (c *Copy) Chunks(numbers ...int) (shrunk [][]byte, found bool) {
	c.Finish()
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, number := range numbers {
		pages := c.chunk(number)
		if pages == nil {
			return nil, false
		}
		shrunk = append(shrunk, snapshot.Shrink(pages))
	}
	return shrunk, true
}

var chunkSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// Sums returns a sum for each chunk, or none once the copy is closed. They can be compared only with others from this run of the agent.
func (c *Copy) Sums() []snapshot.Sum {
	c.Finish()
	c.summing.Do(func() {
		c.mu.RLock()
		defer c.mu.RUnlock()
		c.chunkSums = make([]snapshot.Sum, chunksOf(len(c.ordered)*snapshot.PageSize))
		for i := range c.chunkSums {
			var pageSums [len(chunkSeeds)][pagesInChunk]uint64
			for j, page := range c.chunk(i) {
				for k, seed := range chunkSeeds {
					pageSums[k][j] = maphash.Bytes(seed, page)
				}
			}
			for k, seed := range chunkSeeds {
				c.chunkSums[i][k] = maphash.Comparable(seed, pageSums[k])
			}
		}
	})
	return c.chunkSums
}
