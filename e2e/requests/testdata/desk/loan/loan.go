// Package loan lets go of a lock that another package has taken.
package loan

import "sync"

// Lend gives its caller's lock to another goroutine while a function runs.
//
//go:noinline
func Lend(lock *sync.Mutex, meanwhile func()) {
	lock.Unlock()
	var other sync.WaitGroup
	other.Go(lock.Lock)
	other.Wait()
	meanwhile()
	lock.Lock()
}

// Lease is Lend through an interface.
//
//go:noinline
func Lease(lock sync.Locker, meanwhile func()) {
	lock.Unlock()
	var other sync.WaitGroup
	other.Go(lock.Lock)
	other.Wait()
	meanwhile()
	lock.Lock()
}
