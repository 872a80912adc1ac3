// Package watchdog keeps a host's agent running. A dead agent leaves its host
// silent, which ends any pause, and a hung one keeps its processes frozen. So
// `lull agent` is this small process, and the agent proper is its child.
package watchdog
