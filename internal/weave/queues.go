package weave

// Libraries of messages. Each plan puts a token on a message as it is sent, takes that off as it
// comes in, and gives the message's type a method LullMessage, which the program's own code calls.

// Fields that the plans add, only to structs that have unexported ones already.
const (
	messageField   = "lull *lullMessage"  // what a message came with
	topicsField    = "lull lullTopics"    // keeps that for a message that can have no such field
	questionsField = "lull lullQuestions" // what the broker has said of its limits
)

// storing is for the publishes that a stream acknowledges.
const storing = "defer lullSetStoring(lullSetStoring(true))"

var natsPlan = plan{
	transport: "NATS",
	added:     []string{"message.go", "broker.go", "sum.go", "nats.go", "nats_receive.go", "nats_streams.go"},
	hooks: []hook{
		{in: "Msg", at: lastField, code: messageField + "; lullCut int"},
		{in: "Conn", at: lastField, code: "lull lullStreams"},
		{in: "Conn.publish", at: entry, code: "var lull *lullPublish"},
		{in: "Conn.publish", at: before("Lock"), code: "lull = $recv.lullPublish(subj, reply, data)"},
		{in: "Conn.publish", at: after("Lock"), code: "reply, hdr = lull.mark($recv, subj, reply, hdr, data)"},
		{in: "Conn.publish", at: beforeEach("nc.OutMsgs++"), code: "$recv.OutBytes -= lull.addedBytes()"},
		{in: "Conn.publish", at: returns, code: "lull.finish($last)"},
		{in: "js.PublishMsg", at: entry, code: storing},
		{in: "Conn.request", at: entry, code: "defer $recv.lullRequest(nil, $0).End()"},
		{in: "Conn.requestWithContext", at: entry, code: "defer $recv.lullRequest($0, $1).End()"},
		{in: "Conn.respHandler", at: entry, code: "$0.lullCutTail()"},
		{in: "Msg.Respond", at: entry, code: "defer lullRespond().End()"},
		{in: "Msg.RespondMsg", at: entry, code: "defer lullRespond().End()"},
		{in: "Conn.processInfo", at: entry, code: "$recv.lull.noteInfo($0)"},
		{in: "Conn.parseInfo", at: entry.ifAny(), code: "$recv.lull.noteInfo($0)"},
		{in: "Conn.processErr", at: entry, code: "if $recv.lullIsRefusal($0) { return }"},
		{in: "Conn.processMsg", at: entry, code: "if $recv.lullIsOwn($0) { return }"},
		{in: "Conn.processMsg", at: entry, code: "var lull lullArrival; $0, $recv.ps.ma.hdr = lull.cutToken($0, $recv.ps.ma.hdr)"},
		{in: "Conn.processMsg", at: after("Msg"), code: "$lhs.lull, $lhs.lullCut = lull.message($recv, $lhs), lull.cut"},
		{in: "DecodeHeadersMsg", at: entry, code: "if $0 != nil { if $0 = lullWithoutToken($0); $0 == nil { return nil, nil } }"},
		{in: "Conn.waitForMsgs", at: insteadOf("mcb"), code: "lullHandler(mcb).handle"},
	},
}.with(retryHooks("js.*")...)

var jetStreamPlan = plan{
	transport: "NATS JetStream",
	added:     []string{"message.go", "nats_jetstream.go"},
	hooks: []hook{
		{in: "jetStream.PublishMsg", at: entry, code: storing},
		// A consumer must count a pull's bytes as the server does, or it would wait for some that never come.
		{in: "pullSubscription.decrementPendingMsgs", at: insteadOf("msg.Size"), code: "msg.LullSizeWithToken"},
		{in: "pullConsumer.fetch", at: insteadOf("msg.Size"), code: "msg.LullSizeWithToken"},
	},
}.with(retryHooks("jetStream.*")...)

