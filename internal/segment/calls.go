package segment

import (
	"lull.example/lull/internal/base/rpc"
)

// Calls to a Store, whether that is a host's or a coordinator's. Each can be repeated safely.
var (
	// ReadFrames, from a reader or another store, returns sealed frames: at least one, and as many more as fit in the extent's size.
	// It fails with rpc.NotFound if the store lacks them, and with CodeDamaged if the first is damaged.
	ReadFrames = rpc.NewMethod[Extent, []byte]("segment/read")
	// List, from the leader, says what the store has.
	List = rpc.NewMethod[ListRequest, Inventory]("segment/list")
	// Copy, from the leader, has the store check its copy of a segment, and fetch what that lacks. It works for about a second.
	Copy = rpc.NewMethod[CopyRequest, Copied]("segment/copy")
	// Drop, from the leader, deletes segments, and returns those that stay because they are pinned.
	Drop = rpc.NewMethod[DropRequest, []ID]("segment/drop")
)

// CodeDamaged is the code of ErrDamaged.
const CodeDamaged rpc.Code = 410

// A Contact is the way to a store's ReadFrames.
type Contact struct {
	Address     string          `json:"address"`
	Fingerprint rpc.Fingerprint `json:"fingerprint"`
	Secret      string          `json:"secret"`
}

// A Location is all that it takes to read a segment.
type Location struct {
	Key  Key       `json:"key"`
	From []Contact `json:"from"`
}

// A ListRequest asks for a store's inventory.
type ListRequest struct {
	// Fence must be in every later DropRequest. So a Drop that was delayed cannot delete what this inventory has listed.
	Fence string `json:"fence"`
	// Known is the Serial of the last inventory that the caller has, or empty.
	Known string `json:"known,omitempty"`
}

// An Inventory says what a store has.
type Inventory struct {
	// Serial changes when the store starts, and when it finds a copy damaged or missing. Copies is left out if the caller knows that serial.
	Serial string      `json:"serial"`
	Copies map[ID]Held `json:"copies,omitempty"`
	Room   Room        `json:"room"`
	// Machine is the same for stores that run under one kernel, and so are likely to be lost together.
	Machine string `json:"machine"`
}

// Held describes one copy. Its last bytes may never have been synced.
type Held struct {
	Size      int64 `json:"size"`
	IsDamaged bool  `json:"is_damaged,omitempty"`
}

// Room is how many bytes a store has, and how many more it would take. Free is negative if others have filled the disk past its reserve.
type Room struct {
	Used int64 `json:"used"`
	Free int64 `json:"free"`
}

// A CopyRequest asks for the first Length bytes of a segment.
type CopyRequest struct {
	ID     ID        `json:"id"`
	Length int64     `json:"length"`
	From   []Contact `json:"from"`
}

// Copied answers a CopyRequest.
type Copied struct {
	// Sound is how many bytes the store now has checked and synced.
	Sound int64 `json:"sound"`
	// Unfetched says why none of the sources gave the next ones.
	Unfetched string `json:"unfetched,omitempty"`
	// IsCutOff says that the reason is a source which did not answer, so another store may do better.
	IsCutOff bool `json:"is_cut_off,omitempty"`
}

// A DropRequest names segments to delete.
type DropRequest struct {
	Fence string `json:"fence"`
	IDs   []ID   `json:"ids"`
}
