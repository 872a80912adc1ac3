package api

// Restarted is the outcome of `lull restart`.
type Restarted struct {
	Names []string `json:"restarted"`
	// Notes name the programs that a wrapper script ran before, and has yet to run again.
	Notes []string `json:"notes,omitempty"`
}
