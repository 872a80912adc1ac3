package placement

import (
	"slices"
	"time"

	"lull.example/lull/internal/segment"
)

// answered ends a List or a Drop. It returns nil if the call has failed, or its place has restarted or gone since.
func (t *Table) answered(now time.Time, call Call, err error) *place {
	p := t.places[call.Place]
	if p == nil {
		return nil
	}
	if p.isBusy = false; p.Session != call.Session {
		return nil
	}
	if err != nil {
		if p.isListed {
			t.replanAll()
		}
		p.unlist(now)
		p.listAt = now.Add(retryPause)
		return nil
	}
	return p
}

func (t *Table) replanAll() {
	for id := range t.entries {
		t.unplanned[id] = true
	}
}

// Listed takes in the outcome of a List.
func (t *Table) Listed(now time.Time, call List, inventory segment.Inventory, err error) {
	p := t.answered(now, call.Call, err)
	if p == nil {
		return
	}
	wasShort := isShort(p.room, 0)
	p.room, p.machine, p.listAt = inventory.Room, inventory.Machine, now.Add(listPeriod)
	if call.Known != inventory.Serial {
		p.serial, p.wholeAt = inventory.Serial, now.Add(wholePeriod)
		t.takeInventory(now, p, call.step, inventory.Copies)
	}
	if isShort(p.room, 0) || wasShort {
		t.shed(p)
	}
}

// takeInventory believes a place, except about copies that have grown since it was asked.
func (t *Table) takeInventory(now time.Time, p *place, asked uint64, copies map[segment.ID]segment.Held) {
	t.step++
	p.isListed, p.isAbsent, p.listed = true, false, t.step
	clear(p.dropping)
	for id, e := range t.entries {
		c, held := e.Copies[p.Name], copies[id]
		if t.flaw == ignoresDamage {
			held.IsDamaged = false
		}
		switch t.unplanned[id] = true; {
		case c.learnt > asked:
			if held.Size < c.Sound || held.IsDamaged { // which of the two is newer cannot be told
				p.serial = ""
			}
			continue
		case t.flaw == trustsOldDisks && c.Size > 0:
			continue
		case held.IsDamaged || held.Size < c.Sound: // a shorter file may end in a frame that was never synced
			c.Sound = 0
		}
		c.Held = held
		t.setCopy(id, p.Name, c)
	}
	strays := map[segment.ID]time.Time{}
	for id := range copies {
		if since, isOld := p.strays[id]; t.entries[id] == nil && !isOld {
			strays[id] = now
		} else if t.entries[id] == nil {
			if strays[id] = since; now.Sub(since) >= strayLife {
				p.doomed[id] = true
			}
		}
	}
	p.strays = strays
}

// shed marks as many of a crowded place's copies as would leave a fifth of its room free. They move if a better place has room.
func (t *Table) shed(p *place) {
	var ids []segment.ID
	for id, e := range t.entries {
		if e.Copies[p.Name].Size > 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	excess := int64(0)
	if isShort(p.room, 0) {
		excess = (p.room.Used+p.room.Free)/5 - p.room.Free
	}
	for _, id := range ids {
		c := t.entries[id].Copies[p.Name]
		if c.isShed = excess > 0; c.isShed {
			excess, t.unplanned[id] = excess-c.Size, true
		}
		t.entries[id].Copies[p.Name] = c
	}
}

// Fetched takes in the outcome of a Fetch.
func (t *Table) Fetched(now time.Time, call Fetch, reply segment.Copied, err error) {
	p, e := t.places[call.Place], t.entries[call.ID]
	isStale := e != nil && call.step < e.added
	if e != nil && !isStale {
		delete(e.copying, call.Place)
		t.unplanned[call.ID] = true
	}
	if p == nil {
		return
	}
	p.incoming = max(0, p.incoming-call.size)
	switch {
	case p.Session != call.Session || isStale:
		p.serial = "" // it may have made the copy all the same
	case e == nil:
		p.doomed[call.ID] = true
	case err != nil:
		p.restTill, p.serial, p.listAt = now.Add(listPeriod), "", now
	default:
		t.takeCopied(now, p, call, reply)
	}
}

func (t *Table) takeCopied(now time.Time, p *place, call Fetch, reply segment.Copied) {
	e := t.entries[call.ID]
	c := e.Copies[p.Name]
	if p.listed > call.step { // the inventory may be the newer of the two
		p.serial, p.listAt = "", now
	}
	if more := reply.Sound - c.Size; more > 0 {
		c.Size, p.room = reply.Sound, segment.Room{Used: p.room.Used + more, Free: p.room.Free - more}
	}
	t.step++
	c.Sound, c.learnt, c.IsDamaged = reply.Sound, t.step, c.IsDamaged && reply.Sound < call.Length
	t.setCopy(call.ID, p.Name, c)
	if reply.Unfetched == "" {
		return
	}
	e.failures, e.retryAt = e.failures+1, now.Add(min(retryPause<<min(e.failures, 8), longestPause))
	if reply.IsCutOff {
		if e.tried == nil {
			e.tried = map[string]bool{}
		}
		e.tried[p.Name] = true
	}
	for _, name := range call.From {
		if source := t.places[name]; source != nil && e.failures == 1 { // it may have less than its record says
			source.serial = ""
		}
	}
}

// Dropped takes in the outcome of a Drop. After a failure its copies do not count until the place has been listed.
func (t *Table) Dropped(now time.Time, call Drop, pinned []segment.ID, err error) {
	p := t.answered(now, call.Call, err)
	if p == nil {
		if p = t.places[call.Place]; p != nil {
			t.doomAgain(p, call.IDs)
		}
		return
	}
	for _, id := range call.IDs {
		delete(p.dropping, id)
		if e := t.entries[id]; e != nil && !slices.Contains(pinned, id) {
			if e.Copies[p.Name].learnt > call.step {
				p.serial = ""
			}
			t.setCopy(id, p.Name, Copy{})
		}
	}
	t.doomAgain(p, pinned)
	if len(pinned) > 0 {
		p.dropAt = now.Add(listPeriod)
	}
	if len(pinned) < len(call.IDs) {
		p.listAt = now // for its room
	}
}

func (t *Table) doomAgain(p *place, ids []segment.ID) {
	for _, id := range ids {
		if t.entries[id] == nil {
			p.doomed[id] = true
		} else {
			t.unplanned[id] = true
		}
	}
}
