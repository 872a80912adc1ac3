package proc

// A daemon keeps little, so Go's collector would run after every few MiB that pass through it.
// The ballast is never touched, and takes no memory of its own.
var ballast []byte //nolint:unused // the collector sees it

// CollectSeldom lets about so many more bytes of garbage gather between collections.
func CollectSeldom(bytes int) { ballast = make([]byte, bytes) }
