//go:build ignore

package kafka

import (
	"context"
	"errors"
	"sync"
)

// LullMessage returns what the message came with.
func (m *Message) LullMessage() *sync.LullMessage {
	if m == nil {
		return nil
	}
	return m.lull
}

// lullMark returns copies of the messages, each with a token if one is wanted and fits.
func (w *Writer) lullMark(ctx sync.LullContext, messages []Message) []Message {
	call := sync.Lull.Send(ctx)
	if call.ID == 0 {
		return messages
	}
	token, marked := Header{Key: sync.LullField, Value: call.Text()}, append([]Message(nil), messages...)
	for i := range marked {
		if m := &marked[i]; int64(m.totalSize())+sync.LullKafkaRoom <= w.batchBytes() {
			call.Log("produce", w.Topic+m.Topic, m.Value) // only one is set
			m.Headers = append(m.Headers[:len(m.Headers):len(m.Headers)], token)
		}
	}
	return marked
}

// lullProduce sends a batch, and sends it again with no tokens if it was too large. It takes them out in any case.
func (w *Writer) lullProduce(key topicPartition, batch *writeBatch) (*ProduceResponse, error) {
	marked := batch.lullUnmark()
	if marked == nil {
		return w.produce(key, batch)
	}
	ctx, cancel := context.WithTimeout(context.Background(), w.writeTimeout())
	defer cancel()
	request := ProduceRequest{Partition: int(key.partition), Topic: key.topic, RequiredAcks: w.RequiredAcks, Compression: w.Compression, Records: &writerRecords{msgs: marked}}
	if w.RequiredAcks == RequireNone { // or else a refusal would go unseen
		request.RequiredAcks = RequireOne
	}
	response, err := w.client(w.writeTimeout()).Produce(ctx, &request)
	var refusal Error
	if response != nil && errors.As(response.Error, &refusal) && sync.LullIsTooLarge(int(refusal)) {
		request.Records = &writerRecords{msgs: batch.msgs}
		response, err = w.client(w.writeTimeout()).Produce(ctx, &request)
	}
	if w.RequiredAcks == RequireNone {
		return nil, err
	}
	return response, err
}

// lullUnmark returns the messages as they were, or nil if none had a token.
func (b *writeBatch) lullUnmark() (marked []Message) {
	for i := 0; i < len(b.msgs) && sync.Lull.HasSent(); i++ {
		m, last := &b.msgs[i], len(b.msgs[i].Headers)-1
		if last < 0 || m.Headers[last].Key != sync.LullField {
			continue
		}
		if marked == nil {
			marked = append(marked, b.msgs...)
		}
		if m.Headers = m.Headers[:last]; last == 0 {
			m.Headers = nil
		}
	}
	return marked
}

func (m *Message) lullReceive() {
	var receipt sync.LullReceipt
	kept := m.Headers[:0]
	for _, h := range m.Headers {
		if !receipt.Read(h.Key, h.Value) {
			kept = append(kept, h)
		}
	}
	if len(kept) == 0 && len(m.Headers) > 0 {
		kept = nil
	}
	m.Headers, m.lull = kept, receipt.Message(false)
}
