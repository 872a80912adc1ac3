package api

// RecountRequest replaces a breakpoint with one that differs only in its number and its hit condition.
type RecountRequest struct {
	ID           int    `json:"id"`
	HitCondition string `json:"hit_condition"`
}
