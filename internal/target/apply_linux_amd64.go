package target

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// Apply makes a change, or none of it. The process must stay frozen meanwhile, and
// must not have run since the change was worked out.
func (p *Local) Apply(c Change) error {
	if _, err := p.Frozen(); err != nil {
		return ErrNotPaused
	}
	if err := p.check(c); err != nil {
		return err
	}
	var thread Thread
	var err error
	if len(c.Registers) > 0 {
		if thread, err = p.Thread(c.Hit); err != nil {
			return err
		}
	}
	p.endReadings()
	defer p.endReadings()
	base, err := p.keep(c.Kept)
	if err != nil {
		return err
	}
	if len(c.Registers) > 0 {
		if err := c.SetRegisters(&thread.Registers, base); err != nil {
			return err
		}
		if err := p.Traps.SetRegisters(c.Hit, thread.Registers); err != nil {
			return err
		}
	}
	for _, w := range c.Writes {
		if _, err := p.WriteAt(w.Linked(base), int64(w.Addr)); err != nil {
			return exitError(err)
		}
	}
	return nil
}

func (p *Local) check(c Change) error {
	if !c.Kept.isValid() || slices.ContainsFunc(c.Registers, func(w RegisterWrite) bool { return !w.isValid() }) {
		return errBadChange
	}
	for _, w := range c.Writes {
		now := make([]byte, len(w.Was))
		switch _, err := p.ReadAt(now, int64(w.Addr)); {
		case err != nil:
			return err
		case !w.isValid() || len(w.Data) > len(w.Was):
			return errBadChange
		case !bytes.Equal(now, w.Was):
			return errors.New("the process changed while the assignment was worked out: try it again")
		}
	}
	return nil
}

func (p *Local) keep(kept Bytes) (uint64, error) {
	if len(kept.Data) == 0 {
		return 0, nil
	}
	if p.Traps == nil {
		return 0, errors.New("this process has no room for a new value: use one that it has")
	}
	base, err := p.Traps.Keep(string(kept.Data))
	if err == nil && len(kept.Links) > 0 {
		_, err = p.WriteAt(kept.Linked(base), int64(base))
	}
	if err != nil {
		return 0, fmt.Errorf("keeping the new value in the process: %w", err)
	}
	return base, nil
}
