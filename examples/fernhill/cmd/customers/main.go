// Customers sends the requests that show three of Fernhill's planted bugs: a hang, an error
// for one customer, and a wrong price. The load uses none of these routes, so the checker stays clean.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/mesh"
	"lull.example/fernhill/internal/message"
)

const (
	period     = 250 * time.Millisecond
	amendments = 3 // that follow the one with no weight
)

var lanes = map[string]int{"alder": 3, "birch": 21, "cedar": 8}

func main() {
	member.Main(catalog.Customers, func(ctx context.Context, m *member.Member) error {
		etcd, err := m.Etcd()
		if err != nil {
			return err
		}
		hasAmended := false
		for id := uint64(1); member.Sleep(ctx, period); id++ {
			gateway, err := mesh.FirstMember(ctx, etcd, "gateway")
			if err != nil {
				continue // it has not started yet
			}
			isOpen := false
			for customer, lane := range lanes {
				order := message.Order{ID: id, Customer: customer, Lane: lane, Weight: 2, Unit: "kg"}
				isOpen = send(ctx, gateway, "Refund", order) || isOpen
				send(ctx, gateway, "Insure", order)
			}
			if isOpen && !hasAmended {
				hasAmended = true
				amend(ctx, gateway)
			}
		}
		return nil
	})
}

func amend(ctx context.Context, gateway string) {
	order := message.Order{ID: 1, Customer: "alder", Lane: lanes["alder"], Unit: "kg"}
	send(ctx, gateway, "Amend", order)
	for range amendments {
		order.ID++
		order.Weight++
		go send(ctx, gateway, "Amend", order)
	}
}

// send names the customer in a header, in the query and in the baggage. It reports whether the request succeeded.
func send(ctx context.Context, gateway, route string, order message.Order) bool {
	body, err := json.Marshal(order)
	if err != nil {
		return false
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+gateway+"/"+route+"?customer="+order.Customer, bytes.NewReader(body))
	if err != nil {
		return false
	}
	request.Header.Set("Customer", order.Customer)
	request.Header.Set("Baggage", "customer="+order.Customer)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
