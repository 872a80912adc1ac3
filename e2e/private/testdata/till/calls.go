package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
)

// Handlers that need checkpoints.

func init() {
	http.HandleFunc("/gather", gather)
	http.HandleFunc("/draw", draw)
	http.HandleFunc("/poll", poll)
}

func ask(ctx context.Context, grams int) int {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("http://", address("back"), "/price?grams=", grams), nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	var o order
	_ = json.NewDecoder(response.Body).Decode(&o)
	return o.Cents
}

func gather(w http.ResponseWriter, r *http.Request) {
	var cents [2]int // at gather
	var calls sync.WaitGroup
	for i := range cents {
		calls.Go(func() { cents[i] = ask(r.Context(), 3+2*i) })
	}
	calls.Wait()
	fmt.Fprint(w, cents[0], cents[1]) // at gathered
}

func draw(w http.ResponseWriter, r *http.Request) {
	lot := rand.Int()   // at draw
	ask(r.Context(), 1) // at drawn
	token := issue()
	fmt.Fprint(w, lot, token[:0]) // at signed
}

func poll(w http.ResponseWriter, r *http.Request) {
	calls := 300 // at poll
	for range calls {
		ask(r.Context(), 1)
	}
	fmt.Fprint(w, "done") // at polled
}
