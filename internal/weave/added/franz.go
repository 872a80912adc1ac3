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
	if !sync.Lull.MayMark() || cl.cfg.acks.val == 0 || cl.cfg.maxProduceInflight > 1 { // lullRepeats needs an answer, and keeps no other order
		return
	}
	limit := int64(cl.maxRecordBatchBytesForTopic(r.Topic))
	if buffered := cl.cfg.maxBufferedBytes; buffered > 0 && buffered < limit {
		limit = buffered
	}
	if r.userSize()+int64(sync.LullKafkaRoom+10*len(r.Headers)) > limit {
		return
	}
	if call := sync.Lull.Send(ctx); call.ID != 0 && cl.OptValue("StreamingCompression") != true { // such a batch cannot be changed
		call.Log("produce", r.Topic, r.Value)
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

// lullRepeats takes the tokens out of a batch that was too large, and has it sent again. It reports whether there were any.
func (b *recBatch) lullRepeats(code int16) bool {
	if !sync.LullIsTooLarge(int(code)) {
		return false
	}
	removed, p := b.lullUnmark(), &b.owner.cl.producer
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bufferedBytes -= removed
	return removed > 0
}

func (b *recBatch) lullUnmark() (removed int64) {
	b.owner.mu.Lock()
	defer b.owner.mu.Unlock()
	if !b.isOwnersFirstBatch() { // so it will be sent again anyway
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	records := b.records
	b.records, b.wireLength, b.v1wireLength = records[:0], recordBatchOverhead, 0
	for _, record := range records {
		size := record.userSize()
		record.lullUnmark()
		removed += size - record.userSize()
		b.appendRecord(record, b.calculateRecordNumbers(record.Record))
	}
	if removed > 0 {
		b.tries.Add(-1)
		b.owner.okOnSink = false // so that it waits for the answers to later batches
		b.owner.resetBatchDrainIdx()
	}
	return removed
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
