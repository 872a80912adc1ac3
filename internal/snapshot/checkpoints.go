package snapshot

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"lull.example/lull/internal/token"
)

// MaxCheckpoints is the most that one request has.
const MaxCheckpoints = 256

// Checkpoints are the copies that a snapshot's request has left of itself after the hit.
type Checkpoints struct {
	// List is in the order in which they were taken.
	List []Checkpoint `json:"list,omitempty"`
	// WereAsked says that the breakpoint was for them. End, if it is not empty, says why they ended before the request did.
	WereAsked bool   `json:"were_asked,omitempty"`
	End       string `json:"end,omitempty"`
	// Delay is how long the request waited, for these and for the snapshot.
	Delay time.Duration `json:"delay,omitempty"`
	// Lasted is the time from the hit to the last of them.
	Lasted time.Duration `json:"lasted,omitempty"`
	// ArePending says that the list may yet grow. No stored snapshot has it.
	ArePending bool `json:"are_pending,omitempty"`
}

// A Checkpoint is one goroutine at one of its passes, with the memory that it was about to read.
type Checkpoint struct {
	// Number is its place in the list, from 1.
	Number int `json:"number"`
	token.Progress
	// Member has an image that holds its own contents. If it has a Gap instead, Lacks says why.
	Member
	// Answers is the call that the goroutine had just been given, or zero. Caller, if it is not nil, has an image of the goroutines that waited on that.
	Answers token.Link `json:"answers,omitzero"`
	Caller  *Member    `json:"caller,omitempty"`
}

// Members returns those of all the checkpoints.
func (c Checkpoints) Members() iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		for i := range c.List {
			if caller := c.List[i].Caller; !yield(&c.List[i].Member) || caller != nil && !yield(caller) {
				return
			}
		}
	}
}

// Clone returns checkpoints whose members can be changed.
func (c Checkpoints) Clone() Checkpoints {
	c.List = slices.Clone(c.List)
	for i, each := range c.List {
		if each.Caller != nil {
			c.List[i].Caller = new(*each.Caller)
		}
	}
	return c
}

// Note says what a snapshot's hit should, if some are missing.
func (c Checkpoints) Note() string {
	if i := slices.IndexFunc(c.List, func(each Checkpoint) bool { return each.Gap != "" }); i >= 0 && c.End == "" {
		return fmt.Sprintf("a checkpoint in %s is missing, since %s", c.List[i].Process.Name, c.List[i].Lacks)
	}
	return c.End
}
