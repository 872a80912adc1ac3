package vitals

import "golang.org/x/sys/unix"

// MemoryID tells a file in shared memory from any earlier one of that boot, or is 0.
// An inode alone does not, since a container's new tmpfs gives out the same numbers again. The id of a tmpfs is random from Linux 5.13 on.
func MemoryID(path string) uint64 {
	var mount unix.Statfs_t
	inode := Inode(path)
	if inode == 0 || unix.Statfs(path, &mount) != nil {
		return 0
	}
	return inode ^ uint64(uint32(mount.Fsid.Val[0]))<<32
}
