package replica

import (
	"context"

	"lull.example/lull/internal/base/store"
)

// A lone member cannot tell whether others have joined it since its disk was written. So a fleet that is to have three members
// says so in its first write. Every disk that it ever has then carries that mark, and a member that finds itself alone confirms nothing.

var foundedAsThree = store.Table[bool]("founded-as-three")

const foundedKey = "fleet"

// FoundAsThree marks a new state. Only Detach removes the mark.
func FoundAsThree(tx *store.Tx) { foundedAsThree.Put(tx, foundedKey, true) }

// IsFoundedAsThree reports whether a state has the mark.
func IsFoundedAsThree(tx *store.Tx) bool { return foundedAsThree.At(tx, foundedKey) }

// LacksCompany reports whether the term must confirm nothing, because its fleet was founded as three and no other member votes.
func (t *Term) LacksCompany() (bool, error) {
	isMarked, err := store.Read(t.DB, IsFoundedAsThree)
	return isMarked && t.IsAlone(), err
}

// AwaitCompany returns once another member votes, or ctx has ended.
func (t *Term) AwaitCompany(ctx context.Context) {
	_ = t.member.Applied.Until(ctx, func() bool { return len(voters(t.member.state.position().Members)) > 1 })
}
