package main

import (
	"net/http"
	"sync"
	"time"

	"lull.example/lull/e2e/requests/testdata/desk/loan"
)

var (
	lent, handed, ledger sync.Mutex
	twice, crowded       sync.RWMutex
)

// awaitWriter returns once a writer waits for the lock's readers.
func awaitWriter(lock *sync.RWMutex) {
	for lock.TryRLock() {
		unlockReader(lock)
	}
}

//go:noinline
func unlockReader(lock *sync.RWMutex) {
	lock.RUnlock()
	time.Sleep(time.Millisecond)
}

func init() {
	routes["lend"] = func(_ http.ResponseWriter, r *http.Request) {
		lent.Lock()
		defer lent.Unlock()
		lent.Unlock()
		var other sync.WaitGroup
		other.Go(lent.Lock)
		other.Wait()
		forward(r.Context(), r)
		lent.Lock()
	}
	routes["sublet"] = func(_ http.ResponseWriter, r *http.Request) {
		lent.Lock()
		defer lent.Unlock()
		loan.Lend(&lent, func() { forward(r.Context(), r) })
	}
	routes["lease"] = func(_ http.ResponseWriter, r *http.Request) {
		lent.Lock()
		defer lent.Unlock()
		loan.Lease(&lent, func() { forward(r.Context(), r) })
	}
	routes["borrow"] = func(http.ResponseWriter, *http.Request) { lent.Lock() }
	routes["hand"] = func(http.ResponseWriter, *http.Request) {
		handed.Lock()
		defer handed.Unlock()
		go handed.Lock()
		<-never
	}
	routes["reread"] = func(http.ResponseWriter, *http.Request) {
		twice.RLock()
		defer twice.RUnlock()
		close(hasRead)
		awaitWriter(&twice)
		twice.RLock()
	}
	routes["interrupt"] = func(http.ResponseWriter, *http.Request) {
		<-hasRead
		twice.Lock()
	}
	routes["linger"] = func(http.ResponseWriter, *http.Request) {
		crowded.RLock()
		defer crowded.RUnlock()
		crowd <- true
		<-never
	}
	routes["browse"] = func(http.ResponseWriter, *http.Request) {
		crowded.RLock()
		defer crowded.RUnlock()
		crowd <- true
		awaitWriter(&crowded)
		ledger.Lock()
	}
	routes["post"] = func(http.ResponseWriter, *http.Request) {
		ledger.Lock()
		defer ledger.Unlock()
		<-crowd
		<-crowd
		crowded.Lock()
	}
}

var hasRead, crowd = make(chan bool), make(chan bool, 2)
