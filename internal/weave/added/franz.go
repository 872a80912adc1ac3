//go:build ignore

package kgo

import "sync"

// LullMessage returns what the record came with.
func (r *Record) LullMessage() *sync.LullMessage {
	if r == nil {
		return nil
	}
	return r.lull
}

// lullMark adds a token if one is wanted and fits. The record is the client's until lullUnmark.
func (r *Record) lullMark(ctx sync.LullContext, cl *Client) {
	if !sync.Lull.MayMark() {
		return
	}
	limit := int64(cl.maxRecordBatchBytesForTopic(r.Topic))
	if buffered := cl.cfg.maxBufferedBytes; buffered > 0 && buffered < limit {
		limit = buffered
	}
	if !sync.Lull.Fits(int(r.userSize()), sync.LullKafkaRoom+10*len(r.Headers), int(limit)) {
		return
	}
	if call := sync.Lull.Send(ctx); call.ID != 0 {
		r.Headers = append(r.Headers[:len(r.Headers):len(r.Headers)], RecordHeader{Key: sync.LullField, Value: call.Text()})
	}
}

func (r *Record) lullUnmark() {
	last := len(r.Headers) - 1
	if last < 0 || r.Headers[last].Key != sync.LullField || !sync.Lull.HasSent() {
		return
	}
	if r.Headers = r.Headers[:last]; last == 0 {
		r.Headers = nil
	}
}

func (r *Record) lullReceive() {
	var receipt sync.LullReceipt
	kept := r.Headers[:0]
	for _, h := range r.Headers {
		if !receipt.Read(h.Key, h.Value) {
			kept = append(kept, h)
		}
	}
	r.Headers, r.lull = kept, receipt.Message(false)
}
