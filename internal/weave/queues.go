package weave

// Libraries of messages. Each plan puts a token on a message as it is sent, takes that off as it
// comes in, and gives the message's type a method LullMessage, which the program's own code calls.

// messageField holds what a message came with.
const messageField = "lull *lullMessage"

// storing is for the publishes that a stream acknowledges.
const storing = "defer lullSetStoring(lullSetStoring(true))"

var natsPlan = plan{
	transport: "NATS",
	added:     []string{"message.go", "nats.go"},
	hooks: []hook{
		{in: "Msg", at: lastField, code: messageField},
		{in: "Conn", at: lastField, code: "lull lullUnanswered"},
		{in: "Conn.publish", at: after("Lock"), code: "reply, hdr = $recv.lullMark(subj, reply, hdr, data)"},
		{in: "js.PublishMsg", at: entry, code: storing},
		{in: "js.PublishMsgAsync", at: entry, code: storing},
		{in: "Conn.request", at: entry, code: "defer $recv.lullRequest(nil, $0).End()"},
		{in: "Conn.requestWithContext", at: entry, code: "defer $recv.lullRequest($0, $1).End()"},
		{in: "Msg.Respond", at: entry, code: "defer lullRespond().End()"},
		{in: "Msg.RespondMsg", at: entry, code: "defer lullRespond().End()"},
		{in: "Conn.processMsg", at: entry, code: "if $recv.lullRepeats($0) { return }; var lullArrived lullArrival"},
		{in: "Conn.processMsg", at: insteadOf("DecodeHeadersMsg"), code: "lullArrived.decode"},
		{in: "Conn.processMsg", at: after("Msg"), code: "$lhs.lull = lullArrived.message($recv, $lhs)"},
		{in: "Conn.waitForMsgs", at: insteadOf("mcb"), code: "lullHandler(mcb).handle"},
	},
}

var jetStreamPlan = plan{
	transport: "NATS JetStream",
	added:     []string{"nats_jetstream.go"},
	hooks:     []hook{{in: "jetStream.PublishMsg", at: entry, code: storing}, {in: "jetStream.PublishMsgAsync", at: entry, code: storing}},
}

var franzPlan = plan{
	transport: "Kafka with franz-go",
	added:     []string{"message.go", "franz.go"},
	hooks: []hook{
		{in: "Record", at: lastField, code: messageField},
		{in: "Client.produce", at: before("userSize"), code: "$1.lullMark($0, $recv)"},
		{in: "Client.finishRecordPromise", at: after("userSize"), code: "$0.Record.lullUnmark()"},
		{in: "sink.handleReqRespBatch", at: entry, code: "if batch.lullRepeats(rp.ErrorCode) { return false, false }"},
		{in: "*.maybeKeepRecord", at: entry, code: "$1.lullReceive()"},
	},
}

var kafkaGoPlan = plan{
	transport: "Kafka with kafka-go",
	added:     []string{"message.go", "kafkago.go"},
	hooks: []hook{
		{in: "Message", at: lastField, code: messageField},
		{in: "Writer.WriteMessages", at: before("batchMessages"), code: "$1 = $recv.lullMark($0, $1)"},
		{in: "partitionWriter.writeBatch", at: insteadOf("ptw.w.produce"), code: "ptw.w.lullProduce"},
		{in: "Batch.ReadMessage", at: afterEach("msg.Headers = headers"), code: "msg.lullReceive()"},
	},
}

var saramaPlan = plan{
	transport: "Kafka with sarama",
	added:     []string{"message.go", "sarama.go"},
	hooks: []hook{
		{in: "ConsumerMessage", at: lastField, code: messageField},
		{in: "ProducerMessage", at: lastField, code: "lullToken []byte; lullMarked bool"},
		{in: "syncProducer.*", at: afterEach("msg.expectation = expectation"), code: "msg.lullSentWith($0)"},
		{in: "asyncProducer.dispatcher", at: before("ByteSize"), code: "msg.lullMark($recv.conf)"},
		{in: "brokerProducer.handleSuccess", at: entry, code: "$recv.lullRepeat($0, $1)"},
		{in: "ProducerMessage.clear", at: entry, code: "$recv.lullUnmark()"},
		{in: "partitionConsumer.parseRecords", at: after("ConsumerMessage"), code: "$lhs[len($lhs)-1].lullReceive()"},
	},
}
