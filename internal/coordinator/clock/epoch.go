package clock

import "lull.example/lull/internal/base/store"

// Epochs has the clock's last epoch, under EpochKey. Each term raises it.
const (
	Epochs   = store.Table[uint64]("epoch")
	EpochKey = "epoch"
)
