package image

// A Sighting says where a goroutine was at one moment, and has none of its variables.
type Sighting struct {
	// ID is zero for one that has ended, or is the runtime's own.
	ID int64 `json:"-"`
	// State is as in a Go traceback.
	State string `json:"state"`
	// Since is when it began to wait, on its process's monotonic clock, or zero.
	Since int64 `json:"since,omitempty"`
	// Calls has an address of the executable's file within each call, innermost first. It is empty if the goroutine moved.
	Calls []uint64 `json:"calls,omitempty"`
	// Wants is the address of the lock that it waits for, or zero.
	Wants uint64 `json:"wants,omitempty"`
	// Holds has the locks whose Unlock it has deferred, and Shares those whose RUnlock it has. It may have let go of any for a while.
	Holds  []uint64 `json:"holds,omitempty"`
	Shares []uint64 `json:"shares,omitempty"`
}

// States of a goroutine that waits for a lock.
const (
	AwaitsMutex   = "sync.Mutex.Lock"
	AwaitsReaders = "sync.RWMutex.Lock"
	AwaitsWriter  = "sync.RWMutex.RLock"
)
