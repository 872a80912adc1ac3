package render

import (
	"strings"
	"testing"

	"lull.example/lull/internal/api"
)

func TestLikeRequestsAreMerged(t *testing.T) {
	list := api.RequestList{
		Requests: []api.Request{
			{ID: "w", AgeMS: 900_000, Operation: "/etcd/Watch", Stream: true, State: "select"},
			{ID: "p", AgeMS: 61_500, Operation: "GET /poll\x1b", Through: []string{"shop"}, Process: "shop-1", State: "select", Function: "main.poll", File: "/a/shop/poll.go", Line: 3, Tag: "ada"},
		},
		PossibleCycles: [][]string{{"a", "b"}},
		Unlisted:       []api.Unlisted{{Host: "h2", Why: "it does not answer"}, {Host: "h3", Why: "it does not answer"}},
	}
	for i, id := range []string{"a", "b", "c", "d", "e"} {
		list.Requests = append(list.Requests, api.Request{
			ID: id, AgeMS: int64(2500 - 500*i), Operation: "POST /buy", Through: []string{"shop", "bank"}, Process: "bank-1",
			State: "sync.Mutex.Lock", Function: "main.pay", File: "/a/bank/pay.go", Line: 9,
		})
	}
	const want = `5 requests, sync.Mutex.Lock: shop > bank
    main.pay  bank/pay.go:9
    a  2.5s  POST /buy  in bank-1
    b  2.0s  POST /buy  in bank-1
    c  1.5s  POST /buy  in bank-1
    and 2 more, from 500ms to 1.0s old (--all lists them)
1 request, select: shop
    main.poll  shop/poll.go:3
    p  1m1s  GET /poll\x1b  in shop-1  tag ada
Idle streams, which --all lists: 1 of /etcd/Watch
Possible deadlock, not proven: a waits for b, which waits for a.
Not listed: host h2, host h3: it does not answer
`
	var got strings.Builder
	New(&got, false).Requests(list, false)
	if got.String() != want {
		t.Errorf("got\n%s\nwant\n%s", got.String(), want)
	}
}
