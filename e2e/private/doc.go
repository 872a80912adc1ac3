// Package private tests private steps from snapshots on real fleets.
package private
