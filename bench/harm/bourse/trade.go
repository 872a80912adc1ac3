package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	bidsPerSecond = 450
	lots          = 400
	lockTimeout   = 200 * time.Millisecond
	deadline      = time.Second
)

var client = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}

func call(ctx context.Context, port int, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address(port)+path, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return errors.New(string(text))
	}
	return err
}

func handle(path string, handler func(r *http.Request, lot int) error) {
	http.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
		if err := handler(r, number(r, "lot")%lots); err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	})
}

func number(r *http.Request, name string) int {
	n, _ := strconv.ParseUint(r.FormValue(name), 10, 31) // zero will do
	return int(n)
}

type hold struct {
	bid   int
	since time.Time
}

func runVault(int) error {
	var (
		taken [lots]chan struct{}
		holds [lots]atomic.Pointer[hold]
	)
	for lot := range taken {
		taken[lot] = make(chan struct{}, 1)
	}
	release := func(lot int, h *hold) bool {
		if !holds[lot].CompareAndSwap(h, nil) {
			return false
		}
		if held := time.Since(h.since); held > lockTimeout/20 {
			note("held", held.Milliseconds())
		}
		<-taken[lot]
		return true
	}
	handle("/lock", func(r *http.Request, lot int) error {
		select {
		case taken[lot] <- struct{}{}:
		case <-r.Context().Done():
			return r.Context().Err()
		}
		h := &hold{number(r, "bid"), time.Now()}
		holds[lot].Store(h)
		time.AfterFunc(lockTimeout, func() {
			if release(lot, h) {
				note("abort", 1)
			}
		})
		return nil
	})
	handle("/unlock", func(r *http.Request, lot int) error {
		if h := holds[lot].Load(); h == nil || h.bid != number(r, "bid") || !release(lot, h) {
			return errors.New("aborted")
		}
		return nil
	})
	return http.ListenAndServe(address(vaultPort), nil)
}

func runDesk(index int) error {
	handle("/bid", func(r *http.Request, _ int) error {
		ctx, query := r.Context(), "?"+r.URL.RawQuery
		if err := call(ctx, vaultPort, "/lock"+query); err != nil {
			return err
		}
		return errors.Join(call(ctx, appraiserPort+rand.IntN(appraisers), "/appraise"+query), call(ctx, vaultPort, "/unlock"+query))
	})
	return http.ListenAndServe(address(deskPort+index), nil)
}

type sale struct {
	Lot     int
	Price   float64
	Bidders []string
}

// appraise has the hot line, which each request passes four times while its lot is locked.
//
//go:noinline
func appraise(s *sale, weight float64, turns int) float64 {
	for range turns {
		weight = math.Sqrt(weight + s.Price)
	}
	return weight
}

func runAppraiser(index int) error {
	const passes, sample = 4, 20_000
	quickest := time.Hour
	for range 50 {
		began := time.Now()
		appraise(&sale{Price: 2}, 1, sample)
		quickest = min(quickest, time.Since(began))
	}
	handle("/appraise", func(r *http.Request, lot int) error {
		s := &sale{Lot: lot, Price: 10 + float64(lot), Bidders: []string{r.RemoteAddr, r.FormValue("bid")}}
		turns := int(time.Duration(number(r, "work")) * time.Microsecond * sample / quickest / passes)
		for pass := range passes {
			s.Price += appraise(s, float64(pass), turns)
		}
		return nil
	})
	return http.ListenAndServe(address(appraiserPort+index), nil)
}

// runBidders is an open loop. A call of /work?micros=N sets the CPU time of each appraisal.
func runBidders(int) error {
	var work, served atomic.Int64
	handle("/work", func(r *http.Request, _ int) error {
		work.Store(int64(number(r, "micros")))
		return nil
	})
	bid := func(id int) {
		ctx, cancel := context.WithTimeout(context.Background(), deadline)
		defer cancel()
		if call(ctx, deskPort+id%desks, fmt.Sprintf("/bid?bid=%d&lot=%d&work=%d", id, rand.IntN(lots), work.Load())) != nil {
			note("failure", 1)
		} else if served.Add(1)%10 == 0 {
			note("served", 10)
		}
	}
	go func() {
		for id, next := 1, time.Now(); ; id++ {
			next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / bidsPerSecond))
			time.Sleep(time.Until(next))
			go bid(id)
		}
	}()
	return http.ListenAndServe(address(biddersPort), nil)
}
