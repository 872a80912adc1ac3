// Package snapshots tests snapshots, recorded steps and saved files on real fleets.
package snapshots
