// Package cache gives a service the memory of a real one: a large heap of small objects that point to each other,
// of which a few change often, and many goroutines that mostly wait.
package cache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// bytesPerShipment is the live heap that one shipment takes, with its part of the map. TestTheHeapHasItsSize checks it.
	bytesPerShipment = 1110
	// scansPerShipment is how many of its latest scans a shipment keeps.
	scansPerShipment    = 6
	shipmentsPerAccount = 50
	// zipfExponent gives the busiest 1% of 100,000 shipments about three quarters of the updates.
	zipfExponent = 1.1

	// Followers is how many goroutines Follow starts.
	Followers = 3000
	// followPeriod is how long a follower waits between its updates, on average.
	followPeriod = 30 * time.Second
)

// An account is shared by many shipments.
type account struct {
	name    string
	credit  int
	touched time.Time
}

// A scan is a depot's sighting of a shipment.
type scan struct {
	at          time.Time
	depot, note string
}

// A shipment is never changed. An update replaces it, and so leaves garbage.
type shipment struct {
	reference string
	account   *account
	address   string
	scans     []*scan
	version   int
}

// A Cache holds shipments. It is safe for concurrent use.
type Cache struct {
	mu        sync.Mutex
	shipments map[uint64]*shipment
	random    *rand.Rand
	ranks     *rand.Zipf
}

// New returns a full cache whose live heap has about the given size.
func New(bytes int64) *Cache {
	count := uint64(max(1, bytes/bytesPerShipment))
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	c := &Cache{shipments: make(map[uint64]*shipment), random: random, ranks: rand.NewZipf(random, zipfExponent, 1, count-1)}
	var owner *account
	// The keys come in a random order, so that busy shipments do not begin as neighbours in memory.
	for i, key := range random.Perm(int(count)) {
		if i%shipmentsPerAccount == 0 {
			owner = &account{name: "account-" + c.code()}
		}
		s := &shipment{reference: c.code(), account: owner, address: fmt.Sprintf("%d Fernhill Road, unit %s, gate %s", key, c.code(), c.code())}
		s.scans = make([]*scan, scansPerShipment)
		for n := range s.scans {
			s.scans[n] = c.newScan()
		}
		c.shipments[uint64(key)] = s
	}
	return c
}

// code returns a random word, so that the heap does not compress better than real data.
func (c *Cache) code() string { return fmt.Sprintf("%016x", c.random.Uint64()) }

func (c *Cache) newScan() *scan {
	return &scan{at: time.Now(), depot: c.code(), note: "scanned at the dock by the handset " + c.code()}
}

// Update adds a scan to one shipment. A few shipments get most of the updates.
func (c *Cache) Update() {
	c.mu.Lock()
	defer c.mu.Unlock()
	key := c.ranks.Uint64()
	next := *c.shipments[key]
	next.scans = append(append(make([]*scan, 0, scansPerShipment), next.scans[1:]...), c.newScan())
	next.version++
	next.account.credit--
	next.account.touched = time.Now()
	c.shipments[key] = &next
}

// Follow starts the goroutines that stand for open subscriptions. Each makes an update now and then, until ctx ends.
func (c *Cache) Follow(ctx context.Context) {
	for range Followers {
		go c.follow(ctx)
	}
}

func (c *Cache) follow(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rand.N(2 * followPeriod)):
			c.Update()
		}
	}
}
