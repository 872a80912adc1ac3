package agent

import (
	"context"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/image/copier"
)

// errorCountTimeout is how long a failing request waits for its number in a hit count.
const errorCountTimeout = 10 * time.Millisecond

// noteError reads the first argument of token.ErrorFunction, if the thread is there and can be read.
func (v *visit) noteError() {
	if v.intent.Location != api.AtError || v.state.Unread() != "" {
		return
	}
	var text string
	stacks, err := v.Member.CopyHit(v.Hit, copier.Options{StacksOnly: true, FirstString: &text})
	if err == nil {
		v.stacks, v.record.Error = stacks, text
	}
}

// countError keeps a failing request from its callers until it has its number, since they fail in turn and the deepest must come first.
func (v *visit) countError() {
	defer v.prolongPark()()
	ctx, cancel := context.WithTimeout(v.Context(), errorCountTimeout)
	defer cancel()
	v.countWithin(ctx, ctx)
}
