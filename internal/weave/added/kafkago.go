//go:build ignore

package kafka

import "sync"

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
		// This size has some framing in it, and a broker's limit counts other framing.
		m := &marked[i]
		if size := int(m.totalSize()); sync.Lull.Fits(size-lullFraming, sync.LullKafkaRoom+lullFraming, int(w.batchBytes())) {
			m.Headers = append(m.Headers[:len(m.Headers):len(m.Headers)], token)
		}
	}
	return marked
}

const lullFraming = 30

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
