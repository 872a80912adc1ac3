package weave

// An entry of a replicated log is a message from the request that proposed it to the goroutine that
// applies it. Nothing is added to the log, so only the process that took the request knows it.

var raftPlan = plan{
	transport: "hashicorp/raft's log",
	added:     []string{"message.go", "proposals.go", "raft.go"},
	hooks: []hook{
		{in: "logFuture", at: lastField, code: messageField},
		{in: "deferError", at: lastField, code: "lullCall lullSent; lullProposer uint64"},
		{in: "Raft.ApplyLog", at: after("init"), code: "logFuture.lullPropose()"},
		{in: "Raft.dispatchLogs", at: afterEach("applyLog.log.AppendedAt = now"), code: "applyLog.lullAppend()"},
		{in: "deferError.Error", at: entry, code: "if $recv.lullIsOwn() { defer $recv.lullCall.Await().End() }"},
		{in: "Raft.runFSM", at: insteadOf("r.fsm.Apply"), code: "lullMachine{r.fsm}.apply"},
		{in: "Raft.runFSM", at: insteadOf("batchingFSM.ApplyBatch"), code: "lullBatches{batchingFSM}.apply"},
	},
}

var etcdApplyPlan = plan{
	transport: "etcd's log",
	added:     []string{"proposals.go", "etcd_apply.go"},
	hooks:     []hook{{in: "uberApplier.Apply", at: entry, code: "if $0.Header != nil { defer lullResume(lullApply($0.ID, $0.Header.ID)) }"}},
}

var etcdServerPlan = plan{
	transport: "etcd's log",
	added:     []string{"etcd_server.go"},
	hooks:     []hook{{in: "EtcdServer.processInternalRaftRequestOnce", at: after("Register"), code: "defer lullPropose($0, id).End()"}},
}
