package main

import (
	"context"
	"encoding/json"
	"log"

	"github.com/nats-io/nats.go"

	"lull.example/fernhill/internal/message"
	"lull.example/fernhill/internal/record"
)

const subject = "arrivals"

type arrivals struct {
	queue  *nats.Conn
	record *record.Recorder
}

// announce answers without waiting for the customer to be told.
func (a arrivals) announce(_ context.Context, order message.Order) (message.Answer, error) {
	notice, err := json.Marshal(order)
	if err != nil {
		return message.Answer{}, err
	}
	return message.Answer{Depth: 1}, a.queue.Publish(subject, notice)
}

// notify stands for a text to the customer.
func (a arrivals) notify(notice *nats.Msg) {
	var order message.Order
	if err := json.Unmarshal(notice.Data, &order); err != nil {
		log.Printf("a notice is damaged: %v", err)
		return
	}
	a.record.Served()
}
