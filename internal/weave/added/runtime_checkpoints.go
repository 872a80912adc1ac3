//go:build ignore

package runtime

// Where a request waits for its checkpoints. See LullCheckpoints.

var lullSeries LullSeries

func lullWorkOf(gp *g) uint64 {
	if in := gp.lull.Serving; in != nil {
		return in.ID
	}
	return LullNoRequest | uint64(gp.lull.Record.Turn)
}

// lullCheckpointsOf returns nil for a goroutine that has none.
func lullCheckpointsOf(gp *g) *LullCheckpoints {
	if gp.lull.Record == nil {
		return nil
	}
	state := &lullPrivateOf(gp).checkpoints
	if state.For != lullWorkOf(gp) || state.Series >= LullFirstSeries && state.Epoch != lullSeries.Epochs[state.Series-LullFirstSeries] {
		return nil
	}
	return state
}

// lullInheritCheckpoints gives a new goroutine none until it makes a call, since its parent's copy runs it as far as that.
func lullInheritCheckpoints(child, parent *g) {
	own := &lullPrivateOf(child).checkpoints
	*own = LullCheckpoints{}
	if state := lullCheckpointsOf(parent); state != nil && !state.IsLast {
		state.Births++
		own.For, own.Series, own.Epoch, own.Due = lullWorkOf(child), state.Series, state.Epoch, LullNeverDue
		own.Name = (state.Name*lullOdd + uint64(state.Births)) * lullOdd
	}
}

// lullSeriesOf returns the mark for a call that gp begins, or zero.
//
//go:noinline
func lullSeriesOf(gp *g) uint8 {
	state := lullCheckpointsOf(gp)
	if state == nil || state.IsLast {
		return 0
	}
	state.HasCalled = true
	return state.Series
}

// lullEnterSeries takes the first checkpoint of a handler whose call has come with a series' mark.
func lullEnterSeries(series uint8) {
	gp := getg()
	lullSeries.On = 1
	lullPrivateOf(gp).checkpoints = LullCheckpoints{For: lullWorkOf(gp), Name: gp.goid, Series: series, Epoch: lullSeries.Epochs[series-LullFirstSeries], IsEntry: true}
	lullCountPass()
}

// LullPass marks a point that a private copy may not get to by itself.
func LullPass() {
	if lullSeries.On != 0 {
		lullCountPass()
	}
}

// lullCountPass leaves out the passes inside a library's call, whose end is one.
//
//go:noinline
func lullCountPass() {
	gp := getg()
	state := lullCheckpointsOf(gp)
	if state == nil || gp.lull.Sheltered != 0 || gp.lull.Record.Logging != 0 || state.InTLS != 0 || gp.m.locks != 0 {
		return
	}
	state.Passes++
	lullCheckpoint(state)
}

// lullCheckpoint waits for the agent, if a checkpoint is due. A private copy does not run it, but notes the pass.
//
//go:noinline
func lullCheckpoint(state *LullCheckpoints) {
	switch {
	case state.IsUnanswered:
		state.For = 0
	case state.Series != 0 && (state.HasCalled || state.Passes >= state.Due):
		state.IsUnanswered, state.HasCalled, state.Due = true, false, 0
		lullGrowStack(0)
		lullAwaitCopy()
		if state.IsLast {
			state.For = 0
		}
	}
}

// lullGrowStack makes room for the next stretch. That takes microseconds here, and in a copy longer than all the rest.
//
//go:noinline
func lullGrowStack(at uintptr) byte {
	var room [12 << 10]byte
	return room[at]
}

// lullAwaitCopy gives up its P first, so that the process's other goroutines and its collector do not wait too.
//
//go:nosplit
//go:noinline
func lullAwaitCopy() {
	entersyscallblock()
	lullStepIn(LullCheckpointArgument)
	exitsyscall()
}

// LullEnterTLS begins a read or a handshake, and reports whether LullLeaveTLS must end it. So a copy never has to decrypt.
func LullEnterTLS() bool { return lullSeries.On != 0 && lullEnterTLS() }

//go:noinline
func lullEnterTLS() bool {
	state := lullCheckpointsOf(getg())
	if state != nil {
		state.InTLS++
	}
	return state != nil
}

// LullLeaveTLS is a pass.
func LullLeaveTLS() {
	if state := lullCheckpointsOf(getg()); state != nil && state.InTLS > 0 {
		state.InTLS--
		lullCountPass()
	}
}
