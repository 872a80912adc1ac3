package hitcount

import "testing"

func TestAnUpgradedAgentHasTheSameMemory(t *testing.T) {
	old, upgraded, restarted := Memory{Inode: 5}, Memory{Inode: 1<<32 | 5}, Memory{Inode: 2<<32 | 5}
	if upgraded.Replaces(old) || old.Replaces(upgraded) {
		t.Error("another release's agent has another memory")
	}
	for _, other := range []Memory{restarted, {Inode: 6}, {Boot: "next", Inode: upgraded.Inode}} {
		if !other.Replaces(upgraded) {
			t.Errorf("%+v is the same memory", other)
		}
	}
}
