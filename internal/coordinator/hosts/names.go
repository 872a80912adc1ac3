package hosts

import (
	"fmt"
	"strings"
)

// NameSome lists the first few of some hosts.
func NameSome(names []string) string {
	const most = 5
	text := strings.Join(names[:min(len(names), most)], ", ")
	if len(names) > most {
		text += fmt.Sprintf(" and %d more", len(names)-most)
	}
	return text
}

// NameFirst names the first of some processes, and counts the rest.
func NameFirst(processes []Resident) string {
	name := fmt.Sprintf("%s (pid %d on %s)", processes[0].Name, processes[0].PID, processes[0].Host)
	if len(processes) > 1 {
		name += fmt.Sprintf(" and %d more", len(processes)-1)
	}
	return name
}
