package abi

// A request that has checkpoints waits at some points of its work while its agent copies what it will read next.
// Those points are its passes: the end of each call, of each read from a socket, and of each wait for another goroutine.

const (
	// LullFirstSeries is the lowest value of a token's Step that stands for a series of checkpoints, and not for a live step.
	LullFirstSeries = 192
	// LullCheckpointArgument is what the function at which a marked call stops is given at a checkpoint. No message has that ID.
	LullCheckpointArgument = 1
	// LullNoRequest, with the Turn of a goroutine's record, is the work of a goroutine that serves no request.
	LullNoRequest = 1 << 63
	// LullNeverDue is a Due that no goroutine comes to.
	LullNeverDue = 1<<32 - 1
)

// LullCheckpoints follows a goroutine's LullRecord, in a build that can have checkpoints.
type LullCheckpoints struct {
	// For is the ID of the goroutine's request, or see LullNoRequest. The other fields count only while the goroutine is on that work.
	For uint64
	// Name is the goroutine's id, unless a goroutine with checkpoints has started it. Then it follows from the Name and the Births of
	// that parent, so a private copy gives its own goroutines the names that the real ones had.
	Name uint64
	// Births counts the goroutines that it has started, and Passes its passes.
	Births, Passes uint32
	// Due is the first pass that a copy of its last checkpoint cannot come to. The agent writes it.
	Due uint32
	// Epoch is what its mark's was as it was given that.
	Epoch uint32
	// Series is the mark that its calls carry. While that is zero, it takes no checkpoint.
	Series uint8
	// HasCalled says that it has begun a call since its last checkpoint, so its next pass is due anyway.
	HasCalled bool
	// IsUnanswered is set at a checkpoint, and cleared by the agent. If it is still set at the next pass, the goroutine takes no more.
	IsUnanswered bool
	// IsEntry says that it has only just been given its request. The agent clears it, so one that comes late can still tell. IsLast says that its next checkpoint is its only one.
	IsEntry, IsLast bool
	// InTLS is not zero inside crypto/tls, whose reads of the socket are no passes.
	InTLS uint8
}

// LullSeries is a process's own state.
type LullSeries struct {
	// On is set once any goroutine has had checkpoints. Until then, a pass costs one load.
	On uint32
	// Epochs has a number for each mark, which the agent raises as a series ends. So no goroutine takes its mark into a later series.
	Epochs [256 - LullFirstSeries]uint32
}