// retryHooks keep the sender of an asynchronous publish, which a timer's goroutine may try again.
func retryHooks(methods string) []hook {
	return []hook{
		{in: "pubAckFuture", at: lastField, code: "lull *lullSent"},
		{in: methods, at: entry.beside("pubAckFuture"), code: storing + "; defer lullCarry(nil)"},
		{in: methods, at: after("pubAckFuture"), code: "$lhs.lull = lullFollow(nil)"},
		{in: methods, at: afterEach("reply = paf.reply").ifAny(), code: "lullCarry(paf.lull)"},
	}
}

var franzPlan = plan{
	transport: "Kafka with franz-go",
	added:     []string{"message.go", "broker.go", "sum.go", "kafka.go", "franz.go"},
	hooks: []hook{
		{in: "Record", at: lastField, code: messageField},
		{in: "sink", at: lastField, code: questionsField},
		{in: "produceRequest", at: lastField, code: "lull map[string]lullSettings"},
		{in: "Client.produce", at: before("userSize"), code: "$0 = $1.lullNote($0)"},
		{in: "sink.doSequenced", at: entry, code: "$recv.lullAsk($0)"},
		{in: "produceRequest.AppendTo", at: insteadOf("batch.appendTo"), code: "lullBatch{batch, $recv}.appendTo"},
		{in: "Client.finishRecordPromise", at: entry, code: "$0.lullFinish($1)"},
		{in: "*.maybeKeepRecord", at: entry, code: "$1.lullReceive()"},
	},
}

var kafkaGoPlan = plan{
	transport: "Kafka with kafka-go",
	added:     []string{"message.go", "broker.go", "sum.go", "kafka.go", "kafkago.go"},
	hooks: []hook{
		{in: "Writer", at: lastField, code: questionsField},
		{in: "writeBatch", at: lastField, code: "lull lullFollowed; lullTopic string"},
		{in: "Batch", at: lastField, code: topicsField},
		{in: "Writer.WriteMessages", at: before("batchMessages"), code: "lullFollow($0)"},
		{in: "Writer.WriteMessages", at: after("batchMessages"), code: "lullCarry(nil)"},
		{in: "partitionWriter.newWriteBatch", at: after("newWriteBatch"), code: "$lhs.lullTopic = $recv.meta.topic"},
		{in: "writeBatch.add", at: afterEach("b.msgs = append(b.msgs, msg)"), code: "$recv.lullNote()"},
		{in: "partitionWriter.writeBatch", at: insteadOf("ptw.w.produce"), code: "ptw.w.lullProduce"},
		{in: "writeBatch.complete", at: entry, code: "$recv.lullFinish($0)"},
		{in: "Batch.ReadMessage", at: afterEach("msg.Headers = headers"), code: "msg.lullReceive(&$recv.lull)"},
	},
}

var saramaPlan = plan{
	transport: "Kafka with sarama",
	added:     []string{"message.go", "broker.go", "sum.go", "kafka.go", "sarama.go"},
	hooks: []hook{
		{in: "ProducerMessage", at: lastField, code: "lullOffer *lullSent; lull *lullSending"},
		{in: "asyncProducer", at: lastField, code: questionsField},
		{in: "partitionSet", at: lastField, code: "lullWasSent bool"},
		{in: "partitionConsumer", at: lastField, code: topicsField},
		{in: "syncProducer.*", at: afterEach("msg.expectation = expectation"), code: "msg.lullSentWith($0)"},
		{in: "syncProducer.SendMessages", at: beforeGo.ifAny(), code: "for _, msg := range $0 { msg.LullSent() }"}, // older versions send on another goroutine
		{in: "asyncProducer.dispatcher", at: before("ByteSize"), code: "msg.lullAccept()"},
		{in: "produceSet.buildRequest", at: entry, code: "$recv.lullMark()"},
		{in: "asyncProducer.returnSuccesses", at: entry, code: "lullFinish($0, nil)"},
		{in: "asyncProducer.returnErrors", at: entry, code: "lullFinish($0, $1)"},
		{in: "partitionConsumer.parseRecords", at: after("ConsumerMessage"), code: "$lhs[len($lhs)-1].lullReceive(&$recv.lull)"},
	},
}
