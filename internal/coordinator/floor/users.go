package floor

// users returns those whose holds, steps or records pause or slow the fleet.
func (m *Machine) users() (users []string) {
	for _, h := range m.holds {
		users = append(users, h.User)
	}
	if m.step != nil {
		users = append(users, m.step.by.User)
	}
	for _, j := range m.jobs {
		if j.record != nil {
			users = append(users, j.user.User)
		}
	}
	return users
}

// IsInUse reports whether some user's hold, step or record pauses or slows the fleet.
func (f *Floor) IsInUse() bool { return f.OtherUser("") != "" }

// OtherUser names such a user, unless there is none but one.
func (f *Floor) OtherUser(than string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, user := range f.machine.users() {
		if user != than {
			return user
		}
	}
	return ""
}
