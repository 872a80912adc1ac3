package hostapi

import (
	"crypto/sha256"
	"encoding/hex"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/segment"
)

// Calls from an agent to the coordinator, about the segments on its host.
var (
	// Secure returns once the log has committed that two machines have the bytes of some receipts.
	Secure = rpc.NewMethod[[]segment.Receipt, api.None]("host/secure")
	// HandOverSegments says that the host is about to leave, and returns once other machines have all that it has.
	HandOverSegments = rpc.NewMethod[api.None, api.None]("host/hand-over-segments")
)

// SegmentSecret is what readers and other hosts fetch an agent's sealed segments with, during one of its sessions.
func SegmentSecret(session string) string {
	sum := sha256.Sum256([]byte("segments " + session))
	return hex.EncodeToString(sum[:16])
}
