package weave

// These hooks notice who writes an HTTP request's body that is a stream.

var runtimeUploads = plan{added: []string{"runtime_uploads.go"}}

// proveUpload is for the Read of an HTTP message's body. A proxy that uploads those bytes passes on its own request's.
const proveUpload = "lullProveUpload()"

var ioPlan = plan{
	transport: "HTTP",
	added:     []string{"io.go"},
	hooks: []hook{
		{in: "pipe", at: lastField, code: "lull lullWriter"},
		{in: "pipe.write", at: after("Lock"), code: "$recv.lull = lullThisWriter()"},
		{in: "pipe.read", at: before("copy"), code: "lullUploadWrittenBy(&$recv.lull)"},
	},
}
