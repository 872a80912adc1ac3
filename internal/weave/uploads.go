package weave

// These hooks notice who writes an HTTP request's body that is a stream.

const awaitWriter = "if getg().lullCarried != nil { lullAwaitWriter() }"

var runtimeUploads = plan{
	added: []string{"runtime_uploads.go"},
	hooks: []hook{
		{in: "chanrecv", at: entry, code: awaitWriter},
		{in: "selectgo", at: entry, code: awaitWriter},
		{in: "notifyListWait", at: entry, code: awaitWriter},
		{in: "timeSleep", at: entry, code: awaitWriter},
		{in: "Gosched", at: entry, code: awaitWriter},
	},
}

var ioPlan = plan{
	transport: "HTTP",
	added:     []string{"io.go"},
	hooks: []hook{
		{in: "pipe", at: lastField, code: "lull lullWriter"},
		{in: "pipe.write", at: after("Lock"), code: "$recv.lull = lullThisWriter()"},
		{in: "pipe.read", at: entry, code: "lullUpload := lullTakeUpload(); defer lullUpload.BeginRead()"},
		{in: "pipe.read", at: before("copy"), code: "lullUpload.WrittenBy(&$recv.lull)"},
	},
}
