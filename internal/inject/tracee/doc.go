// Package tracee edits a process at its exec stop: the moment when the kernel
// has loaded a new program and none of its instructions has run.
//
// The clock and trap stubs go in there, so services need no rebuild and no
// tracer stays attached. Nothing here depends on what the process can see of
// the file system, so it works across namespaces and users.
package tracee
