package api

// EndSessionRequest says how a session ended.
type EndSessionRequest struct {
	// Vanished says that its user did not ask to leave, so their stop is kept for them.
	Vanished bool `json:"vanished,omitempty"`
}
