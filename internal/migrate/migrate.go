// Package migrate converts what earlier releases stored in the daemons' databases. Upgrades go only forward:
// once a daemon has opened a file, the file has store.Format, and earlier releases refuse it.
//
// A file of format 1 or 2 is rewritten as it is opened (see Unsealed), and so is a missing era (see Era).
// Every other change is a step, which runs once and is recorded by name in the database itself.
// The leading coordinator runs its steps as ordinary commits, so all three coordinators get the same result,
// after every write that an earlier release left in their logs.
package migrate

import (
	"fmt"

	"lull.example/lull/internal/base/store"
)

// A step converts tables that an earlier release wrote. It must do nothing where those tables are missing, as in a new file.
// A step of several transactions may be cut short, and then runs again from its start.
type step struct {
	name string // stored, so it never changes after a release
	run  func(*store.DB) error
}

// The steps run in this order.
var (
	agentSteps       = []step{}
	coordinatorSteps = []step{}
)

var doneSteps = store.Table[bool]("migrations")

// Agent runs the steps that an agent's database lacks, before anything else reads it.
func Agent(db *store.DB) error { return apply(db, agentSteps) }

// Coordinator runs the steps that the coordinators' state lacks, at the start of a term.
func Coordinator(db *store.DB) error { return apply(db, coordinatorSteps) }

func apply(db *store.DB, steps []step) error {
	for _, step := range steps {
		isDone, err := doneSteps.Load(db, step.name)
		if err == nil && !isDone {
			if err = step.run(db); err == nil {
				err = doneSteps.Save(db, step.name, true)
			}
		}
		if err != nil {
			return fmt.Errorf("cannot convert what an earlier release stored (%s): %w", step.name, err)
		}
	}
	return nil
}
