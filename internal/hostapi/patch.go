package hostapi

import "maps"

// A Patch brings a copy of a Registry up to date.
type Patch[V comparable] struct {
	Changed Registry[V] `json:"changed"`
	Removed []int       `json:"removed,omitempty"`
	Whole   bool        `json:"whole,omitempty"` // Changed is all that there is
}

// PatchFrom returns the patch that turns old into r. If whole is set, it turns any copy into r.
func (r Registry[V]) PatchFrom(old Registry[V], whole bool) *Patch[V] {
	if whole {
		return &Patch[V]{Changed: r, Whole: true}
	}
	patch := &Patch[V]{Changed: Registry[V]{r.LastID, map[int]V{}, r.Apart}}
	for id, value := range r.ByID {
		if was, had := old.ByID[id]; !had || was != value {
			patch.Changed.ByID[id] = value
		}
	}
	for id := range old.ByID {
		if _, stays := r.ByID[id]; !stays {
			patch.Removed = append(patch.Removed, id)
		}
	}
	return patch
}

// Patched returns the registry with a patch applied. Nil changes nothing.
func (r Registry[V]) Patched(patch *Patch[V]) Registry[V] {
	switch {
	case patch == nil:
		return r
	case patch.Whole:
		return patch.Changed
	}
	patched := Registry[V]{patch.Changed.LastID, make(map[int]V, len(r.ByID)+len(patch.Changed.ByID)), patch.Changed.Apart}
	maps.Copy(patched.ByID, r.ByID)
	maps.Copy(patched.ByID, patch.Changed.ByID)
	for _, id := range patch.Removed {
		delete(patched.ByID, id)
	}
	return patched
}
