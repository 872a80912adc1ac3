package api

import "time"

// A Role says what the holder of a ticket may do.
type Role string

// Each user role includes those before it. RoleHost is for agents alone, and RoleCoordinator for coordinators.
const (
	RoleLook     Role = "look"
	RoleSnapshot Role = "snapshot" // may capture, log and take snapshots, but not hold the fleet
	RoleDebug    Role = "debug"
	RoleAdmin    Role = "admin"
	RoleHost     Role = "host"

	RoleCoordinator Role = "coordinator"
)

// IsUsers reports whether a person can be invited with r.
func (r Role) IsUsers() bool { return r.Includes(RoleLook) }

// Includes reports whether r may do what need may.
func (r Role) Includes(need Role) bool {
	switch r {
	case RoleAdmin:
		return need != RoleHost && need != RoleCoordinator
	case RoleDebug:
		return need == RoleDebug || RoleSnapshot.Includes(need)
	case RoleSnapshot:
		return need == RoleSnapshot || need == RoleLook
	default:
		return need == r
	}
}

// A User is the holder of a ticket.
type User struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Groups, if there are any, are the only ones that the user may break in and read.
	Groups Groups `json:"groups,omitempty"`
}

// InviteRequest asks for a ticket. A host's ticket has RoleHost, and its name is an optional label.
type InviteRequest struct {
	User
	Address string `json:"address,omitempty"` // where its holder reaches the coordinator, if not the usual place
}

// An Invitation holds a ticket.
type Invitation struct {
	Ticket string `json:"ticket"`
}

// A Revocation lists the hosts that it has cut off.
type Revocation struct {
	Hosts   []string `json:"hosts"`
	Warning string   `json:"warning,omitempty"`
}

// NameRequest names a host.
type NameRequest struct {
	Name string `json:"name"`
}

// AuditRequest asks for the last entries of the audit log.
type AuditRequest struct {
	Latest int `json:"latest"` // 0 for all
	// After, if set, takes the place of Latest, and is the Next of the page before.
	After uint64 `json:"after,omitempty"`
}

// AuditLog is a list of actions, oldest first.
type AuditLog struct {
	Entries []AuditEntry `json:"entries"`
	// Next is set if more entries follow.
	Next uint64 `json:"next,omitempty"`
}

// An AuditEntry records who did what.
type AuditEntry struct {
	Time   time.Time `json:"time"`
	User   string    `json:"user"`
	Action string    `json:"action"`
	Detail string    `json:"detail,omitempty"`
}
