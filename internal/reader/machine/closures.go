package machine

// HasClosureInFrame reports whether the code makes a closure of the function at an address in its own frame, as it does if that cannot escape.
func (c Code) HasClosureInFrame(entry uint64) bool {
	for i := range c {
		if !c[i].IsFixed || c[i].Global != entry {
			continue
		}
		_, end := c.StraightFrom(i)
		for j := i + 1; j < end && !c[j].Writes(c[i].To, wordSize); j++ {
			if c[j].From == c[i].To && c[j].To.Kind == Slot {
				return true
			}
		}
	}
	return false
}
