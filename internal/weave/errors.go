package weave

// These hooks note where errors are made. errors.New has none, since that would change what the compiler inlines and initialises statically.

var fmtPlan = plan{
	added: []string{"fmt.go"},
	hooks: []hook{
		{in: "Errorf", at: afterEach("s = string(p.buf)").ifAny(), code: "LullMadeError(s)"},
		{in: "errorf", at: afterEach("s = string(p.buf)").ifAny(), code: "LullMadeError(s)"}, // from Go 1.26
	},
}

var grpcStatusPlan = plan{transport: "gRPC", hooks: []hook{{in: "New", at: entry, code: "fmt.LullMadeError($1)"}}}
